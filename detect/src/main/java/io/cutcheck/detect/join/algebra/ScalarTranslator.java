package io.cutcheck.detect.join.algebra;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Glob;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Translates a predicate that fits a run into a {@link Scalar}. What a domain implies becomes a
 * condition like any other: {@code for k in p.txn} is any key, with the condition {@code k in
 * p.txn}.
 */
public final class ScalarTranslator {
  private final Trace trace;
  private final StringCodes codes;
  private final Map<String, BoundName> namedProcesses = new HashMap<>();

  private Map<String, BoundName> scope = new HashMap<>();

  private ScalarTranslator(Trace trace, StringCodes codes) {
    this.trace = trace;
    this.codes = codes;
  }

  public static Scalar translate(Expr predicate, Trace trace, StringCodes codes) {
    return new ScalarTranslator(trace, codes).scalar(predicate);
  }

  /** The bindings of some clauses, with the values of some expressions at each. */
  public static Selection select(
      List<Expr.Clause> clauses, List<Expr> columns, Trace trace, StringCodes codes) {
    var translator = new ScalarTranslator(trace, codes);
    List<BoundName> names = new ArrayList<>();
    List<Scalar> conditions = new ArrayList<>();
    if (!translator.enter(clauses, names, conditions)) {
      return new Selection(List.of(), List.of(), List.of(), List.of());
    }
    return new Selection(
        names,
        ConjunctiveQuery.alternativesOf(Scalars.exists(names, conditions)),
        Lists.map(columns, translator::scalar),
        Lists.map(columns, translator::isText));
  }

  private Scalar scalar(Expr expr) {
    return switch (expr) {
      case Expr.IntegerLiteral it -> new Scalar.Literal(it.value());
      case Expr.BooleanLiteral it -> it.value() ? Scalar.Literal.TRUE : Scalar.Literal.FALSE;
      case Expr.StringLiteral it -> new Scalar.Literal(codes.codeOf(it.value()));
      case Expr.VariableOf it ->
          trace.variables().containsKey(it.variable())
              ? new Scalar.OfState(state(it.state()), Scalar.StateAttribute.VARIABLE, it.variable())
              : Scalar.Literal.FALSE;
      case Expr.MapSize it ->
          trace.maps().containsKey(it.map().map())
              ? new Scalar.OfState(
                  state(it.map().state()), Scalar.StateAttribute.MAP_SIZE, it.map().map())
              : Scalar.Literal.FALSE;
      case Expr.NameOf it -> Scalars.nameOf(state(it.state()));
      case Expr.StateProperty it ->
          new Scalar.OfState(state(it.state()), attribute(it.property()), null);
      case Expr.FieldOf it ->
          trace.fields().containsKey(it.field())
              ? new Scalar.OfMessage(
                  scope.get(it.message()),
                  Scalar.MessageAttribute.FIELD,
                  trace.fields().get(it.field()))
              : Scalar.Literal.FALSE;
      case Expr.EnvelopeOf it -> envelope(scope.get(it.message()), it.part());
      case Expr.MapEntry it -> entry(it.map(), it.key(), false);
      case Expr.HasKey it -> negatedIf(it.negated(), entry(it.map(), it.key(), true));
      case Expr.KeyName it -> keyOf(scope.get(it.name()));
      case Expr.Before it -> new Scalar.HappensBefore(state(it.earlier()), state(it.later()));
      case Expr.SameState it -> negatedIf(it.negated(), same(state(it.left()), state(it.right())));
      case Expr.SameMessage it ->
          negatedIf(it.negated(), equal(numberOf(it.left()), numberOf(it.right())));
      case Expr.Ended _ -> new Scalar.AtFullCut();
      case Expr.Not _ -> applied(ScalarOperator.NOT, expr);
      case Expr.And _ -> applied(ScalarOperator.AND, expr);
      case Expr.Or _ -> applied(ScalarOperator.OR, expr);
      case Expr.Conditional _ -> applied(ScalarOperator.IF, expr);
      case Expr.Abs _ -> applied(ScalarOperator.ABS, expr);
      case Expr.Extreme it ->
          applied(it.greatest() ? ScalarOperator.MAX : ScalarOperator.MIN, expr);
      case Expr.Arithmetic it -> applied(ScalarOperator.valueOf(it.operator().name()), expr);
      case Expr.Negate it ->
          Scalars.apply(ScalarOperator.SUBTRACT, new Scalar.Literal(0), scalar(it.operand()));
      case Expr.Comparison it -> comparison(it);
      case Expr.InList it ->
          negatedIf(
              it.negated(),
              Scalars.apply(
                  ScalarOperator.OR,
                  Lists.map(it.literals(), literal -> equality(it.value(), literal))));
      case Expr.Aggregate it -> aggregate(it);
      case Tabular it -> throw it.misplaced();
    };
  }

  private Scalar applied(ScalarOperator operator, Expr expr) {
    return Scalars.apply(operator, Lists.map(expr.children(), this::scalar));
  }

  private Scalar comparison(Expr.Comparison comparison) {
    Expr left = comparison.left();
    Expr right = comparison.right();
    return switch (comparison.relation()) {
      case EQUAL -> equality(left, right);
      case NOT_EQUAL -> Scalars.not(equality(left, right));
      case LESS -> ScalarComparisons.less(scalar(left), scalar(right));
      case GREATER -> ScalarComparisons.less(scalar(right), scalar(left));
      case AT_MOST -> Scalars.not(ScalarComparisons.less(scalar(right), scalar(left)));
      case AT_LEAST -> Scalars.not(ScalarComparisons.less(scalar(left), scalar(right)));
    };
  }

  private Scalar equality(Expr left, Expr right) {
    return equal(comparedWith(left, right), comparedWith(right, left));
  }

  /** A key that is compared with a string is compared as its text. */
  private Scalar comparedWith(Expr expr, Expr other) {
    return expr instanceof Expr.KeyName key && isText(other)
        ? new Scalar.OfKey(scope.get(key.name()), true)
        : scalar(expr);
  }

  private Scalar entry(Expr.MapRef read, Expr key, boolean presence) {
    MapVariable map = trace.maps().get(read.map());
    return map == null
        ? Scalar.Literal.FALSE
        : new Scalar.OfEntry(state(read.state()), map, scalar(key), isText(key), presence);
  }

  private boolean isText(Expr expr) {
    return switch (expr) {
      case Expr.StringLiteral _, Expr.NameOf _ -> true;
      case Expr.StateProperty it -> it.property() == Expr.Property.LABEL;
      case Expr.EnvelopeOf it -> it.part() == Expr.Envelope.SRC || it.part() == Expr.Envelope.DST;
      case Expr.KeyName it -> !scope.get(it.name()).map().hasIntegerKeys();
      case Expr.Conditional it -> isText(it.then());
      case Expr.VariableOf it -> isText(trace.variables().get(it.variable()), Variable::type);
      case Expr.FieldOf it -> isText(trace.fields().get(it.field()), Field::type);
      case Expr.MapEntry it -> isText(trace.maps().get(it.map().map()), MapVariable::type);
      default -> false;
    };
  }

  private <T> boolean isText(T column, Function<T, ValueType> type) {
    return column != null && type.apply(column) == ValueType.STRING;
  }

  private Scalar aggregate(Expr.Aggregate aggregate) {
    Map<String, BoundName> outer = scope;
    scope = new HashMap<>(outer);
    try {
      List<BoundName> names = new ArrayList<>();
      List<Scalar> conditions = new ArrayList<>();
      if (!enter(aggregate.clauses(), names, conditions)) {
        return aggregate.fold() == Expr.Fold.ALL ? Scalar.Literal.TRUE : Scalar.Literal.FALSE;
      }
      return fold(aggregate.fold(), names, conditions, scalar(aggregate.body()));
    } finally {
      scope = outer;
    }
  }

  /** Adds the clauses' names to the scope. False if a domain never has a member. */
  private boolean enter(List<Expr.Clause> clauses, List<BoundName> names, List<Scalar> conditions) {
    for (Expr.Clause clause : clauses) {
      Expr.Domain domain = clause.domain();
      List<BoundName> bound = bind(domain, conditions);
      if (bound.isEmpty()) {
        return false;
      }
      for (int i = 0; i < bound.size(); i++) {
        scope.put(domain.names().get(i), bound.get(i));
      }
      names.addAll(bound);
      clause.filter().ifPresent(filter -> conditions.add(scalar(filter)));
    }
    return true;
  }

  private static Scalar fold(
      Expr.Fold fold, List<BoundName> names, List<Scalar> conditions, Scalar body) {
    if (fold == Expr.Fold.ANY || fold == Expr.Fold.ALL || fold == Expr.Fold.COUNT) {
      conditions.add(negatedIf(fold == Expr.Fold.ALL, body));
    }
    // A maximum is 0 without members, so those that lack the key would change nothing.
    if (fold == Expr.Fold.MAX
        && body instanceof Scalar.OfEntry entry
        && entry.map().least() >= 0
        && !Scalars.hasAggregate(entry)) {
      conditions.add(entry.reading(true));
    }
    return switch (fold) {
      case ANY, ALL -> negatedIf(fold == Expr.Fold.ALL, Scalars.exists(names, conditions));
      case COUNT -> Scalars.reduce(Scalar.Reduction.SUM, names, conditions, Scalar.Literal.TRUE);
      case SUM -> sum(names, conditions, body);
      case MIN -> Scalars.reduce(Scalar.Reduction.MIN, names, conditions, body);
      case MAX -> Scalars.reduce(Scalar.Reduction.MAX, names, conditions, body);
    };
  }

  /**
   * A sum of several maps' entries is taken apart, since each part needs only its key's holders.
   */
  private static Scalar sum(List<BoundName> names, List<Scalar> conditions, Scalar body) {
    return names.size() == 1
            && names.getFirst().isState()
            && body instanceof Scalar.Apply it
            && Scalars.requiredEntries(body).isEmpty()
            && addsEntries(body)
            && Lists.none(conditions, Scalars::hasAggregate)
        ? Scalars.apply(
            it.operator(), Lists.map(it.operands(), part -> sum(names, conditions, part)))
        : Scalars.reduce(Scalar.Reduction.SUM, names, conditions, body);
  }

  private static boolean addsEntries(Scalar body) {
    return body instanceof Scalar.OfEntry
        || body instanceof Scalar.Apply(ScalarOperator operator, List<Scalar> parts)
            && (operator == ScalarOperator.ADD || operator == ScalarOperator.SUBTRACT)
            && Lists.all(parts, ScalarTranslator::addsEntries);
  }

  /** The domain's names, or none if it is a map without keys. Adds the conditions it implies. */
  private List<BoundName> bind(Expr.Domain domain, List<Scalar> conditions) {
    JoinPlan.Name written = new JoinPlan.Name(domain.names().getFirst(), domain.span());
    return switch (domain) {
      case Expr.Domain.Processes it ->
          List.of(BoundName.currentState(matching(it.glob()), written));
      case Expr.Domain.EventStates it ->
          List.of(BoundName.pastState(matching(it.glob()), 1, written));
      case Expr.Domain.MessageSet it ->
          List.of(BoundName.message(sortOf(it.stage()), matching(Glob.ALL), written));
      case Expr.Domain.ProcessPairs it -> {
        BoundName first = BoundName.currentState(matching(it.glob()), written);
        BoundName second =
            BoundName.currentState(first.processes(), new JoinPlan.Name(it.second(), it.span()));
        conditions.add(Scalars.not(sameProcess(StateTerm.of(first), StateTerm.of(second))));
        yield List.of(first, second);
      }
      case Expr.Domain.StateHistory it -> {
        StateTerm last = state(it.state());
        StateTerm member = StateTerm.of(BoundName.pastState(last.name().processes(), 0, written));
        conditions.add(sameProcess(member, last));
        if (last.name().sort() != BoundName.Sort.CURRENT_STATE || last.stepsBack() > 0) {
          conditions.add(
              Scalars.not(ScalarComparisons.less(Scalars.seqOf(last), Scalars.seqOf(member))));
        }
        yield List.of(member.name());
      }
      case Expr.Domain.AllKeys it -> keyName(it.map(), written);
      case Expr.Domain.PresentKeys it -> {
        List<BoundName> names = keyName(it.map().map(), written);
        for (BoundName key : names) {
          conditions.add(
              new Scalar.OfEntry(
                  state(it.map().state()),
                  key.map(),
                  keyOf(key),
                  !key.map().hasIntegerKeys(),
                  true));
        }
        yield names;
      }
    };
  }

  private List<BoundName> keyName(String map, JoinPlan.Name written) {
    return Stream.ofNullable(trace.maps().get(map)).map(it -> BoundName.key(it, written)).toList();
  }

  private StateTerm state(Expr.StateRef state) {
    return switch (state) {
      case Expr.StateRef.Bound it -> StateTerm.of(scope.get(it.name()));
      case Expr.StateRef.Previous it -> state(it.state()).previous();
      case Expr.StateRef.Sender it ->
          new StateTerm(scope.get(it.message()), StateTerm.Anchor.SENDER, 0);
      case Expr.StateRef.Receiver it ->
          new StateTerm(scope.get(it.message()), StateTerm.Anchor.RECEIVER, 0);
      case Expr.StateRef.Named it ->
          StateTerm.of(
              namedProcesses.computeIfAbsent(
                  it.process(),
                  name -> BoundName.currentState(new int[] {trace.processNamed(name)}, null)));
    };
  }

  private int[] matching(Glob glob) {
    return glob.placesIn(trace.processNames());
  }

  private Scalar numberOf(String message) {
    return new Scalar.OfMessage(scope.get(message), Scalar.MessageAttribute.NUMBER, null);
  }

  private static Scalar envelope(BoundName message, Expr.Envelope part) {
    return switch (part) {
      case SRC -> Scalars.nameOf(new StateTerm(message, StateTerm.Anchor.SENDER, 0));
      case DST -> Scalars.nameOf(new StateTerm(message, StateTerm.Anchor.RECEIVER, 0));
      case LOST -> new Scalar.OfMessage(message, Scalar.MessageAttribute.LOST, null);
      case DELIVERIES -> new Scalar.OfMessage(message, Scalar.MessageAttribute.DELIVERIES, null);
    };
  }

  private static Scalar.StateAttribute attribute(Expr.Property property) {
    return Scalar.StateAttribute.valueOf(property.name());
  }

  private static BoundName.Sort sortOf(Expr.MessageStage stage) {
    return switch (stage) {
      case SENT -> BoundName.Sort.SENT_MESSAGE;
      case RECEIVED -> BoundName.Sort.RECEIVED_MESSAGE;
      case IN_FLIGHT -> BoundName.Sort.IN_FLIGHT_MESSAGE;
    };
  }

  private static Scalar same(StateTerm one, StateTerm other) {
    if (Stream.of(one, other).allMatch(it -> it.name().sort() == BoundName.Sort.CURRENT_STATE)
        && one.stepsBack() == other.stepsBack()) {
      return sameProcess(one, other);
    }
    return Scalars.and(
        List.of(sameProcess(one, other), equal(Scalars.seqOf(one), Scalars.seqOf(other))));
  }

  private static Scalar sameProcess(StateTerm one, StateTerm other) {
    return equal(Scalars.nameOf(one), Scalars.nameOf(other));
  }

  private static Scalar keyOf(BoundName key) {
    return new Scalar.OfKey(key, !key.map().hasIntegerKeys());
  }

  private static Scalar equal(Scalar left, Scalar right) {
    return ScalarComparisons.equal(left, right);
  }

  private static Scalar negatedIf(boolean negated, Scalar scalar) {
    return negated ? Scalars.not(scalar) : scalar;
  }
}
