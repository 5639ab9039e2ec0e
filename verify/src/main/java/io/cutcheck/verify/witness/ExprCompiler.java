package io.cutcheck.verify.witness;

import static io.cutcheck.verify.witness.CompiledExpr.constant;
import static io.cutcheck.verify.witness.CompiledExpr.equality;
import static io.cutcheck.verify.witness.CompiledExpr.of;
import static io.cutcheck.verify.witness.PackedState.number;
import static io.cutcheck.verify.witness.PackedState.process;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import java.util.function.LongToIntFunction;
import java.util.function.LongUnaryOperator;

/**
 * Gives each form of the language its meaning at one cut, as in sections 3 and 7 of the contract.
 * Whatever the run lacks reads as 0. Arithmetic throws where it would pass 64 bits.
 *
 * @param scope the names in reach
 */
record ExprCompiler(
    Run run,
    CausalOrder order,
    Meter meter,
    int[] cut,
    List<Binding> hints,
    Map<String, LoopName> scope) {
  private static final int MOST_PARTS = 4;

  /** The same with one more name, which hides any outer one. */
  ExprCompiler with(LoopName name) {
    Map<String, LoopName> inner = new HashMap<>(scope);
    inner.put(name.text, name);
    return new ExprCompiler(run, order, meter, cut, hints, inner);
  }

  ExprCompiler trying(List<Binding> members) {
    return new ExprCompiler(run, order, meter, cut, members, scope);
  }

  CompiledExpr compile(Expr expr) {
    return switch (expr) {
      case Expr.IntegerLiteral it -> constant(it.value());
      case Expr.BooleanLiteral it -> constant(flag(it.value()));
      case Expr.StringLiteral it -> constant(run.code(it.value())).asText(true);
      case Expr.VariableOf it ->
          state(it.state())
              .attribute(lastAssigned(run.variable(it.variable())))
              .asText(isString(run.variableType(it.variable())));
      case Expr.NameOf it -> nameOf(state(it.state()), PackedState::process);
      case Expr.StateProperty it ->
          state(it.state())
              .attribute(property(it.property()))
              .asText(it.property() == Expr.Property.LABEL);
      case Expr.FieldOf it -> {
        IntToLongFunction field = run.field(it.field());
        yield member(it.message())
            .attribute(message -> field.applyAsLong((int) message))
            .asText(isString(run.fieldType(it.field())));
      }
      case Expr.EnvelopeOf it -> envelope(member(it.message()), it.part());
      case Expr.MapEntry it -> entry(it.map(), it.key(), false);
      case Expr.HasKey it -> entry(it.map(), it.key(), true).negatedIf(it.negated());
      case Expr.MapSize(Expr.MapRef map, _) ->
          state(map.state()).attribute(sizeOf(run.map(map.map())));
      case Expr.KeyName it -> key(it.name(), false);
      case Expr.Before it ->
          binary((a, b) -> flag(order.isBefore(a, b)), state(it.earlier()), state(it.later()));
      case Expr.SameState it ->
          equality(state(it.left()), state(it.right())).negatedIf(it.negated());
      case Expr.SameMessage it ->
          equality(member(it.left()), member(it.right())).negatedIf(it.negated());
      case Expr.Ended _ -> constant(flag(Arrays.equals(cut, run.fullCut())));
      case Expr.Not it -> compile(it.operand()).negatedIf(true);
      case Expr.And it -> junction(false, it.operands());
      case Expr.Or it -> junction(true, it.operands());
      case Expr.Conditional it ->
          conditional(compile(it.condition()), compile(it.then()), compile(it.otherwise()));
      case Expr.Comparison it -> comparison(it.relation(), it.left(), it.right());
      case Expr.InList it -> membership(it.value(), it.literals()).negatedIf(it.negated());
      case Expr.Arithmetic it ->
          binary(operation(it.operator()), compile(it.left()), compile(it.right()));
      case Expr.Negate it -> binary(Math::subtractExact, constant(0), compile(it.operand()));
      case Expr.Abs it -> {
        CompiledExpr operand = compile(it.operand());
        yield of(() -> Math.absExact(operand.value()), operand);
      }
      case Expr.Extreme it -> extreme(it.greatest() ? Math::max : Math::min, it.operands());
      case Expr.Aggregate it -> aggregate(it);
      case Tabular.Graph it -> new GraphEvaluator(it, this).compile();
      case Tabular.Statistic it -> new StatisticEvaluator(it, this).compiled();
      case Tabular it -> throw it.misplaced();
    };
  }

  /**
   * {@code any(a or b ...)} is {@code any(a ...) or any(b ...)}, and each of those can look up its
   * own equalities. But hints lead straight to the tuple of an outermost one, so that stays whole.
   */
  private CompiledExpr aggregate(Expr.Aggregate it) {
    if (ExtremeOfFlags.of(it).orElse(null)
        instanceof ExtremeOfFlags(Expr.Aggregate some, long value)) {
      return conditional(aggregate(some), constant(value), constant(0));
    }
    if (ComplementCount.of(it).orElse(null) instanceof ComplementCount count) {
      return binary(Math::subtractExact, aggregate(count.all()), aggregate(count.exceptions()));
    }
    // Each part gets a copy of the filters, so splitting there too would multiply at each level.
    if (!isSplittable(it)
        || scope.isEmpty() && !hints.isEmpty()
        || it.clauses().stream()
            .flatMap(clause -> clause.filter().stream())
            .flatMap(Expr::descendants)
            .anyMatch(ExprCompiler::isSplittable)) {
      return new AggregateCompiler(this, it.clauses()).fold(it.fold(), it.body());
    }
    return junction(
        it.fold() == Expr.Fold.ANY,
        it.body().children().stream()
            .<Expr>map(part -> new Expr.Aggregate(it.fold(), part, it.clauses(), it.span()))
            .toList());
  }

  private static boolean isSplittable(Expr expr) {
    return expr instanceof Expr.Aggregate it
        && (it.fold() == Expr.Fold.ANY && it.body() instanceof Expr.Or
            || it.fold() == Expr.Fold.ALL && it.body() instanceof Expr.And)
        && it.body().children().size() <= MOST_PARTS;
  }

  CompiledExpr state(StateRef reference) {
    return switch (reference) {
      case StateRef.Bound it -> member(it.name());
      case StateRef.Named it -> {
        int process = run.named(it.process());
        yield constant(PackedState.of(process, cut[process]));
      }
      case StateRef.Previous it ->
          state(it.state()).attribute(state -> PackedState.number(state) == 0 ? state : state - 1);
      case StateRef.Sender it ->
          member(it.message())
              .attribute(message -> PackedState.after(run.send((int) message), run));
      case StateRef.Receiver it ->
          member(it.message())
              .attribute(message -> PackedState.after(run.receive((int) message), run));
    };
  }

  /** In a state: the last value that its process has assigned, or 0. */
  private static LongUnaryOperator lastAssigned(Optional<Variable> variable) {
    Variable known = variable.orElse(null);
    return state -> known == null ? 0 : Run.valueAt(known, process(state), number(state));
  }

  private static LongUnaryOperator sizeOf(Optional<MapChanges> map) {
    MapChanges known = map.orElse(null);
    return state -> {
      int end = known == null ? 0 : PackedState.endOfChanges(state, known);
      return known == null || end == known.first(process(state)) ? 0 : known.sizeAfter(end - 1);
    };
  }

  private LongUnaryOperator property(Expr.Property property) {
    return switch (property) {
      case SEQ -> PackedState::number;
      case LABEL -> state -> number(state) == 0 ? 0 : run.label(PackedState.eventOf(state, run));
      case STAMPED ->
          state -> flag(number(state) > 0 && run.hasTimestamp(PackedState.eventOf(state, run)));
      case TS -> state -> run.timestampAt(process(state), number(state));
    };
  }

  private CompiledExpr envelope(CompiledExpr message, Expr.Envelope part) {
    return switch (part) {
      case SRC -> nameOf(message, it -> run.processOf(run.send((int) it)));
      case DST -> nameOf(message, it -> run.destination((int) it));
      case LOST -> message.attribute(it -> flag(run.receive((int) it) == Run.LOST));
      case DELIVERIES -> message.attribute(it -> run.deliveries((int) it));
    };
  }

  private CompiledExpr nameOf(CompiledExpr member, LongToIntFunction process) {
    long[] codes = run.names().stream().mapToLong(run::code).toArray();
    return member.attribute(it -> codes[process.applyAsInt(it)]).asText(true);
  }

  private CompiledExpr member(String name) {
    return CompiledExpr.memberOf(scope.get(name));
  }

  /** The map whose keys the name stands for, or null if the run lacks it. */
  private MapChanges mapOf(String name) {
    Domain domain = scope.get(name).domain;
    return run.map(
            domain instanceof Domain.PresentKeys it
                ? it.map().map()
                : ((Domain.AllKeys) domain).map())
        .orElse(null);
  }

  /** A key is an integer if all keys of its map are, unless its text is asked for. */
  private CompiledExpr key(String name, boolean asText) {
    MapChanges map = mapOf(name);
    if (map == null) {
      return constant(0); // never evaluated, since the name has no members
    }
    return asText || !map.hasIntegerKeys()
        ? member(name).attribute(key -> map.keyCode((int) key)).asText(true)
        : member(name).attribute(key -> map.keyInteger((int) key));
  }

  /** The value at a key, or whether the key is present. An integer stands for its decimal text. */
  private CompiledExpr entry(Expr.MapRef reference, Expr keyExpr, boolean presence) {
    MapChanges map = run.map(reference.map()).orElse(null);
    if (map == null) {
      return constant(0);
    }
    CompiledExpr key = compile(keyExpr);
    CompiledExpr slot =
        keyExpr instanceof Expr.KeyName it && mapOf(it.name()) == map
            ? member(it.name())
            : of(
                () -> key.isText() ? map.keyOfCode(key.value()) : map.keyOfInteger(key.value()),
                key);
    CompiledExpr state = state(reference.state()).forMap(map, new CompiledExpr.MapKey(map, slot));
    return of(
            () -> {
              long at = state.value();
              int change = map.lastChange(process(at), number(at), (int) slot.value());
              return change < 0 || map.isRemoval(change) ? 0 : presence ? 1 : map.value(change);
            },
            state,
            slot)
        .asText(!presence && map.type() == ValueType.STRING);
  }

  /** A key that is compared with a string is compared as its text. */
  CompiledExpr comparison(Relation relation, Expr left, Expr right) {
    if (left instanceof Expr.Aggregate it
        && right instanceof Expr.IntegerLiteral(long bound, _)
        && (it.fold() == Expr.Fold.MAX && relation == Relation.GREATER && bound >= 0
            || it.fold() == Expr.Fold.MIN && relation == Relation.LESS && bound <= 0)) {
      // One member is enough, and a hint may name it.
      return new AggregateCompiler(this, it.clauses())
          .fold(Expr.Fold.ANY, new Expr.Comparison(relation, it.body(), right, it.span()));
    }
    if (left instanceof Expr.Aggregate it
        && it.fold() == Expr.Fold.COUNT
        && right instanceof Expr.IntegerLiteral(long bound, _)
        && bound == (relation == Relation.AT_LEAST || relation == Relation.LESS ? 1 : 0)) {
      return new AggregateCompiler(this, it.clauses())
          .fold(Expr.Fold.ANY, it.body())
          .negatedIf(
              relation == Relation.EQUAL
                  || relation == Relation.LESS
                  || relation == Relation.AT_MOST);
    }
    CompiledExpr plainLeft = compile(left);
    CompiledExpr plainRight = compile(right);
    boolean asText = plainLeft.isText() || plainRight.isText();
    CompiledExpr a = left instanceof Expr.KeyName it ? key(it.name(), asText) : plainLeft;
    CompiledExpr b = right instanceof Expr.KeyName it ? key(it.name(), asText) : plainRight;
    return switch (relation) {
      case EQUAL -> equality(a, b);
      case NOT_EQUAL -> of(() -> flag(a.value() != b.value()), a, b);
      case LESS -> of(() -> flag(a.value() < b.value()), a, b);
      case AT_MOST -> of(() -> flag(a.value() <= b.value()), a, b);
      case GREATER -> of(() -> flag(a.value() > b.value()), a, b);
      case AT_LEAST -> of(() -> flag(a.value() >= b.value()), a, b);
    };
  }

  /** A key is compared as its text, since its list may have both integers and strings. */
  private CompiledExpr membership(Expr sought, List<Expr> literals) {
    CompiledExpr value = sought instanceof Expr.KeyName it ? key(it.name(), true) : compile(sought);
    LongSet listed = new LongOpenHashSet();
    for (Expr literal : literals) {
      listed.add(
          sought instanceof Expr.KeyName && literal instanceof Expr.IntegerLiteral it
              ? run.code(Long.toString(it.value()))
              : compile(literal).value());
    }
    return of(() -> flag(listed.contains(value.value())), value);
  }

  /** "Or" is settled by a true operand, and "and" by a false one. */
  private CompiledExpr junction(boolean settling, List<Expr> exprs) {
    CompiledExpr[] operands = exprs.stream().map(this::compile).toArray(CompiledExpr[]::new);
    return of(
        () -> {
          for (CompiledExpr operand : operands) {
            if (operand.isTrue() == settling) {
              return flag(settling);
            }
          }
          return flag(!settling);
        },
        operands);
  }

  private CompiledExpr extreme(LongBinaryOperator pick, List<Expr> exprs) {
    int half = exprs.size() / 2;
    return half == 0
        ? compile(exprs.getFirst())
        : binary(
            pick,
            extreme(pick, exprs.subList(0, half)),
            extreme(pick, exprs.subList(half, exprs.size())));
  }

  private static CompiledExpr conditional(CompiledExpr test, CompiledExpr a, CompiledExpr b) {
    return of(() -> test.isTrue() ? a.value() : b.value(), test, a, b)
        .asText(a.isText() || b.isText());
  }

  private static LongBinaryOperator operation(Expr.Operator operator) {
    return switch (operator) {
      case ADD -> Math::addExact;
      case SUBTRACT -> Math::subtractExact;
      case MULTIPLY -> Math::multiplyExact;
      case DIVIDE -> Math::floorDiv;
      case REMAINDER -> Math::floorMod;
    };
  }

  private static CompiledExpr binary(LongBinaryOperator operation, CompiledExpr a, CompiledExpr b) {
    return of(() -> operation.applyAsLong(a.value(), b.value()), a, b);
  }

  private static boolean isString(Optional<ValueType> type) {
    return type.equals(Optional.of(ValueType.STRING));
  }

  private static long flag(boolean truth) {
    return truth ? 1 : 0;
  }
}
