package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.ground.Bindings.State;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.PastCursor;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.StepFunctions;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** The terms for what a query can read of a state: variables, maps, properties and order. */
final class StateReader {
  /** An entry with no more pieces is quicker to make again than to keep. */
  private static final int SHORT_ENTRY = 16;

  private final HappenedBefore order;
  private final Run run;
  private final GroundingCache columns;
  private final TermBuilder terms;
  private final Meter meter;
  private final StepFunctions pieces = new StepFunctions();
  private final Map<Object, GroundTerm[]> columnsRead = new HashMap<>();
  private final Map<String, Optional<ChangesByKey>> maps = new HashMap<>();
  private final Long2ObjectMap<GroundTerm> clocks = new Long2ObjectOpenHashMap<>();
  private final Map<EntryPlace, GroundTerm> longEntries = new HashMap<>();

  private record EntryPlace(ChangesByKey map, int process, int key, boolean presence) {}

  StateReader(HappenedBefore order, GroundingCache columns, TermBuilder terms, Meter meter) {
    this.order = order;
    this.run = order.run();
    this.columns = columns;
    this.terms = terms;
    this.meter = meter;
  }

  State state(StateRef reference, Bindings bindings) {
    return switch (reference) {
      case StateRef.Bound it -> (State) bindings.get(it.name());
      case StateRef.Named it -> State.current(run.named(it.process()));
      case StateRef.Previous it -> state(it.state(), bindings).previous();
      case StateRef.Sender it -> State.after(run.send(bindings.message(it.message())), run);
      case StateRef.Receiver it -> State.after(run.receive(bindings.message(it.message())), run);
    };
  }

  /** Nothing, if the run has no such map. */
  Optional<ChangesByKey> map(String name) {
    return maps.computeIfAbsent(name, _ -> columns.map(name, meter));
  }

  /** A variable, or the size of a map that the run has. */
  GroundTerm column(Expr read, State state) {
    return read instanceof Expr.VariableOf it
        ? read(it.variable(), () -> columns.shared().variable(it.variable(), meter), state)
        : size(((Expr.MapSize) read).map().map(), state);
  }

  private GroundTerm size(String map, State state) {
    return read(List.of(map), () -> columns.shared().size(map, meter), state);
  }

  GroundTerm property(Expr.Property property, State state) {
    return read(property, () -> columns.shared().property(property, meter), state);
  }

  /** The locals share the table's arrays. */
  private GroundTerm read(Object name, Supplier<StepTable> source, State state) {
    GroundTerm[] locals = columnsRead.get(name);
    if (locals == null) {
      StepTable table = source.get();
      locals = new GroundTerm[run.processes()];
      Arrays.setAll(
          locals,
          p ->
              Local.of(
                  p, table.states, table.values, table.firstStep[p], table.firstStep[p + 1] - 1));
      columnsRead.put(name, locals);
    }
    return at(state, locals[state.process()]);
  }

  /** Whether the cut has at least so many events of the process. */
  GroundTerm hasReached(int process, int number) {
    pieces.change(number, 1);
    return pieces.build(process);
  }

  GroundTerm isSame(State a, State b) {
    if (a.equals(b)) {
      return Constant.ONE;
    }
    return a.process() != b.process() ? Constant.ZERO : terms.equal(number(a), number(b));
  }

  GroundTerm isBefore(State a, State b) {
    if (a.process() == b.process()) {
      return terms.not(terms.atLeast(number(a), number(b)));
    }
    GroundTerm clock =
        clocks.computeIfAbsent(
            (long) b.process() << 32 | a.process(), _ -> clock(b.process(), a.process()));
    return terms.and(terms.atLeast(number(b), 1), terms.atLeast(at(b, clock), number(a)));
  }

  private GroundTerm clock(int process, int other) {
    PastCursor past = new PastCursor(order, process, meter);
    terms.made(run.length(process));
    for (int state = 1; state <= run.length(process); state++) {
      past.advanceTo(state);
      pieces.change(state, past.count(other));
    }
    return pieces.build(process);
  }

  private GroundTerm number(State state) {
    return property(Expr.Property.SEQ, state);
  }

  /** The value at one key, or whether the key is present. */
  GroundTerm entry(ChangesByKey map, State state, int key, boolean presence) {
    var place = new EntryPlace(map, state.process(), key, presence);
    GroundTerm entry = longEntries.get(place);
    meter.charge(10);
    if (entry == null) {
      entry = map.entry(state.process(), key, presence, pieces);
      if (entry instanceof Local local && local.pieces() > SHORT_ENTRY) {
        terms.made(local.pieces());
        longEntries.put(place, entry);
      }
    }
    return at(state, entry);
  }

  /** The same for a key that may depend on the cut: an integer, or else the code of a string. */
  GroundTerm entry(
      ChangesByKey map, State state, GroundTerm key, boolean isInteger, boolean presence) {
    MapVariable changes = map.changes();
    LongFunction<GroundTerm> entryAt =
        value ->
            entry(
                map,
                state,
                isInteger ? changes.keyOfInteger(value) : changes.keyOfCode(value),
                presence);
    if (key instanceof Constant) {
      return entryAt.apply(key.min());
    }
    if (key instanceof Local local && (state.isFixed() || local.process() == state.process())) {
      return pieceByPiece(local, entryAt);
    }
    List<Part> parts = new ArrayList<>();
    for (int held : map.keys(state.process())) {
      long code = changes.keyCode(held);
      String text = isInteger ? run.text(code) : "";
      if (!isInteger || isLong(text)) {
        long value = isInteger ? Long.parseLong(text) : code;
        GroundTerm matches = terms.equal(key, new Constant(value));
        parts.add(new Part(1, terms.choice(matches, entryAt.apply(value), Constant.ZERO)));
      }
    }
    return terms.sum(0, parts);
  }

  private static boolean isLong(String text) {
    try {
      return Long.toString(Long.parseLong(text)).equals(text);
    } catch (NumberFormatException _) {
      return false;
    }
  }

  private GroundTerm pieceByPiece(Local key, LongFunction<GroundTerm> entryAt) {
    StepFunctions result = new StepFunctions();
    for (int piece = key.first(); piece <= key.last(); piece++) {
      int start = piece == key.first() ? 0 : key.states()[piece];
      GroundTerm entry = entryAt.apply(key.values()[piece]);
      result.add(start, entry instanceof Local local ? local.valueAt(start) : entry.min());
      if (entry instanceof Local local) {
        for (int next = local.pieceAt(start); local.end(next) < key.end(piece); next++) {
          result.add(local.end(next), local.values()[next + 1]);
        }
      }
    }
    return result.build(key.process());
  }

  /** Reads a function of the process's state at the cut in the given state instead. */
  GroundTerm at(State state, GroundTerm function) {
    if (!(function instanceof Local local) || !state.isFixed() && state.number() == 0) {
      return function;
    }
    if (state.isFixed()) {
      return new Constant(local.valueAt(state.number()));
    }
    terms.made(local.pieces());
    pieces.add(0, local.values()[local.first()]);
    int lastStart = run.length(local.process()) - state.number();
    for (int piece = local.first(); local.end(piece) <= lastStart; piece++) {
      pieces.add(local.end(piece) + state.number(), local.values()[piece + 1]);
    }
    return pieces.build(local.process());
  }
}
