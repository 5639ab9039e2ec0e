package io.cutcheck.verify.formula;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Glob;
import io.cutcheck.query.Relation;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Apply;
import io.cutcheck.verify.formula.JoinFormula.Attribute;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Before;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.TextTypes;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Translates the syntax tree of a predicate that fits the run into a {@link JoinFormula}. */
public final class FormulaBuilder {
  private static final int STEPS_PER_NODE = 20;

  private final Run run;
  private final Meter meter;
  private final ReadBuilder reads;
  private final Map<String, Name> namedProcesses = new HashMap<>();
  private int names;

  public FormulaBuilder(Run run, RunColumns columns, Meter meter) {
    this.run = run;
    this.meter = meter;
    this.reads = new ReadBuilder(run, columns, meter);
  }

  public JoinFormula of(Expr predicate) {
    return build(predicate, Map.of());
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
      case Expr.VariableOf it -> reads.variable(state(it.state(), scope), it.variable());
      case Expr.NameOf it -> reads.processName(state(it.state(), scope));
      case Expr.StateProperty it -> reads.property(state(it.state(), scope), it.property());
      case Expr.FieldOf it -> reads.field(scope.get(it.message()), it.field());
      case Expr.EnvelopeOf it -> reads.envelope(scope.get(it.message()), it.part());
      case Expr.KeyName it -> reads.key((Name.Keys) scope.get(it.name()), isText(it, scope));
      case Expr.MapEntry it -> entry(it.map(), it.key(), false, scope);
      case Expr.HasKey it -> negatedIf(it.negated(), entry(it.map(), it.key(), true, scope));
      case Expr.MapSize it -> reads.size(state(it.map().state(), scope), it.map().map());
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
      case Expr.And _ -> JoinFormula.junction(Operator.AND, children(expr, scope));
      case Expr.Or _ -> factored(children(expr, scope));
      case Expr.Conditional _ -> new Operation(Operator.CHOICE, children(expr, scope));
      case Expr.Comparison it ->
          compare(
              it.relation(),
              side(it.left(), it.right(), scope),
              side(it.right(), it.left(), scope));
      case Expr.InList it -> negatedIf(it.negated(), among(it, scope));
      case Expr.Arithmetic it ->
          new Operation(Operator.valueOf(it.operator().name()), children(expr, scope));
      case Expr.Negate it ->
          JoinFormula.of(Operator.SUBTRACT, Constant.FALSE, build(it.operand(), scope));
      case Expr.Abs _ -> new Operation(Operator.ABS, children(expr, scope));
      case Expr.Extreme it ->
          new Operation(it.greatest() ? Operator.MAX : Operator.MIN, children(expr, scope));
      case Expr.Aggregate it -> aggregate(it, scope);
    };
  }

  private List<JoinFormula> children(Expr expr, Map<String, Name> scope) {
    return expr.children().stream().map(child -> build(child, scope)).toList();
  }

  private static JoinFormula negatedIf(boolean negated, JoinFormula condition) {
    return negated ? condition.negated() : condition;
  }

  /** An {@code or}, with the conjuncts that all its operands share taken out of it. */
  private static JoinFormula factored(List<JoinFormula> operands) {
    Set<JoinFormula> shared = new LinkedHashSet<>(operands.getFirst().parts(Operator.AND));
    operands.forEach(it -> shared.retainAll(new HashSet<>(it.parts(Operator.AND))));
    List<JoinFormula> rests = new ArrayList<>();
    for (JoinFormula operand : operands) {
      List<JoinFormula> own = new ArrayList<>(operand.parts(Operator.AND));
      own.removeIf(shared::contains);
      rests.add(JoinFormula.junction(Operator.AND, own));
    }
    List<JoinFormula> conjuncts = new ArrayList<>(shared);
    conjuncts.add(JoinFormula.junction(Operator.OR, rests));
    return JoinFormula.junction(Operator.AND, conjuncts);
  }

  private JoinFormula compare(Relation relation, JoinFormula left, JoinFormula right) {
    if (left instanceof Constant && !(right instanceof Constant)) {
      return compare(mirrored(relation), right, left);
    }
    if (right instanceof Constant(long bound)) {
      var test = new ReadBuilder.Comparing(relation, bound);
      if (left instanceof Read read) {
        return reads.tested(read, test);
      }
      if (left instanceof Attribute) {
        return new Apply(test, left, 0, 1);
      }
      // A count is never negative, so some comparisons only ask whether there is a member.
      if (left instanceof Aggregate(Fold fold, Block members, JoinFormula value)
          && fold == Fold.SUM
          && value.equals(Constant.TRUE)
          && test.tellsZeroFromPositive()) {
        return negatedIf(test.applyAsLong(0) != 0, JoinFormula.any(members));
      }
    }
    return switch (relation) {
      case EQUAL -> JoinFormula.of(Operator.EQUAL, left, right);
      case NOT_EQUAL -> JoinFormula.of(Operator.NOT_EQUAL, left, right);
      case LESS -> JoinFormula.of(Operator.LESS, left, right);
      case AT_MOST -> JoinFormula.of(Operator.AT_MOST, left, right);
      case GREATER -> JoinFormula.of(Operator.LESS, right, left);
      case AT_LEAST -> JoinFormula.of(Operator.AT_MOST, right, left);
    };
  }

  private static Relation mirrored(Relation relation) {
    return switch (relation) {
      case EQUAL, NOT_EQUAL -> relation;
      case LESS -> Relation.GREATER;
      case AT_MOST -> Relation.AT_LEAST;
      case GREATER -> Relation.LESS;
      case AT_LEAST -> Relation.AT_MOST;
    };
  }

  /** A key may be looked for among both strings and integers, which are tested apart. */
  private JoinFormula among(Expr.InList list, Map<String, Name> scope) {
    List<JoinFormula> tests = new ArrayList<>();
    for (List<Expr> literals :
        list.literals().stream()
            .collect(Collectors.partitioningBy(Expr.StringLiteral.class::isInstance))
            .values()) {
      if (!literals.isEmpty()) {
        var test = new ReadBuilder.Among(new LongOpenHashSet());
        literals.forEach(it -> test.values().add(((Constant) build(it, scope)).value()));
        JoinFormula value = side(list.value(), literals.getFirst(), scope);
        tests.add(
            value instanceof Read read ? reads.tested(read, test) : new Apply(test, value, 0, 1));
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

  private JoinFormula entry(Expr.MapRef map, Expr key, boolean presence, Map<String, Name> scope) {
    JoinFormula number =
        key instanceof Expr.KeyName it
            ? reads.keyNumber(map.map(), (Name.Keys) scope.get(it.name()))
            : reads.keyNumber(map.map(), build(key, scope), isText(key, scope));
    return reads.entry(state(map.state(), scope), map.map(), number, presence);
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

  private JoinFormula aggregate(Expr.Aggregate aggregate, Map<String, Name> outer) {
    Map<String, Name> scope = new HashMap<>(outer);
    Block members = Block.of(Constant.TRUE);
    for (Expr.Clause clause : aggregate.clauses()) {
      Block own = bind(clause.domain(), scope);
      for (int i = 0; i < own.names().size(); i++) {
        scope.put(clause.domain().names().get(i), own.names().get(i));
      }
      JoinFormula filter = clause.filter().map(it -> build(it, scope)).orElse(Constant.TRUE);
      members = members.and(own).and(Block.of(filter));
    }
    JoinFormula body = build(aggregate.body(), scope);
    return switch (aggregate.fold()) {
      case ANY -> JoinFormula.any(members.and(Block.of(body)));
      case ALL -> JoinFormula.any(members.and(Block.of(body.negated()))).negated();
      case COUNT -> new Aggregate(Fold.SUM, members.and(Block.of(body)), Constant.TRUE);
      case SUM -> sum(members, body);
      case MIN -> new Aggregate(Fold.MIN, members, body);
      case MAX -> new Aggregate(Fold.MAX, members, body);
    };
  }

  /** "x if c else 0" adds x where c holds, and a sum of sums is one sum. */
  private static JoinFormula sum(Block members, JoinFormula body) {
    if (body instanceof Aggregate inner && inner.fold() == Fold.SUM) {
      return new Aggregate(Fold.SUM, members.and(inner.members()), inner.value());
    }
    return body instanceof Operation(Operator operator, List<JoinFormula> parts)
            && operator == Operator.CHOICE
            && parts.getLast().equals(Constant.FALSE)
        ? sum(members.and(Block.of(parts.getFirst())), parts.get(1))
        : new Aggregate(Fold.SUM, members, body);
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
        yield only(
            key,
            reads.entry(
                state(map.state(), scope), map.map(), reads.keyNumber(map.map(), key), true));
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
      case Expr.StateRef.Named it ->
          StatePath.of(
              namedProcesses.computeIfAbsent(
                  it.process(),
                  text -> states(null, Name.Tense.CURRENT, new int[] {run.named(text)})));
      case Expr.StateRef.Previous it -> state(it.state(), scope).previous();
      case Expr.StateRef.Sender it ->
          new StatePath(scope.get(it.message()), StatePath.Source.SENDER, 0);
      case Expr.StateRef.Receiver it ->
          new StatePath(scope.get(it.message()), StatePath.Source.RECEIVER, 0);
    };
  }
}
