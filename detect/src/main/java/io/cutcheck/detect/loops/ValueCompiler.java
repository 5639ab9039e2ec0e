package io.cutcheck.detect.loops;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnboundNames;
import io.cutcheck.query.fit.RunSchema;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Strings;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Compiles expressions for one cut, which is the full one at first. A boolean is 0 or 1, and a
 * string is its code. What the run lacks reads as its type's zero, and arithmetic throws where it
 * would pass 64 bits.
 */
final class ValueCompiler {
  private static final long STEPS_A_CHARGE = 4096;

  /** Whether one state is before another. */
  interface Order {
    boolean isBefore(int process, int state, int laterProcess, int laterState);
  }

  final Trace trace;
  final RunSchema schema;
  final Meter meter;
  final Strings strings;
  final Events events;

  /** The variables that are being derived, which the run does not have yet. */
  final Map<String, DerivedScalar> scalars = new HashMap<>();

  final Map<String, MapView> maps = new HashMap<>();

  /** Compiles a graph under the names in reach. */
  BiFunction<Tabular.Graph, Slot, LongSupplier> graphs =
      (graph, _) -> {
        throw graph.misplaced();
      };

  int[] cut;
  private final int[] fullCut;
  private boolean isAtFullCut = true;

  /** How often the cut has moved. */
  private long moves;

  private final Order order;
  private int[] nameCodes;
  private long uncharged;

  /**
   * @param strings the run's, with room for others
   */
  ValueCompiler(Trace trace, RunSchema schema, Strings strings, Order order, Meter meter) {
    this.trace = trace;
    this.schema = schema;
    this.strings = strings;
    this.order = order;
    this.meter = meter;
    this.events = trace.events();
    this.fullCut = IntStream.range(0, trace.processNames().size()).map(events::countOf).toArray();
    this.cut = fullCut;
  }

  /** The cut may have a skew's ticks too. */
  void moveTo(int[] newCut) {
    cut = newCut;
    isAtFullCut = Arrays.equals(cut, 0, fullCut.length, fullCut, 0, fullCut.length);
    moves++;
  }

  boolean has(int event) {
    return isAtFullCut || events.isIn(event, cut);
  }

  /** The meter hears of small charges in batches. */
  void charge(long steps) {
    uncharged += steps;
    if (uncharged > STEPS_A_CHARGE) {
      long due = uncharged;
      uncharged = 0;
      meter.charge(due);
    }
  }

  boolean isText(Expr expr, Slot scope) {
    return typeOf(expr, scope) == ValueType.STRING;
  }

  ValueType typeOf(Expr expr, Slot scope) {
    return schema.typeOf(expr, name -> scope.find(name).domain);
  }

  /** Null if the run lacks it. */
  MapView map(String name) {
    return maps.computeIfAbsent(
        name,
        _ -> trace.maps().get(name) instanceof MapVariable map ? new LoggedMap(map, meter) : null);
  }

  LongSupplier compile(Expr expr, Slot scope) {
    return switch (expr) {
      case Expr.IntegerLiteral it -> constant(it.value());
      case Expr.BooleanLiteral it -> constant(flag(it.value()));
      case Expr.StringLiteral it -> constant(strings.add(it.value()));
      case Expr.Ended _ -> () -> flag(isAtFullCut);
      case Expr.VariableOf it when scalars.containsKey(it.variable()) ->
          scalars.get(it.variable()).readOf(it.state());
      case Expr.VariableOf it ->
          trace.variables().get(it.variable()) instanceof Variable variable
              ? read(state(it.state(), scope), new VariableCursor(variable))
              : constant(0);
      case Expr.NameOf it -> nameOf(state(it.state(), scope), Slot::process);
      case Expr.StateProperty it -> property(it.property(), state(it.state(), scope));
      case Expr.FieldOf it -> {
        Slot message = scope.find(it.message());
        yield trace.fields().get(it.field()) instanceof Field field
            ? () -> field.valueOf((int) message.member)
            : constant(0);
      }
      case Expr.EnvelopeOf it -> envelope(it.part(), member(it.message(), scope));
      case Expr.KeyName it -> member(it.name(), scope);
      case Expr.MapEntry it -> entry(it.map(), it.key(), false, scope);
      case Expr.HasKey it -> negatedIf(it.negated(), entry(it.map(), it.key(), true, scope));
      case Expr.MapSize(Expr.MapRef of, _) ->
          map(of.map()) instanceof MapView map
              ? read(state(of.state(), scope), map.size(of.state()))
              : constant(0);
      case Expr.Before it -> before(state(it.earlier(), scope), state(it.later(), scope));
      case Expr.SameState it ->
          negatedIf(
              it.negated(),
              compare(Relation.EQUAL, state(it.left(), scope), state(it.right(), scope)));
      case Expr.SameMessage it ->
          negatedIf(
              it.negated(),
              compare(Relation.EQUAL, member(it.left(), scope), member(it.right(), scope)));
      case Expr.Not it -> negatedIf(true, compile(it.operand(), scope));
      case Expr.And it -> junction(1, it.operands(), scope);
      case Expr.Or it -> junction(0, it.operands(), scope);
      case Expr.Conditional it ->
          choice(
              compile(it.condition(), scope),
              compile(it.then(), scope),
              compile(it.otherwise(), scope));
      case Expr.Comparison it ->
          compare(
              it.relation(),
              side(it.left(), it.right(), scope),
              side(it.right(), it.left(), scope));
      case Expr.InList it -> negatedIf(it.negated(), among(it, scope));
      case Expr.Arithmetic it ->
          arithmetic(it.operator(), compile(it.left(), scope), compile(it.right(), scope));
      case Expr.Negate it -> read(compile(it.operand(), scope), Math::negateExact);
      case Expr.Abs it -> read(compile(it.operand(), scope), Math::absExact);
      case Expr.Extreme it -> extreme(it.greatest(), all(it.operands(), scope));
      case Expr.Aggregate it -> onceIfClosed(it, new LoopFolds(this, scope).of(it));
      case Tabular.Statistic it -> onceIfClosed(it, new LoopFolds(this, scope).of(it));
      case Tabular.Graph it -> graphs.apply(it, scope);
      case Tabular it -> throw it.misplaced();
    };
  }

  LongSupplier[] all(List<Expr> exprs, Slot scope) {
    return exprs.stream().map(it -> compile(it, scope)).toArray(LongSupplier[]::new);
  }

  private LongSupplier onceIfClosed(Expr expr, LongSupplier value) {
    return UnboundNames.of(expr).isEmpty() ? onceAtEachCut(value::getAsLong)::get : value;
  }

  <T> Supplier<T> onceAtEachCut(Supplier<T> work) {
    return new Supplier<>() {
      private long knownAt = -1;
      private T known;

      @Override
      public T get() {
        if (knownAt != moves) {
          known = work.get();
          knownAt = moves;
        }
        return known;
      }
    };
  }

  LongSupplier state(StateRef reference, Slot scope) {
    return switch (reference) {
      case StateRef.Bound it -> member(it.name(), scope);
      case StateRef.Named it -> {
        int process = trace.processNamed(it.process());
        yield () -> lastStateOf(process);
      }
      case StateRef.Previous it -> {
        LongSupplier later = state(it.state(), scope);
        yield () -> {
          long state = later.getAsLong();
          return Slot.number(state) == 0 ? state : state - 1;
        };
      }
      case StateRef.Sender it ->
          read(
              member(it.message(), scope),
              message -> after(trace.messages().sendEvent((int) message)));
      case StateRef.Receiver it ->
          read(
              member(it.message(), scope),
              message -> after(trace.messages().receiveEvent((int) message)));
    };
  }

  long lastStateOf(int process) {
    return Slot.state(process, cut[process]);
  }

  private long after(int event) {
    return Slot.state(events.processOf(event), events.numberOf(event));
  }

  private static LongSupplier member(String name, Slot scope) {
    Slot slot = scope.find(name);
    return () -> slot.member;
  }

  private LongSupplier property(Expr.Property property, LongSupplier state) {
    return switch (property) {
      case SEQ -> () -> Slot.number(state.getAsLong());
      case LABEL ->
          () -> {
            long at = state.getAsLong();
            return trace.labels().codeAt(Slot.process(at), Slot.number(at));
          };
      case TS ->
          () -> {
            long at = state.getAsLong();
            return trace.timestamps().floorAt(Slot.process(at), Slot.number(at));
          };
      case STAMPED ->
          read(state, at -> trace.timestamps().stampedAt(Slot.process(at), Slot.number(at)));
    };
  }

  private LongSupplier envelope(Expr.Envelope part, LongSupplier message) {
    Messages messages = trace.messages();
    return switch (part) {
      case SRC -> nameOf(message, it -> events.processOf(messages.sendEvent((int) it)));
      case DST -> nameOf(message, it -> messages.destination((int) it));
      case LOST -> read(message, it -> flag(messages.receiveEvent((int) it) == Messages.LOST));
      case DELIVERIES -> read(message, it -> messages.deliveries((int) it));
    };
  }

  private LongSupplier nameOf(LongSupplier member, LongToIntFunction process) {
    if (nameCodes == null) {
      nameCodes = trace.processNames().stream().mapToInt(strings::add).toArray();
    }
    return () -> nameCodes[process.applyAsInt(member.getAsLong())];
  }

  private LongSupplier entry(Expr.MapRef of, Expr key, boolean presence, Slot scope) {
    return map(of.map()) instanceof MapView map
        ? map.entry(
            of.state(), state(of.state(), scope), compile(key, scope), isText(key, scope), presence)
        : constant(0);
  }

  private LongSupplier before(LongSupplier earlier, LongSupplier later) {
    return () -> {
      long one = earlier.getAsLong();
      long other = later.getAsLong();
      return flag(
          order.isBefore(
              Slot.process(one), Slot.number(one), Slot.process(other), Slot.number(other)));
    };
  }

  /** One side of a comparison. A key that meets a string stands for its text. */
  LongSupplier side(Expr expr, Expr other, Slot scope) {
    return isText(other, scope) ? asText(expr, scope) : compile(expr, scope);
  }

  LongSupplier asText(Expr expr, Slot scope) {
    LongSupplier value = compile(expr, scope);
    return isText(expr, scope) ? value : () -> strings.add(Long.toString(value.getAsLong()));
  }

  private LongSupplier among(Expr.InList list, Slot scope) {
    boolean asText =
        Lists.any(list.literals(), Expr.StringLiteral.class::isInstance)
            || isText(list.value(), scope);
    LongSet listed =
        LongOpenHashSet.toSet(
            list.literals().stream()
                .mapToLong(it -> (asText ? asText(it, scope) : compile(it, scope)).getAsLong()));
    LongSupplier value = asText ? asText(list.value(), scope) : compile(list.value(), scope);
    return () -> flag(listed.contains(value.getAsLong()));
  }

  private LongSupplier junction(long neutral, List<Expr> exprs, Slot scope) {
    LongSupplier[] operands = all(exprs, scope);
    return () -> {
      for (LongSupplier operand : operands) {
        if (operand.getAsLong() != neutral) {
          return 1 - neutral;
        }
      }
      return neutral;
    };
  }

  private static LongSupplier extreme(boolean greatest, LongSupplier[] operands) {
    return () -> {
      long result = greatest ? Long.MIN_VALUE : Long.MAX_VALUE;
      for (LongSupplier operand : operands) {
        long value = operand.getAsLong();
        result = greatest ? Math.max(result, value) : Math.min(result, value);
      }
      return result;
    };
  }

  private static LongSupplier choice(LongSupplier test, LongSupplier then, LongSupplier otherwise) {
    return () -> test.getAsLong() != 0 ? then.getAsLong() : otherwise.getAsLong();
  }

  private static LongSupplier compare(Relation relation, LongSupplier a, LongSupplier b) {
    return switch (relation) {
      case EQUAL -> () -> flag(a.getAsLong() == b.getAsLong());
      case NOT_EQUAL -> () -> flag(a.getAsLong() != b.getAsLong());
      case LESS -> () -> flag(a.getAsLong() < b.getAsLong());
      case AT_MOST -> () -> flag(a.getAsLong() <= b.getAsLong());
      case GREATER -> () -> flag(a.getAsLong() > b.getAsLong());
      case AT_LEAST -> () -> flag(a.getAsLong() >= b.getAsLong());
    };
  }

  private static LongSupplier arithmetic(Expr.Operator operator, LongSupplier a, LongSupplier b) {
    return switch (operator) {
      case ADD -> () -> Math.addExact(a.getAsLong(), b.getAsLong());
      case SUBTRACT -> () -> Math.subtractExact(a.getAsLong(), b.getAsLong());
      case MULTIPLY -> () -> Math.multiplyExact(a.getAsLong(), b.getAsLong());
      case DIVIDE -> () -> Math.floorDiv(a.getAsLong(), b.getAsLong());
      case REMAINDER -> () -> Math.floorMod(a.getAsLong(), b.getAsLong());
    };
  }

  private static LongSupplier read(LongSupplier of, LongUnaryOperator what) {
    return () -> what.applyAsLong(of.getAsLong());
  }

  private static LongSupplier negatedIf(boolean negated, LongSupplier truth) {
    return negated ? () -> 1 - truth.getAsLong() : truth;
  }

  private static LongSupplier constant(long value) {
    return () -> value;
  }

  static long flag(boolean truth) {
    return truth ? 1 : 0;
  }
}
