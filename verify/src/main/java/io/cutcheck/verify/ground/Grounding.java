package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.MapRef;
import io.cutcheck.query.Relation;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.ground.Bindings.Key;
import io.cutcheck.verify.ground.Bindings.State;
import io.cutcheck.verify.ground.LoopPlan.Condition;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.TextTypes;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Turns an expression into a term over one run. One instance serves one predicate. */
public final class Grounding {
  private static final int NODE_STEPS = 8;

  final Run run;
  final RunColumns columns;
  final Meter meter;
  final TermBuilder terms;
  final StateReader states;
  private final Map<Expr, Known> known = new IdentityHashMap<>();
  private final Map<Expr, IntToLongFunction> attributes = new IdentityHashMap<>();
  private final Map<Expr, AggregateExpansion> expansions = new IdentityHashMap<>();

  /**
   * What is known of an expression.
   *
   * @param inputs if it has an aggregate, its {@link NameUses#inputs}; else nothing
   * @param isQuick whether it is mere arithmetic on keys and fields, which is not worth keeping
   * @param terms by the values of the inputs, or else by that of its only free name
   */
  private record Known(
      List<String> free, List<Expr> inputs, boolean isQuick, Map<Object, GroundTerm> terms) {
    static Known of(Expr expr) {
      List<Expr> inputs = NameUses.hasAggregate(expr) ? NameUses.inputs(expr) : List.of();
      return new Known(NameUses.of(expr), inputs, isQuick(expr), new HashMap<>());
    }

    private static boolean isQuick(Expr expr) {
      return expr instanceof Expr.FieldOf
          || expr instanceof Expr.KeyName
          || expr instanceof Expr.IntegerLiteral
          || expr instanceof Expr.Arithmetic && expr.children().stream().allMatch(Known::isQuick);
    }
  }

  private Grounding(HappenedBefore order, GroundingCache columns, TermBuilder terms, Meter meter) {
    this.run = order.run();
    this.columns = columns.shared();
    this.meter = meter;
    this.terms = terms;
    this.states = new StateReader(order, columns, terms, meter);
  }

  /** The predicate must fit the run. */
  public static GroundTerm of(
      Expr predicate,
      HappenedBefore order,
      GroundingCache columns,
      TermBuilder terms,
      Meter meter) {
    return new Grounding(order, columns, terms, meter).ground(predicate, null);
  }

  /** What does not depend on all the names around it, or on which they are, is worked out once. */
  GroundTerm ground(Expr expr, Bindings bindings) {
    meter.charge(NODE_STEPS);
    Known seen = known.computeIfAbsent(expr, Known::of);
    Object key = seen.inputs().isEmpty() ? null : constantsOf(seen.inputs(), bindings);
    if (key == null) {
      int bound = bindings == null ? 0 : bindings.outer() == null ? 1 : 2;
      boolean isClosedAggregate = seen.free().isEmpty() && expr instanceof Expr.Aggregate;
      if (seen.free().size() >= bound && !isClosedAggregate || seen.isQuick()) {
        return build(expr, bindings);
      }
      key = seen.free().isEmpty() ? List.of() : bindings.get(seen.free().getFirst());
    }
    GroundTerm term = seen.terms().get(key);
    if (term == null) {
      terms.made(0);
      seen.terms().put(key, term = build(expr, bindings));
    }
    return term;
  }

  /** Null, unless each has the same value at every cut. */
  private LongList constantsOf(List<Expr> reads, Bindings bindings) {
    LongList values = new LongArrayList(reads.size());
    for (Expr read : reads) {
      if (!(ground(read, bindings) instanceof Constant(long value))) {
        return null;
      }
      values.add(value);
    }
    return values;
  }

  private GroundTerm build(Expr expr, Bindings bindings) {
    return switch (expr) {
      case Expr.IntegerLiteral it -> new Constant(it.value());
      case Expr.BooleanLiteral it -> truth(it.value());
      case Expr.StringLiteral it -> new Constant(run.code(it.value()));
      case Expr.VariableOf it -> states.column(it, states.state(it.state(), bindings));
      case Expr.NameOf it ->
          new Constant(run.code(run.names().get(states.state(it.state(), bindings).process())));
      case Expr.StateProperty it ->
          states.property(it.property(), states.state(it.state(), bindings));
      case Expr.FieldOf it -> attribute(it, bindings.message(it.message()));
      case Expr.EnvelopeOf it -> attribute(it, bindings.message(it.message()));
      case Expr.MapEntry it -> entry(it.map(), it.key(), false, bindings);
      case Expr.HasKey it -> negatedIf(it.negated(), entry(it.map(), it.key(), true, bindings));
      case Expr.MapSize it ->
          states.map(it.map().map()).isEmpty()
              ? Constant.ZERO
              : states.column(it, states.state(it.map().state(), bindings));
      case Expr.KeyName it -> key(it, isString(it, bindings), bindings);
      case Expr.Before it ->
          states.isBefore(states.state(it.earlier(), bindings), states.state(it.later(), bindings));
      case Expr.SameState it ->
          negatedIf(
              it.negated(),
              states.isSame(states.state(it.left(), bindings), states.state(it.right(), bindings)));
      case Expr.SameMessage it ->
          truth(bindings.message(it.left()) == bindings.message(it.right()) != it.negated());
      case Expr.Ended _ ->
          terms.extreme(
              false,
              IntStream.range(0, run.processes())
                  .mapToObj(p -> states.hasReached(p, run.length(p)))
                  .toList());
      case Expr.Not it -> terms.not(ground(it.operand(), bindings));
      case Expr.And it -> junction(false, it.operands(), bindings);
      case Expr.Or it -> junction(true, it.operands(), bindings);
      case Expr.Conditional it ->
          terms.choice(
              ground(it.condition(), bindings),
              ground(it.then(), bindings),
              ground(it.otherwise(), bindings));
      case Expr.Comparison(Relation relation, Expr left, Expr right, _) ->
          compare(relation, comparand(left, right, bindings), comparand(right, left, bindings));
      case Expr.InList it -> {
        List<GroundTerm> matches = new ArrayList<>(List.of(Constant.ZERO));
        for (Expr literal : it.literals()) {
          matches.add(
              terms.equal(comparand(it.value(), literal, bindings), ground(literal, bindings)));
        }
        yield negatedIf(it.negated(), terms.extreme(true, matches));
      }
      case Expr.Arithmetic it ->
          arithmetic(it.operator(), ground(it.left(), bindings), ground(it.right(), bindings));
      case Expr.Negate it -> terms.difference(Constant.ZERO, ground(it.operand(), bindings));
      case Expr.Abs it -> {
        GroundTerm value = ground(it.operand(), bindings);
        yield terms.extreme(
            true, List.of(value, terms.difference(Constant.ZERO, value), Constant.ZERO));
      }
      case Expr.Extreme it ->
          terms.extreme(
              it.greatest(), it.operands().stream().map(e -> ground(e, bindings)).toList());
      case Expr.Aggregate it ->
          expansions.computeIfAbsent(it, _ -> new AggregateExpansion(this, it)).term(bindings);
    };
  }

  /** Whether all the conditions are met. */
  GroundTerm all(List<Condition> conditions, Bindings bindings) {
    GroundTerm[] operands = new GroundTerm[conditions.size()];
    for (int i = 0; i < operands.length; i++) {
      operands[i] =
          negatedIf(conditions.get(i).negated(), ground(conditions.get(i).expr(), bindings));
      if (operands[i].max() == 0) {
        return Constant.ZERO;
      }
    }
    return all(operands);
  }

  GroundTerm all(GroundTerm... conditions) {
    List<GroundTerm> open = new ArrayList<>(conditions.length);
    for (GroundTerm condition : conditions) {
      if (condition.min() == 0) {
        open.add(condition);
      }
    }
    return open.isEmpty() ? Constant.ONE : terms.extreme(false, open);
  }

  private GroundTerm junction(boolean any, List<Expr> exprs, Bindings bindings) {
    List<GroundTerm> operands = new ArrayList<>(exprs.size());
    for (Expr expr : exprs) {
      GroundTerm operand = ground(expr, bindings);
      if (any ? operand.min() == 1 : operand.max() == 0) {
        return operand;
      }
      operands.add(operand);
    }
    return terms.extreme(any, operands);
  }

  GroundTerm compare(Relation relation, GroundTerm a, GroundTerm b) {
    return switch (relation) {
      case EQUAL -> terms.equal(a, b);
      case NOT_EQUAL -> terms.not(terms.equal(a, b));
      case AT_LEAST -> terms.atLeast(a, b);
      case AT_MOST -> terms.atLeast(b, a);
      case LESS -> terms.not(terms.atLeast(a, b));
      case GREATER -> terms.not(terms.atLeast(b, a));
    };
  }

  private GroundTerm arithmetic(Expr.Operator operator, GroundTerm a, GroundTerm b) {
    return switch (operator) {
      case ADD -> terms.sum(0, List.of(new Part(1, a), new Part(1, b)));
      case SUBTRACT -> terms.difference(a, b);
      case MULTIPLY -> terms.binary(Basic.MULTIPLY, a, b);
      case DIVIDE -> terms.binary(Basic.DIVIDE, a, b);
      case REMAINDER -> terms.binary(Basic.REMAINDER, a, b);
    };
  }

  /**
   * One side of a comparison. An integer key that is compared with a string stands for its text.
   */
  GroundTerm comparand(Expr side, Expr other, Bindings bindings) {
    return isKeyAsText(side, other, bindings)
        ? key((Expr.KeyName) side, true, bindings)
        : ground(side, bindings);
  }

  boolean isKeyAsText(Expr side, Expr other, Bindings bindings) {
    return side instanceof Expr.KeyName && !isString(side, bindings) && isString(other, bindings);
  }

  private GroundTerm key(Expr.KeyName name, boolean asText, Bindings bindings) {
    Key key = (Key) bindings.get(name.name());
    MapVariable changes = key.map().changes();
    return new Constant(asText ? changes.keyCode(key.number()) : changes.keyInteger(key.number()));
  }

  private GroundTerm entry(MapRef map, Expr key, boolean presence, Bindings bindings) {
    ChangesByKey index = states.map(map.map()).orElse(null);
    if (index == null) {
      return Constant.ZERO;
    }
    State state = states.state(map.state(), bindings);
    OptionalInt fixed = constantKey(index, key, bindings);
    return fixed.isPresent()
        ? states.entry(index, state, fixed.getAsInt(), presence)
        : states.entry(index, state, ground(key, bindings), !isString(key, bindings), presence);
  }

  /** The key of the map that the expression names, unless that depends on the cut. */
  OptionalInt constantKey(ChangesByKey map, Expr key, Bindings bindings) {
    if (key instanceof Expr.KeyName name
        && bindings.get(name.name()) instanceof Key it
        && it.map() == map) {
      return OptionalInt.of(it.number());
    }
    if (!(ground(key, bindings) instanceof Constant(long value))) {
      return OptionalInt.empty();
    }
    MapVariable changes = map.changes();
    return OptionalInt.of(
        isString(key, bindings) ? changes.keyOfCode(value) : changes.keyOfInteger(value));
  }

  private boolean isString(Expr expr, Bindings bindings) {
    return TextTypes.isText(expr, run, name -> ((Key) bindings.get(name)).map().changes());
  }

  private GroundTerm attribute(Expr read, int message) {
    return new Constant(attributes.computeIfAbsent(read, columns::attribute).applyAsLong(message));
  }

  private GroundTerm negatedIf(boolean negated, GroundTerm term) {
    return negated ? terms.not(term) : term;
  }

  private static GroundTerm truth(boolean value) {
    return value ? Constant.ONE : Constant.ZERO;
  }
}
