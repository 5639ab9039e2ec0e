package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.join.column.EntryIndex;
import io.cutcheck.detect.order.CutBox;
import io.cutcheck.query.Relation;
import io.cutcheck.trace.MapVariable;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The entries of one map as terms: their values, or else 1 where a key is present. At a fixed key
 * that is a step function with a step for each change to the key. A key that itself changes with
 * the same process gives one step function too; any other is split into its values.
 */
final class MapReads {
  private static final int WORK_PER_LOOKUP = 10;

  private static final int LEAST_CHANGES_KEPT = 16;

  private final MapVariable map;
  private final boolean presence;
  private final CutBox box;
  private final EntryFinder finder;
  private final EntryIndex index;
  private final int[] origins;
  private final FormulaFactory formulas;
  private final StepFunction.Builder builder = new StepFunction.Builder();

  /** Busy entries, such as watermarks, by lag and first slot. Each may be read for many members. */
  private final Long2ObjectMap<Term> kept = new Long2ObjectOpenHashMap<>(0);

  // A body often reads one entry twice, as in "x[k] for k in x if x[k] > 0".
  private int lastKey;
  private BoundState lastState;
  private Term lastRead;

  MapReads(EntryFinder finder, boolean presence, CutBox box, FormulaFactory formulas) {
    this.box = box;
    this.finder = finder;
    this.map = finder.map;
    this.presence = presence;
    this.index = finder.index;
    this.origins = finder.origins;
    this.formulas = formulas;
  }

  /** {@code text}: the key's values are codes of strings, and not integers. */
  Term at(BoundState state, Term key, boolean text) {
    if (key instanceof Term.Constant(long value)) {
      return atKey(state, keyOf(value, text));
    }
    if (key instanceof StepFunction steps
        && (state.fixed() || steps.process() == state.process())) {
      return following(state, steps, text);
    }
    LongStream values =
        key instanceof StepFunction steps
            ? IntStream.range(0, steps.size()).mapToLong(steps::value)
            : IntStream.range(map.first(state.process()), map.first(state.process() + 1))
                .map(map::key)
                .mapToLong(text ? map::keyCode : map::keyInteger);
    long[] all = values.toArray();
    formulas.meter().charge((long) WORK_PER_LOOKUP * all.length);
    long[] used =
        new LongOpenHashSet(all)
            .longStream()
            .filter(value -> !atKey(state, keyOf(value, text)).equals(TermFactory.ZERO))
            .sorted()
            .toArray();
    return used.length == 0 ? TermFactory.ZERO : split(state, key, text, used, 0, used.length);
  }

  /** The next state after this fixed one in which the entry may differ, or the greatest int. */
  int nextChange(BoundState state, Term key, boolean text) {
    if (!(key instanceof Term.Constant(long value))) {
      return state.number() + 1;
    }
    int number = keyOf(value, text);
    int slot = number < 0 ? 0 : finder.firstSlot(number, state.process(), state.number() + 1);
    return number >= 0 && slot < finder.firstSlot(number, state.process() + 1, 0)
        ? stateOf(slot, state)
        : Integer.MAX_VALUE;
  }

  /** The key is its number in the map, or negative if the map never has it. */
  Term atKey(BoundState state, int key) {
    formulas.meter().charge(WORK_PER_LOOKUP);
    if (key < 0 || state.fixed()) {
      return new Term.Constant(valueAt(key, state.process(), state.number()));
    }
    if (key != lastKey || state != lastState) {
      lastKey = key;
      lastState = state;
      lastRead = atCut(state, key);
    }
    return lastRead;
  }

  private Term atCut(BoundState state, int key) {
    int from = finder.firstSlot(key, state.process(), 0);
    int to = finder.endSlot(key, state.process(), from);
    if (from == to) {
      return TermFactory.ZERO;
    }
    if (to - from < LEAST_CHANGES_KEPT) {
      return ofChanges(state, from, to);
    }
    return kept.computeIfAbsent(
        (long) state.number() << Integer.SIZE | from, (long _) -> ofChanges(state, from, to));
  }

  private Term ofChanges(BoundState state, int fromSlot, int toSlot) {
    int low = box.low()[state.process()];
    int next = low == 0 ? fromSlot : firstAfter(state.at(low), state, fromSlot, toSlot);
    builder.start(state.process(), toSlot - next);
    if (next > fromSlot) {
      builder.set(0, after(next - 1));
    }
    addChanges(state, next, toSlot, Integer.MAX_VALUE);
    return built();
  }

  /** The first of these slots whose change is in a later state. */
  private int firstAfter(int number, BoundState holder, int fromSlot, int toSlot) {
    int low = fromSlot;
    for (int high = toSlot; low < high; ) {
      int middle = (low + high) >>> 1;
      if (stateOf(middle, holder) <= number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private Term following(BoundState state, StepFunction key, boolean text) {
    int process = state.process();
    formulas.meter().charge((long) WORK_PER_LOOKUP * key.size());
    builder.start(key.process(), key.size() + map.first(process + 1) - map.first(process));
    for (int step = 0; step < key.size(); step++) {
      int number = keyOf(key.value(step), text);
      int first = state.at(Math.max(key.start(step), box.low()[key.process()]));
      builder.set(key.start(step), valueAt(number, process, first));
      if (number >= 0 && !state.fixed()) {
        addChanges(
            state,
            finder.firstSlot(number, process, first + 1),
            finder.firstSlot(number, process + 1, 0),
            key.end(step));
      }
    }
    return built();
  }

  /** A balanced tree of choices, so that its depth is the logarithm of the number of keys. */
  private Term split(BoundState state, Term key, boolean text, long[] values, int from, int to) {
    TermFactory terms = formulas.terms();
    if (to - from == 1) {
      Term entry = atKey(state, keyOf(values[from], text));
      return terms.choice(
          formulas.compare(Relation.EQUAL, key, values[from]), entry, TermFactory.ZERO);
    }
    int middle = (from + to) >>> 1;
    return terms.choice(
        formulas.compare(Relation.LESS, key, values[middle]),
        split(state, key, text, values, from, middle),
        split(state, key, text, values, middle, to));
  }

  /** Adds the changes in these slots that show while the process has done fewer than end events. */
  private void addChanges(BoundState state, int fromSlot, int toSlot, int end) {
    int limit = Math.min(end - 1, box.high()[state.process()]);
    for (int slot = fromSlot; slot < toSlot; slot++) {
      int shows = state.reaching(stateOf(slot, state));
      if (shows > limit) {
        return;
      }
      builder.set(shows, after(slot));
    }
  }

  private Term built() {
    StepFunction steps = builder.build();
    formulas.meter().charge(steps.size());
    formulas.terms().account(steps);
    return TermFactory.of(steps);
  }

  private long valueAt(int key, int process, int state) {
    int end = key < 0 ? 0 : finder.firstSlot(key, process, state + 1);
    return key >= 0 && end > index.firstOfKey(key) && index.process(end - 1) == process
        ? after(end - 1)
        : 0;
  }

  private int stateOf(int slot, BoundState holder) {
    return index.steps().start(slot) - origins[holder.process()];
  }

  private long after(int slot) {
    return !presence ? index.steps().value(slot) : index.isRemoval(slot) ? 0 : 1;
  }

  private int keyOf(long value, boolean text) {
    return text ? map.keyOfCode(value) : map.keyOfInteger(value);
  }
}
