package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;

/**
 * Evaluates an expression while some of its names are still open, to an interval that holds every
 * value that it could have. With nothing open and no aggregate inside, that is mostly one value.
 */
final class IntervalEvaluator {
  /** Searches through one name's values take linear time, so only a huge query uses this up. */
  private static final long SCANNING_TERMS_PER_ITEM = 256;

  /**
   * The engine is better at combinations of several names, so that search soon leaves them to it.
   */
  private static final long JOINING_TERMS_PER_ITEM = 8;

  /** That makes a hasty search about as dear as the engine's join. */
  private static final long ITEMS_PER_HASTY_TERM = 8;

  private static final long TERMS_FOR_ANY_RUN = 4_000_000;
  private static final long TERMS_FOR_ANY_SEARCH = 20_000;
  private static final int TERMS_BETWEEN_SAFE_POINTS = 1 << 16;

  private static final class Allowance {
    private long terms;

    Allowance(long terms) {
      this.terms = terms;
    }
  }

  private final RunSchema schema;
  private final ReadBounds reads;
  private final SafePoint safePoint;
  private final Map<Expr.InList, LongSet> lists = new IdentityHashMap<>();
  private final Allowance scanning;
  private final Allowance joining;
  private final Allowance hastyJoining;
  private Allowance left;
  private boolean hasty;

  /** With the allowances of so many queries. */
  IntervalEvaluator(RunSchema schema, ColumnBounds columns, int queries, SafePoint safePoint) {
    Trace trace = schema.trace();
    this.schema = schema;
    this.reads = new ReadBounds(trace, columns);
    this.safePoint = safePoint;
    long items = (long) trace.events().count() + trace.messages().count();
    this.scanning = new Allowance(queries * (TERMS_FOR_ANY_RUN + SCANNING_TERMS_PER_ITEM * items));
    this.joining = new Allowance(queries * (TERMS_FOR_ANY_RUN + JOINING_TERMS_PER_ITEM * items));
    this.hastyJoining = new Allowance(queries * items / ITEMS_PER_HASTY_TERM);
    this.left = scanning;
  }

  /** Begins a search, which may do a little work however much the earlier ones have done. */
  void begin(boolean linear) {
    safePoint.reach();
    left = linear ? scanning : hasty ? hastyJoining : joining;
    left.terms = Math.max(left.terms, TERMS_FOR_ANY_SEARCH);
  }

  /** Whether the searches through several names that begin from now on give up much sooner. */
  void setHasty(boolean hasty) {
    this.hasty = hasty;
  }

  /** Counts other work as one term. */
  void charge() {
    if (--left.terms % TERMS_BETWEEN_SAFE_POINTS == 0) {
      safePoint.reach();
    }
  }

  /** Whether the present search must give up. What it then answers says nothing. */
  boolean isExhausted() {
    return left.terms < 0;
  }

  ValueBounds of(Expr expr, ScopedName scope) {
    charge();
    return switch (expr) {
      case Expr.IntegerLiteral literal -> ValueBounds.of(literal.value());
      case Expr.BooleanLiteral literal -> ValueBounds.of(literal.value());
      case Expr.StringLiteral literal -> reads.string(literal.value());
      case Expr.VariableOf read -> reads.variable(read, scope);
      case Expr.NameOf name -> reads.name(reads.process(name.state(), scope));
      case Expr.StateProperty read -> reads.property(read, scope);
      case Expr.FieldOf read -> reads.field(read, scope);
      case Expr.EnvelopeOf read -> reads.envelope(read, scope);
      case Expr.KeyName key -> reads.key(scope.find(key.name()), isText(key, scope));
      case Expr.MapEntry(Expr.MapRef map, Expr key, _) ->
          reads.entry(map, key(map, key, scope), scope);
      case Expr.HasKey(Expr.MapRef map, Expr key, boolean negated, _) ->
          reads.presence(map, key(map, key, scope), scope).negatedIf(negated);
      case Expr.MapSize size -> reads.size(size.map(), scope);
      case Expr.Before before -> reads.before(before, scope);
      case Expr.SameState same -> reads.sameState(same, scope).negatedIf(same.negated());
      case Expr.SameMessage(String left, String right, boolean negated, _) ->
          ReadBounds.same(scope.find(left).subject, scope.find(right).subject).negatedIf(negated);
      case Tabular.Statistic _ -> ValueBounds.ANY;
      case Expr.Ended _, Tabular _ -> ValueBounds.MAYBE;
      case Expr.Not not -> of(not.operand(), scope).not();
      case Expr.And and -> combine(and.operands(), scope, Math::min);
      case Expr.Or or -> combine(or.operands(), scope, Math::max);
      case Expr.Extreme extreme ->
          combine(extreme.operands(), scope, extreme.greatest() ? Math::max : Math::min);
      case Expr.Conditional choice -> choose(choice, scope);
      case Expr.Comparison comparison -> compare(comparison, scope);
      case Expr.InList membership -> member(membership, scope);
      case Expr.Arithmetic term -> arithmetic(term, scope);
      case Expr.Negate negate ->
          exact(of(negate.operand(), scope), ValueBounds.of(-1), (a, b) -> a * b);
      case Expr.Abs abs ->
          exact(of(abs.operand(), scope), ValueBounds.of(0), (a, _) -> Math.abs(a));
      case Expr.Aggregate aggregate ->
          aggregate.fold() == Fold.ALL || aggregate.fold() == Fold.ANY
              ? ValueBounds.MAYBE
              : ValueBounds.ANY;
    };
  }

  private boolean isText(Expr expr, ScopedName scope) {
    return schema.typeIn(scope, expr) == ValueType.STRING;
  }

  /** The operand's value as the other operand sees it: a key that meets a string is its text. */
  private ValueBounds against(Expr other, Expr operand, ScopedName scope) {
    return operand instanceof Expr.KeyName key && isText(other, scope)
        ? reads.key(scope.find(key.name()), true)
        : of(operand, scope);
  }

  private int key(Expr.MapRef read, Expr key, ScopedName scope) {
    MapVariable map = schema.trace().maps().get(read.map());
    ValueBounds value = of(key, scope);
    if (map == null || !value.isExact()) {
      return ReadBounds.ANY_KEY;
    }
    return isText(key, scope) ? map.keyOfCode(value.low()) : map.keyOfInteger(value.low());
  }

  /** For an operator that is monotone in both operands. */
  private ValueBounds combine(List<Expr> operands, ScopedName scope, LongBinaryOperator operator) {
    ValueBounds result = of(operands.getFirst(), scope);
    for (int index = 1; index < operands.size(); index++) {
      ValueBounds next = of(operands.get(index), scope);
      result =
          new ValueBounds(
              operator.applyAsLong(result.low(), next.low()),
              operator.applyAsLong(result.high(), next.high()));
    }
    return result;
  }

  private ValueBounds choose(Expr.Conditional choice, ScopedName scope) {
    ValueBounds condition = of(choice.condition(), scope);
    return condition.isExact()
        ? of(condition.low() == 1 ? choice.then() : choice.otherwise(), scope)
        : of(choice.then(), scope).union(of(choice.otherwise(), scope));
  }

  private ValueBounds compare(Expr.Comparison comparison, ScopedName scope) {
    ValueBounds left = against(comparison.right(), comparison.left(), scope);
    ValueBounds right = against(comparison.left(), comparison.right(), scope);
    return switch (comparison.relation()) {
      case EQUAL -> left.equalTo(right);
      case NOT_EQUAL -> left.equalTo(right).not();
      case LESS -> left.lessThan(right);
      case AT_LEAST -> left.lessThan(right).not();
      case GREATER -> right.lessThan(left);
      case AT_MOST -> right.lessThan(left).not();
    };
  }

  private ValueBounds member(Expr.InList membership, ScopedName scope) {
    ValueBounds value = of(membership.value(), scope);
    if (value.isExact() && !(membership.value() instanceof Expr.KeyName)) {
      LongSet listed = lists.computeIfAbsent(membership, this::valuesOf);
      return ValueBounds.of(listed.contains(value.low()) != membership.negated());
    }
    ValueBounds found = ValueBounds.FALSE;
    for (Expr literal : membership.literals()) {
      ValueBounds left =
          membership.value() instanceof Expr.KeyName key ? against(literal, key, scope) : value;
      ValueBounds equal = left.equalTo(of(literal, scope));
      found = equal.low() + equal.high() > found.low() + found.high() ? equal : found;
    }
    return found.negatedIf(membership.negated());
  }

  private LongSet valuesOf(Expr.InList membership) {
    return LongOpenHashSet.toSet(
        membership.literals().stream().mapToLong(literal -> of(literal, null).low()));
  }

  private ValueBounds arithmetic(Expr.Arithmetic term, ScopedName scope) {
    LongBinaryOperator operator =
        switch (term.operator()) {
          case ADD -> Long::sum;
          case SUBTRACT -> (a, b) -> a - b;
          case MULTIPLY -> (a, b) -> a * b;
          case DIVIDE -> Math::floorDiv;
          case REMAINDER -> Math::floorMod;
        };
    return exact(of(term.left(), scope), of(term.right(), scope), operator);
  }

  private static ValueBounds exact(
      ValueBounds left, ValueBounds right, LongBinaryOperator operator) {
    return left.isExact() && right.isExact()
        ? ValueBounds.of(operator.applyAsLong(left.low(), right.low()))
        : ValueBounds.ANY;
  }
}
