package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.formula.FormulaBuilder;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Apply;
import io.cutcheck.verify.formula.JoinFormula.Attribute;
import io.cutcheck.verify.formula.JoinFormula.Before;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.induction.Induction;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.TermBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/** Writes a predicate out as a term over one run. One instance serves one predicate. */
public final class Grounding {
  private static final long CONDITION_STEPS = 12;
  private static final Set<Operator> RELATIONS =
      Set.of(Operator.EQUAL, Operator.NOT_EQUAL, Operator.LESS, Operator.AT_MOST);

  /** The term need only be right at these. */
  final CutInterval cuts;

  final RunColumns columns;
  final Meter meter;
  final TermBuilder terms;
  final StateReader states;
  final FreeNames names = new FreeNames();
  private final Map<Name, LoopVariable> variables = new HashMap<>();
  private final Map<JoinFormula, Template> templates = new IdentityHashMap<>();

  /** Null without the step {@code induction}, and while the addends of a sum are compiled. */
  private Induction induction;

  private Grounding(CutInterval cuts, RunColumns columns, Meter meter) {
    this.cuts = cuts;
    this.columns = columns;
    this.meter = meter;
    this.terms = new TermBuilder(columns.run(), meter);
    this.states = new StateReader(cuts.order(), this);
  }

  /**
   * The predicate must fit the run.
   *
   * @param byInduction whether to make each outermost sum linear, if it is so
   */
  public static GroundTerm of(
      Expr predicate, boolean byInduction, HappenedBefore order, RunColumns columns, Meter meter) {
    return of(predicate, byInduction, false, order, columns, meter);
  }

  /** The same, perhaps {@linkplain TermBuilder#keepSumsWhole keeping sums whole}. */
  public static GroundTerm of(
      Expr predicate,
      boolean byInduction,
      boolean keepsSumsWhole,
      HappenedBefore order,
      RunColumns columns,
      Meter meter) {
    var grounding = new Grounding(CutInterval.whole(order), columns, meter);
    if (keepsSumsWhole) {
      grounding.terms.keepSumsWhole();
    }
    grounding.induction = byInduction ? new Induction(order, grounding.terms, meter) : null;
    return grounding.compile(new FormulaBuilder(columns, meter).of(predicate), Set.of()).term();
  }

  /** A term with whole sums that is right only at these cuts, and is often far smaller. */
  public static GroundTerm within(
      Expr predicate, CutInterval cuts, RunColumns columns, Meter meter) {
    var grounding = new Grounding(cuts, columns, meter);
    grounding.terms.keepSumsWhole();
    return grounding.compile(new FormulaBuilder(columns, meter).of(predicate), Set.of()).term();
  }

  /** A name that no loop binds is that of one process, as in {@code proc("n1")}. */
  LoopVariable variable(Name name) {
    return variables.computeIfAbsent(
        name,
        _ -> {
          var variable = new LoopVariable();
          if (name instanceof Name.States it && it.processes().length == 1) {
            variable.member = LoopVariable.state(it.processes()[0], LoopVariable.AT_CUT);
          }
          return variable;
        });
  }

  /** {@code scope} has the names of the loops that it is written out in. */
  Template compile(JoinFormula formula, Set<Name> scope) {
    if (!templates.containsKey(formula)) {
      templates.put(formula, remembering(formula, scope));
    }
    return templates.get(formula);
  }

  /** What does not depend on all the names around it, or on which they are, is made only once. */
  private Template remembering(JoinFormula formula, Set<Name> scope) {
    Set<Name> free = names.of(formula);
    Template plain = outermost(formula, scope);
    List<JoinFormula> inputs =
        formula.hasAggregate()
            ? names.inputs(formula, free)
            : free.stream().map(JoinFormula::member).toList();
    boolean isCostly =
        formula instanceof Aggregate
            || formula.hasAggregate()
                && Lists.all(formula.operands(), it -> it.hasAggregate() || names.of(it).isEmpty())
            || formula instanceof JoinFormula.Operation
                && free.size() <= 1
                && free.stream().allMatch(Name.States.class::isInstance);
    if (!isCostly || FreeNames.identifiedBy(inputs).containsAll(scope)) {
      return plain;
    }
    Template[] parts = compileAll(inputs, free);
    Map<List<GroundTerm>, GroundTerm> known = new HashMap<>();
    return () -> {
      List<GroundTerm> key = termsOf(parts);
      GroundTerm term = known.get(key);
      if (term == null) {
        terms.made(parts.length);
        known.put(key, term = plain.term());
      }
      return term;
    };
  }

  /** Tries induction on a sum that is in no other, or on the difference of a comparison's sides. */
  private Template outermost(JoinFormula formula, Set<Name> scope) {
    Operator relation = formula instanceof JoinFormula.Operation it ? it.operator() : null;
    boolean compares =
        relation != null
            && RELATIONS.contains(relation)
            && Lists.any(formula.operands(), it -> isSum(it) || it instanceof Aggregate);
    Induction law = induction;
    if (law == null || !compares && !isSum(formula)) {
      return build(formula, scope);
    }
    induction = null;
    Template plain = build(formula, scope);
    Template sum =
        compares
            ? build(new JoinFormula.Operation(Operator.SUBTRACT, formula.operands()), scope)
            : plain;
    induction = law;
    return () ->
        law.linearised(addends -> sum.addTo(1, addends))
            .map(it -> compares ? apply(relation, it, Constant.ZERO) : it)
            .orElseGet(plain::term);
  }

  private static boolean isSum(JoinFormula formula) {
    return formula instanceof Aggregate aggregate && aggregate.fold() == JoinFormula.Fold.SUM
        || formula instanceof JoinFormula.Operation it
            && (it.operator() == Operator.ADD || it.operator() == Operator.SUBTRACT);
  }

  private Template build(JoinFormula formula, Set<Name> scope) {
    return switch (formula) {
      case JoinFormula.Constant it -> {
        GroundTerm constant = new Constant(it.value());
        yield () -> constant;
      }
      case Attribute(Name name, IntToLongFunction function) -> {
        LoopVariable variable = variable(name);
        yield function == JoinFormula.ITSELF
            ? () -> new Constant(variable.member)
            : () -> new Constant(function.applyAsLong((int) variable.member));
      }
      case Read it -> states.read(it, scope);
      case Position it -> states.position(it);
      case Before it -> states.before(it);
      case Apply it -> {
        Template operand = compile(it.operand(), scope);
        yield () -> states.apply(it.function(), operand.term());
      }
      case JoinFormula.Operation it when boundsAnAge(it, 0) || boundsAnAge(it, 1) ->
          age(it, boundsAnAge(it, 0) ? 0 : 1, scope);
      case JoinFormula.Operation it -> operation(it.operator(), compileAll(it.operands(), scope));
      case Aggregate it ->
          Optional.of(it)
              .filter(_ -> scope.isEmpty())
              .flatMap(_ -> GroupsByValue.of(this, it))
              .orElseGet(() -> AggregateExpansion.of(this, it, scope));
      default -> throw new IllegalArgumentException("no query is translated into " + formula);
    };
  }

  /** Whether this side is a variable less an entry of the same state, and the other a number. */
  private static boolean boundsAnAge(JoinFormula.Operation it, int side) {
    return (it.operator() == Operator.LESS || it.operator() == Operator.AT_MOST)
        && it.operands().get(1 - side) instanceof JoinFormula.Constant(long limit)
        && it.operands().get(side) instanceof JoinFormula.Operation age
        && age.operator() == Operator.SUBTRACT
        && age.operands().getFirst() instanceof Read clock
        && age.operands().getLast() instanceof Read start
        && start.isEntry()
        && start.state().equals(clock.state())
        && Math.abs((double) limit) + start.table().greatest - start.table().least < 0x1p62;
  }

  /** The limit is added to the entry, which changes far less often than the difference. */
  private Template age(JoinFormula.Operation it, int side, Set<Name> scope) {
    Template[] reads = compileAll(it.operands().get(side).operands(), scope);
    long limit = ((JoinFormula.Constant) it.operands().get(1 - side)).value();
    return () -> {
      GroundTerm clock = reads[0].term();
      GroundTerm deadline = terms.sum(limit, List.of(new Part(1, reads[1].term())));
      return side == 0
          ? apply(it.operator(), clock, deadline)
          : apply(it.operator(), deadline, clock);
    };
  }

  Template[] compileAll(List<JoinFormula> formulas, Set<Name> scope) {
    return formulas.stream().map(it -> compile(it, scope)).toArray(Template[]::new);
  }

  private Template operation(Operator operator, Template[] operands) {
    Template first = operands[0];
    Template last = operands[operands.length - 1];
    return switch (operator) {
      case AND -> () -> all(Constant.ONE, operands);
      case OR, MAX, MIN -> () -> terms.extreme(operator != Operator.MIN, termsOf(operands));
      case NOT -> () -> terms.not(first.term());
      case CHOICE -> () -> terms.choice(first.term(), operands[1].term(), last.term());
      case ABS -> () -> absolute(first.term());
      case ADD, SUBTRACT ->
          sum(
              (factor, addends) -> {
                first.addTo(factor, addends);
                last.addTo(operator == Operator.ADD ? factor : -factor, addends);
              });
      default -> () -> apply(operator, first.term(), last.term());
    };
  }

  /** The template of a sum, from a way to list its addends. */
  Template sum(BiConsumer<Long, Consumer<Part>> listing) {
    return new Template() {
      @Override
      public GroundTerm term() {
        List<Part> addends = new ArrayList<>();
        addTo(1, addends::add);
        return terms.sum(0, addends);
      }

      @Override
      public void addTo(long factor, Consumer<Part> addends) {
        listing.accept(factor, addends);
      }
    };
  }

  private GroundTerm absolute(GroundTerm value) {
    return terms.extreme(
        true, List.of(value, terms.difference(Constant.ZERO, value), Constant.ZERO));
  }

  private GroundTerm apply(Operator operator, GroundTerm a, GroundTerm b) {
    return switch (operator) {
      case EQUAL -> terms.equal(a, b);
      case NOT_EQUAL -> terms.not(terms.equal(a, b));
      case AT_MOST -> terms.atLeast(b, a);
      case LESS -> terms.not(terms.atLeast(a, b));
      case MULTIPLY -> terms.binary(Basic.MULTIPLY, a, b);
      case DIVIDE -> terms.binary(Basic.DIVIDE, a, b);
      case REMAINDER -> terms.binary(Basic.REMAINDER, a, b);
      default -> throw new IllegalArgumentException(operator + " is no binary operator");
    };
  }

  /** Whether the first condition and all the others are met. */
  GroundTerm all(GroundTerm first, Template[] conditions) {
    meter.charge(CONDITION_STEPS * conditions.length);
    GroundTerm all = first;
    for (int i = 0; i < conditions.length && all.max() != 0; i++) {
      all = terms.and(all, conditions[i].term());
    }
    return all;
  }

  List<GroundTerm> termsOf(Template[] parts) {
    meter.charge(CONDITION_STEPS * parts.length);
    List<GroundTerm> written = new ArrayList<>(parts.length);
    for (Template part : parts) {
      written.add(part.term());
    }
    return written;
  }
}
