package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.order.ClockColumns;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Relation;
import io.cutcheck.query.fit.RunSchema;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/** Translates the expressions that read the run: states, maps, keys and messages. */
final class ReadTranslator {
  /** In place of the number of a key that depends on the cut. */
  static final int VARYING_KEY = Integer.MIN_VALUE;

  /** A column of vector clocks, as the identity of a {@link StateColumn}. */
  private record LastBefore(int process) {}

  private final ExpressionTranslator translator;
  private final Trace trace;
  private final FormulaFactory formulas;
  private final RunValues values;
  private final BindingScope scope;
  private final ClockColumns clocks;
  private final Map<Object, MapReads> maps = new HashMap<>();

  ReadTranslator(ExpressionTranslator translator) {
    this.translator = translator;
    this.trace = translator.trace;
    this.formulas = translator.formulas;
    this.values = translator.values;
    this.scope = translator.scope;
    this.clocks = new ClockColumns(EventOrder.of(trace), formulas.meter());
  }

  Supplier<Term> variable(Expr.VariableOf read) {
    Variable variable = trace.variables().get(read.variable());
    if (variable == null) {
      return () -> TermFactory.ZERO;
    }
    return assigned(variable, read.state());
  }

  private Supplier<Term> assigned(Variable variable, StateRef reference) {
    StateColumn column = values.variable(variable);
    Supplier<BoundState> state = resolve(reference);
    IntConsumer changesAt = changeListener(reference);
    if (changesAt == null) {
      return at(column, state);
    }
    return () -> {
      BoundState read = state.get();
      changesAt.accept(column.nextChange(read));
      return column.at(read);
    };
  }

  /**
   * For a reference through a name of {@code events} or {@code history}: what to tell the state at
   * which a value read there next changes, so that the loop can skip to it. Null for any other.
   */
  private IntConsumer changeListener(StateRef reference) {
    if (reference instanceof StateRef.Previous(StateRef later)) {
      IntConsumer listener = changeListener(later);
      return listener == null
          ? null
          : state -> listener.accept(state == Integer.MAX_VALUE ? state : state + 1);
    }
    return reference instanceof StateRef.Bound(String name) && !scope.find(name).isCurrentState()
        ? scope.find(name)::changesAt
        : null;
  }

  Supplier<Term> name(Expr.NameOf read) {
    Supplier<BoundState> state = resolve(read.state());
    return () -> values.name(state.get().process());
  }

  Supplier<Term> property(Expr.StateProperty read) {
    return at(values.property(read.property()), state(read.state()));
  }

  Supplier<Term> size(Expr.MapSize read) {
    return assigned(trace.maps().get(read.map().map()).sizes(), read.map().state());
  }

  private static Supplier<Term> at(StateColumn column, Supplier<BoundState> state) {
    return () -> column.at(state.get());
  }

  Supplier<Term> attribute(String message, Expr read) {
    MessageAttribute attribute = values.attribute(read);
    BindingScope.Slot slot = scope.read(message);
    slot.attributesRead.add(attribute);
    return () -> values.attribute(attribute, slot.value());
  }

  Supplier<Term> key(Expr.KeyName key, boolean asText) {
    BindingScope.Slot slot = scope.read(key.name());
    MapVariable map = trace.maps().get(RunSchema.mapOf(slot.domain));
    return () ->
        new Term.Constant(asText ? map.keyCode(slot.value()) : map.keyInteger(slot.value()));
  }

  /** The entry's value, or else 1 where its key is present and 0 elsewhere. */
  Supplier<Term> entry(Expr.MapRef map, Expr key, boolean presence) {
    MapReads reads =
        maps.computeIfAbsent(
            List.of(map.map(), presence),
            _ ->
                new MapReads(
                    values.finderOf(trace.maps().get(map.map())), presence, values.box, formulas));
    Supplier<BoundState> state = resolve(map.state());
    Supplier<Term> value = translator.term(key);
    boolean text = translator.isText(key);
    IntConsumer changesAt = changeListener(map.state());
    if (changesAt != null) {
      return () -> {
        BoundState read = state.get();
        Term wanted = value.get();
        changesAt.accept(reads.nextChange(read, wanted, text));
        return reads.at(read, wanted, text);
      };
    }
    if (key instanceof Expr.KeyName) {
      IntSupplier number = keyNumber(trace.maps().get(map.map()), key);
      return () -> reads.atKey(state.get(), number.getAsInt());
    }
    return () -> reads.at(state.get(), value.get(), text);
  }

  /** The key's number in the map, which may be negative; or else {@link #VARYING_KEY}. */
  IntSupplier keyNumber(MapVariable map, Expr key) {
    if (key instanceof Expr.KeyName name) {
      BindingScope.Slot slot = scope.read(name.name());
      int[] numbers =
          values.indexes.keyNumbers(trace.maps().get(RunSchema.mapOf(slot.domain)), map);
      slot.mapsRead.put(values.finderOf(map), numbers);
      return () -> numbers[slot.value()];
    }
    Supplier<Term> value = translator.term(key);
    boolean text = translator.isText(key);
    return () ->
        value.get() instanceof Term.Constant(long fixed)
            ? text ? map.keyOfCode(fixed) : map.keyOfInteger(fixed)
            : VARYING_KEY;
  }

  /** One state is before another if its number is at most the last that the other has heard of. */
  Supplier<Formula> before(Expr.Before before) {
    Supplier<BoundState> earlier = state(before.earlier());
    Supplier<BoundState> later = state(before.later());
    StateColumn numbers = values.property(Expr.Property.SEQ);
    return () -> {
      BoundState first = earlier.get();
      int process = first.process();
      StateColumn heard =
          values.column(
              new LastBefore(process), (of, state) -> clocks.lastBefore(process, of, state));
      return formulas.compare(Relation.AT_MOST, numbers.at(first), heard.at(later.get()));
    };
  }

  Supplier<Formula> sameState(Expr.SameState same) {
    Supplier<BoundState> left = state(same.left());
    Supplier<BoundState> right = state(same.right());
    StateColumn numbers = values.property(Expr.Property.SEQ);
    Relation relation = same.negated() ? Relation.NOT_EQUAL : Relation.EQUAL;
    return () -> {
      BoundState one = left.get();
      BoundState other = right.get();
      boolean equal =
          one.process() == other.process()
              && one.fixed() == other.fixed()
              && one.number() == other.number();
      return equal || one.process() != other.process()
          ? FormulaFactory.truth(equal != same.negated())
          : formulas.compare(relation, numbers.at(one), numbers.at(other));
    };
  }

  Supplier<Formula> sameMessage(Expr.SameMessage same) {
    BindingScope.Slot left = scope.readWhole(same.left());
    BindingScope.Slot right = scope.readWhole(same.right());
    return () -> FormulaFactory.truth((left.value() == right.value()) != same.negated());
  }

  Formula ended() {
    List<Formula> finished = new ArrayList<>();
    for (int process = 0; process < trace.processNames().size(); process++) {
      int last = trace.events().countOf(process);
      if (last > 0) {
        finished.add(
            new Formula.Local(new StepFunction(process, new int[] {0, last}, new long[] {0, 1})));
      }
    }
    return formulas.all(finished);
  }

  /** A state of which anything may be read. */
  Supplier<BoundState> state(StateRef reference) {
    reference.boundName().ifPresent(scope::readWhole);
    return resolve(reference);
  }

  private Supplier<BoundState> resolve(StateRef reference) {
    return switch (reference) {
      case StateRef.Bound(String name) -> scope.read(name)::state;
      case StateRef.Named(String name, _) -> {
        BoundState state = BoundState.current(trace.processNamed(name));
        yield () -> state;
      }
      case StateRef.Previous(StateRef later) -> {
        Supplier<BoundState> state = resolve(later);
        yield () -> state.get().previous();
      }
      case StateRef.Sender(String message) -> afterEvent(message, trace.messages()::sendEvent);
      case StateRef.Receiver(String message, _) ->
          afterEvent(message, trace.messages()::receiveEvent);
    };
  }

  private Supplier<BoundState> afterEvent(String message, IntUnaryOperator eventOfMessage) {
    BindingScope.Slot slot = scope.readWhole(message);
    Events events = trace.events();
    return () -> {
      int event = eventOfMessage.applyAsInt(slot.value());
      return BoundState.fixed(events.processOf(event), events.numberOf(event));
    };
  }
}
