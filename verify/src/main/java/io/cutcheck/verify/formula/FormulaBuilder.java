package io.cutcheck.verify.formula;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Glob;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.column.Column;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.column.ValueTest;
import io.cutcheck.verify.formula.JoinFormula.Apply;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Before;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.TextTypes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Translates the syntax tree of a predicate that fits the run into a {@link JoinFormula}. */
public final class FormulaBuilder {
  private static final int STEPS_PER_NODE = 20;

  private final Run run;
  private final Meter meter;
  private final ReadBuilder reads;
  private final ComparisonForms comparisons;
  private final Map<Integer, Name> namedProcesses = new HashMap<>();
  private int names;

  public FormulaBuilder(RunColumns columns, Meter meter) {
    this.run = columns.run();
    this.meter = meter;
    this.reads = new ReadBuilder(columns, meter);
    this.comparisons = new ComparisonForms(reads);
  }

  public JoinFormula of(Expr predicate) {
    return build(predicate, Map.of());
  }

  /** The bindings of some clauses that read no name from outside, and some values of each. */
  public Projection project(List<Expr.Clause> clauses, List<Expr> values) {
    Map<String, Name> scope = new HashMap<>();
    Block members = enter(clauses, scope);
    return new Projection(
        members,
        Lists.map(values, it -> build(it, scope)),
        Lists.map(values, it -> isText(it, scope)));
  }

  /**
   * The same, with two values for each name: its process, message or key, and the number of an
   * earlier state or else 0.
   */
  public Projection projectNames(List<Expr.Clause> clauses) {
    Map<String, Name> scope = new HashMap<>();
    Block members = enter(clauses, scope);
    List<JoinFormula> values =
        clauses.stream()
            .flatMap(it -> it.domain().names().stream())
            .map(scope::get)
            .flatMap(
                name ->
                    name instanceof Name.States it
                        ? Stream.of(
                            new Position(StatePath.of(it), Axis.PROCESS),
                            it.isCurrent()
                                ? Constant.FALSE
                                : new Position(StatePath.of(it), Axis.STATE))
                        : Stream.of(JoinFormula.member(name), Constant.FALSE))
            .toList();
    return new Projection(members, values, Collections.nCopies(values.size(), false));
  }

  /** A number that no name has yet. */
  public int newNumber() {
    return names++;
  }

  private JoinFormula build(Expr expr, Map<String, Name> scope) {
    meter.charge(STEPS_PER_NODE);
    return switch (expr) {
      case Expr.IntegerLiteral it -> new Constant(it.value());
      case Expr.BooleanLiteral it -> it.value() ? Constant.TRUE : Constant.FALSE;
      case Expr.StringLiteral it -> new Constant(run.code(it.value()));
      case Expr.StateProperty it when it.property() == Expr.Property.SEQ ->
          new Position(state(it.state(), scope), Axis.STATE);
      case Expr.VariableOf _, Expr.StateProperty _, Expr.MapEntry _, Expr.MapSize _ ->
          read(expr, null, scope).orElseThrow();
      case Expr.NameOf it -> reads.processName(state(it.state(), scope));

      case Expr.FieldOf it -> reads.field(scope.get(it.message()), it.field());
      case Expr.EnvelopeOf it -> reads.envelope(scope.get(it.message()), it.part());
      case Expr.KeyName it -> reads.key((Name.Keys) scope.get(it.name()), isText(it, scope));
      case Expr.HasKey it ->
          negatedIf(it.negated(), entry(it.map(), it.key(), Column.Source.PRESENCE, null, scope));
      case Expr.Before it -> new Before(state(it.earlier(), scope), state(it.later(), scope));
      case Expr.SameState it ->
          negatedIf(it.negated(), same(state(it.left(), scope), state(it.right(), scope)));
      case Expr.SameMessage it ->
          JoinFormula.of(
              it.negated() ? Operator.NOT_EQUAL : Operator.EQUAL,
              JoinFormula.member(scope.get(it.left())),
              JoinFormula.member(scope.get(it.right())));
      case Expr.Ended _ -> ended();
      case Expr.Not it -> build(it.operand(), scope).negated();
      case Expr.And _ -> ConditionForms.both(children(expr, scope));
      case Expr.Or _ -> ConditionForms.either(children(expr, scope));
      case Expr.Conditional it -> conditional(it, children(expr, scope));
      case Expr.Comparison it -> comparison(it, scope);
      case Expr.InList it -> negatedIf(it.negated(), among(it, scope));
      case Expr.Arithmetic it ->
          Combination.shortened(
              new Operation(Operator.valueOf(it.operator().name()), children(expr, scope)));
      case Expr.Negate it -> AggregateForms.negative(build(it.operand(), scope));
      case Expr.Abs _ -> new Operation(Operator.ABS, children(expr, scope));
      case Expr.Extreme it -> extreme(it.greatest(), children(expr, scope));
      case Expr.Aggregate it -> aggregate(it, scope);
      case Tabular it -> throw it.misplaced();
    };
  }

  private List<JoinFormula> children(Expr expr, Map<String, Name> scope) {
    return Lists.map(expr.children(), child -> build(child, scope));
  }

  private static JoinFormula conditional(Expr.Conditional it, List<JoinFormula> parts) {
    if (parts.getFirst() instanceof Constant(long test)) {
      return parts.get(test == 0 ? 2 : 1);
    }
    return it.then() instanceof Expr.BooleanLiteral || it.otherwise() instanceof Expr.BooleanLiteral
        ? ConditionForms.choice(parts.getFirst(), parts.get(1), parts.getLast())
        : new Operation(Operator.CHOICE, parts);
  }

  private static JoinFormula extreme(boolean greatest, List<JoinFormula> parts) {
    return greatest
            && parts.size() == 2
            && Combination.difference(parts.getFirst(), AggregateForms.negative(parts.getLast()))
                .isZero()
        ? JoinFormula.of(Operator.ABS, parts.getFirst())
        : new Operation(greatest ? Operator.MAX : Operator.MIN, parts);
  }

  private static JoinFormula negatedIf(boolean negated, JoinFormula condition) {
    return negated ? condition.negated() : condition;
  }

  private JoinFormula comparison(Expr.Comparison it, Map<String, Name> scope) {
    boolean boundsLeft = isLiteral(it.right());
    if (boundsLeft || isLiteral(it.left())) {
      Expr literal = boundsLeft ? it.right() : it.left();
      Expr value = boundsLeft ? it.left() : it.right();
      ValueTest test = ComparisonForms.test(it.relation(), valueOf(literal), boundsLeft);
      Optional<JoinFormula> tested = tested(value, test, scope);
      if (tested.isPresent()) {
        return tested.get();
      }
    }
    return comparisons.of(
        it.relation(), side(it.left(), it.right(), scope), side(it.right(), it.left(), scope));
  }

  private static boolean isLiteral(Expr expr) {
    return expr instanceof Expr.IntegerLiteral
        || expr instanceof Expr.BooleanLiteral
        || expr instanceof Expr.StringLiteral;
  }

  private long valueOf(Expr literal) {
    return ((Constant) build(literal, Map.of())).value();
  }

  /**
   * A test of what is read from a state, as a table of its own. That is exact over a range of
   * states, where the least and greatest value would not be, and has only the processes and keys
   * that ever pass. Nothing, for an expression of another kind.
   */
  private Optional<JoinFormula> tested(Expr value, ValueTest test, Map<String, Name> scope) {
    return test.applyAsLong(0) == 0
        ? read(value, test, scope)
        : read(value, test.negated(), scope).map(JoinFormula::negated);
  }

  private Optional<JoinFormula> read(Expr value, ValueTest test, Map<String, Name> scope) {
    return Optional.ofNullable(
        switch (value) {
          case Expr.VariableOf it ->
              reads.read(
                  state(it.state(), scope),
                  new Column(Column.Source.VARIABLE, it.variable(), test));
          case Expr.StateProperty it when it.property() != Expr.Property.SEQ ->
              reads.read(state(it.state(), scope), Column.of(it.property(), test));
          case Expr.MapSize(Expr.MapRef map, _) ->
              reads.read(
                  state(map.state(), scope), new Column(Column.Source.SIZE, map.map(), test));
          case Expr.MapEntry it -> entry(it.map(), it.key(), Column.Source.ENTRY, test, scope);
          default -> null;
        });
  }

  /** A key may be looked for among both strings and integers, which are tested apart. */
  private JoinFormula among(Expr.InList list, Map<String, Name> scope) {
    List<JoinFormula> tests = new ArrayList<>();
    for (List<Expr> literals :
        list.literals().stream()
            .collect(Collectors.partitioningBy(Expr.StringLiteral.class::isInstance))
            .values()) {
      if (!literals.isEmpty()) {
        var test = ValueTest.among(literals.stream().mapToLong(this::valueOf).toArray());
        tests.add(
            tested(list.value(), test, scope)
                .orElseGet(
                    () -> new Apply(test, side(list.value(), literals.getFirst(), scope), 0, 1)));
      }
    }
    return JoinFormula.junction(Operator.OR, tests);
  }

  /** A key that meets a string is compared as its text. */
  private JoinFormula side(Expr expr, Expr other, Map<String, Name> scope) {
    return expr instanceof Expr.KeyName key && isText(other, scope)
        ? reads.key((Name.Keys) scope.get(key.name()), true)
        : build(expr, scope);
  }

  private boolean isText(Expr expr, Map<String, Name> scope) {
    return TextTypes.isText(expr, run, key -> ((Name.Keys) scope.get(key)).map());
  }

  private JoinFormula entry(
      Expr.MapRef map, Expr key, Column.Source source, ValueTest test, Map<String, Name> scope) {
    StatePath state = state(map.state(), scope);
    var column = new Column(source, map.map(), test);
    return key instanceof Expr.KeyName it
        ? reads.entry(state, column, (Name.Keys) scope.get(it.name()))
        : reads.entry(state, column, build(key, scope), isText(key, scope));
  }

  private static JoinFormula same(StatePath left, StatePath right) {
    JoinFormula process = JoinFormula.compare(Operator.EQUAL, Axis.PROCESS, left, right);
    boolean atCut =
        Stream.of(left, right)
            .allMatch(it -> it.back() == 0 && it.name() instanceof Name.States s && s.isCurrent());
    return atCut
        ? process
        : JoinFormula.of(
            Operator.AND, process, JoinFormula.compare(Operator.EQUAL, Axis.STATE, left, right));
  }

  /** No process is short of its last state. */
  private JoinFormula ended() {
    Name process = states(null, Name.Tense.CURRENT, run.matching(Glob.ALL));
    StatePath state = StatePath.of(process);
    JoinFormula last =
        new Apply(p -> run.length((int) p), new Position(state, Axis.PROCESS), 0, run.events());
    JoinFormula isShort = JoinFormula.of(Operator.LESS, new Position(state, Axis.STATE), last);
    return JoinFormula.any(new Block(List.of(process), List.of(isShort))).negated();
  }

  /** Adds the clauses' names to the scope. */
  private Block enter(List<Expr.Clause> clauses, Map<String, Name> scope) {
    Block members = Block.of(Constant.TRUE);
    for (Expr.Clause clause : clauses) {
      Block own = bind(clause.domain(), scope);
      for (int i = 0; i < own.names().size(); i++) {
        scope.put(clause.domain().names().get(i), own.names().get(i));
      }
      JoinFormula filter = clause.filter().map(it -> build(it, scope)).orElse(Constant.TRUE);
      members = members.and(own).and(Block.of(filter));
    }
    return members;
  }

  private JoinFormula aggregate(Expr.Aggregate aggregate, Map<String, Name> outer) {
    Map<String, Name> scope = new HashMap<>(outer);
    Block members = enter(aggregate.clauses(), scope);
    JoinFormula body = build(aggregate.body(), scope);
    return switch (aggregate.fold()) {
      case ANY -> any(members.and(Block.of(body)));
      case ALL -> any(members.and(Block.of(body.negated()))).negated();
      case COUNT -> AggregateForms.sum(members.and(Block.of(body)), Constant.TRUE);
      case SUM -> AggregateForms.sum(members, body);
      case MIN -> AggregateForms.extreme(Fold.MIN, members, body);
      case MAX ->
          AggregateForms.extreme(
              Fold.MAX, members.and(Block.of(mayRaise(aggregate.body(), body, scope))), body);
    };
  }

  /** No member can raise a maximum by an absent entry, if no entry of that map is below 0. */
  private JoinFormula mayRaise(Expr written, JoinFormula body, Map<String, Name> scope) {
    return written instanceof Expr.MapEntry it
            && body instanceof JoinFormula.Read read
            && read.table().least >= 0
            && !body.hasAggregate()
        ? entry(it.map(), it.key(), Column.Source.PRESENCE, null, scope)
        : Constant.TRUE;
  }

  /** A name that can stand for only one process needs no loop. */
  private JoinFormula any(Block members) {
    Map<Name, Name> outright = new HashMap<>();
    for (Name name : members.names()) {
      if (name instanceof Name.States it && it.isCurrent() && it.processes().length == 1) {
        outright.put(name, named(it.processes()[0]));
      }
    }
    return AggregateForms.any(
        new Block(
            Lists.filter(members.names(), it -> !outright.containsKey(it)),
            new NameMatch(outright).in(members.conjuncts())));
  }

  private Name named(int process) {
    return namedProcesses.computeIfAbsent(
        process, _ -> states(null, Name.Tense.CURRENT, new int[] {process}));
  }

  /** Where a domain depends on another name, as {@code history(p)} does, conjuncts say so. */
  private Block bind(Expr.Domain domain, Map<String, Name> scope) {
    var written = new JoinPlan.Name(domain.names().getFirst(), domain.span());
    return switch (domain) {
      case Expr.Domain.Processes it ->
          only(states(written, Name.Tense.CURRENT, run.matching(it.glob())));
      case Expr.Domain.EventStates it ->
          only(states(written, Name.Tense.EVENT, run.matching(it.glob())));
      case Expr.Domain.MessageSet it -> only(new Name.Messages(newNumber(), written, it.stage()));
      case Expr.Domain.AllKeys it -> only(new Name.Keys(newNumber(), written, reads.map(it.map())));
      case Expr.Domain.ProcessPairs it -> {
        int[] processes = run.matching(it.glob());
        Name first = states(written, Name.Tense.CURRENT, processes);
        Name second =
            states(new JoinPlan.Name(it.second(), it.span()), Name.Tense.CURRENT, processes);
        JoinFormula differ = same(StatePath.of(first), StatePath.of(second)).negated();
        yield new Block(List.of(first, second), List.of(differ));
      }
      case Expr.Domain.StateHistory it -> {
        StatePath last = state(it.state(), scope);
        int[] processes =
            last.name() instanceof Name.States of ? of.processes() : run.matching(Glob.ALL);
        StatePath state = StatePath.of(states(written, Name.Tense.HISTORY, processes));
        yield only(
            state.name(),
            JoinFormula.compare(Operator.EQUAL, Axis.PROCESS, state, last),
            JoinFormula.compare(Operator.AT_MOST, Axis.STATE, state, last));
      }
      case Expr.Domain.PresentKeys(_, Expr.MapRef map, _) -> {
        var key = new Name.Keys(newNumber(), written, reads.map(map.map()));
        var presence = new Column(Column.Source.PRESENCE, map.map(), null);
        yield only(key, reads.entry(state(map.state(), scope), presence, key));
      }
    };
  }

  private static Block only(Name name, JoinFormula... conjuncts) {
    return new Block(List.of(name), List.of(conjuncts));
  }

  private Name states(JoinPlan.Name written, Name.Tense tense, int[] processes) {
    return new Name.States(newNumber(), written, tense, processes);
  }

  private StatePath state(Expr.StateRef reference, Map<String, Name> scope) {
    return switch (reference) {
      case Expr.StateRef.Bound it -> StatePath.of(scope.get(it.name()));
      case Expr.StateRef.Named it -> StatePath.of(named(run.named(it.process())));
      case Expr.StateRef.Previous it -> state(it.state(), scope).previous();
      case Expr.StateRef.Sender it ->
          new StatePath(scope.get(it.message()), StatePath.Source.SENDER, 0);
      case Expr.StateRef.Receiver it ->
          new StatePath(scope.get(it.message()), StatePath.Source.RECEIVER, 0);
    };
  }
}
