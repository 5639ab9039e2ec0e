package io.cutcheck.verify.interval;

import io.cutcheck.verify.run.MapChanges;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Reads one entry of a map: its value, a test of its value, or whether it is present. Over a range
 * of states it looks at just the changes to that key.
 */
public final class MapRead extends IntervalNode {
  private static final int LONGEST_SCAN = 16;
  private static final long NO_RANGE = -1;

  public final StateLocator state;
  public final IntervalNode key;
  public final MapChanges map;

  private final boolean textKey;
  private final ValueTest test;
  private final long whenAbsent;

  /** The name that the key is, if it is just a key of this same map. */
  private final QuantifiedName ownKey;

  private MapIndex index;
  private MinMaxTree outcomes;
  private long lastKeyValue;
  private int lastKey;
  private boolean takenAsAbsent;

  /** The key and process last read, their slots, and the place of the process's state 0. */
  private int slotsKey = MapChanges.NO_KEY;

  private int slotsProcess;
  private int ownStart;
  private int ownEnd;
  private int base;

  /** The range of states last read, if the outcome is the initial one all through it. */
  private long steadyRange = NO_RANGE;

  /** The slots that change the entry within the located range, and its outcome before them. */
  private int firstSlot;

  private int endSlot;
  private long initial;

  private MapRead(
      StateLocator state,
      MapChanges map,
      IntervalNode key,
      boolean textKey,
      ValueTest test,
      long whenAbsent) {
    super(List.of(key), Set.of(state.name), false);
    this.state = state;
    this.map = map;
    this.key = key;
    this.textKey = textKey;
    this.test = test;
    this.whenAbsent = whenAbsent;
    this.ownKey = key instanceof KeyRead && key.owner().map == map ? key.owner() : null;
    this.lastKey = textKey ? map.keyOfCode(0) : map.keyOfInteger(0);
  }

  /** {@code textKey} says that the key's value is a string's code, and not an integer. */
  public static MapRead value(
      StateLocator state, MapChanges map, IntervalNode key, boolean textKey) {
    return new MapRead(state, map, key, textKey, null, 0);
  }

  public MapRead presence() {
    return new MapRead(state, map, key, textKey, ValueTest.ALWAYS, 0);
  }

  /** A test of this node's value, or null if it is itself a test. */
  MapRead tested(ValueTest other) {
    return test != null ? null : new MapRead(state, map, key, textKey, other, other.outcome(0));
  }

  /** The opposite of this node, which is a condition. */
  MapRead negated() {
    return test == null
        ? tested(ValueTest.among(0))
        : new MapRead(state, map, key, textKey, test.negated(), 1 - whenAbsent);
  }

  /** As a condition: whether it is false in every state that lacks the key. */
  public boolean needsKey() {
    return whenAbsent == 0;
  }

  public MapIndex index() {
    if (index == null) {
      index = state.context.columns.index(map);
    }
    return index;
  }

  /** Evaluates the key. False if it may have several values. */
  public boolean evaluateKey() {
    if (ownKey != null && ownKey.slice == null) {
      lastKey = ownKey.member;
      return true;
    }
    key.evaluate();
    if (key.min == key.max && (key.min != lastKeyValue || ownKey != null)) {
      lastKeyValue = key.min;
      lastKey = textKey ? map.keyOfCode(key.min) : map.keyOfInteger(key.min);
    }
    return key.min == key.max;
  }

  /** The number of the key that was just evaluated, or {@link MapChanges#NO_KEY}. */
  public int keyNumber() {
    return lastKey;
  }

  /** Whether it is the entry's own value, and no test of it. */
  public boolean isValue() {
    return test == null;
  }

  public boolean isNeverNegative() {
    return Arrays.stream(index().values).allMatch(value -> value >= 0);
  }

  /** How many changes that key has, on all processes. */
  public int changesOfKey() {
    return lastKey == MapChanges.NO_KEY
        ? 0
        : index().firstSlot(lastKey + 1) - index.firstSlot(lastKey);
  }

  /** How many processes ever have that key. */
  public int holders() {
    return lastKey == MapChanges.NO_KEY ? 0 : index().holders(lastKey);
  }

  /** Whether a condition that has this node in it is surely false where the entry is absent. */
  public boolean isNeededBy(IntervalNode condition) {
    takenAsAbsent = true;
    condition.evaluate();
    takenAsAbsent = false;
    return condition.max == 0;
  }

  /** Evaluates the key and locates the state. False if the result has been set without them. */
  private boolean locate() {
    if (takenAsAbsent) {
      setExactly(whenAbsent);
      return false;
    }
    if (state.name.slice != null || !evaluateKey()) {
      long keyHint = state.name.slice != null ? SplitHint.NONE : key.hint;
      if (test != null) {
        set(0, 1, keyHint);
      } else {
        outcomes().bound(0, index.places.length, this);
        set(Math.min(min, 0), Math.max(max, 0), keyHint);
      }
      return false;
    }
    if (lastKey == MapChanges.NO_KEY) {
      setExactly(whenAbsent);
      return false;
    }
    state.locate();
    return true;
  }

  private void findSlots() {
    steadyRange = NO_RANGE;
    if (lastKey != slotsKey || state.process != slotsProcess) {
      findSlotsOfProcess();
    }
    firstSlot = index.firstBeyond(ownStart, ownEnd, base + state.from);
    endSlot = index.firstBeyond(firstSlot, ownEnd, base + state.to);
    initial = firstSlot > ownStart ? outcome(firstSlot - 1) : whenAbsent;
  }

  /** Holders are mostly taken in order, so the search goes on from the last one where it can. */
  private void findSlotsOfProcess() {
    int start =
        lastKey == slotsKey && state.process > slotsProcess ? ownEnd : index().firstSlot(lastKey);
    int end = index.firstSlot(lastKey + 1);
    slotsKey = lastKey;
    slotsProcess = state.process;
    base = index.place(slotsProcess, 0);
    ownStart = index.firstBeyond(start, end, base - 1);
    ownEnd = index.firstBeyond(ownStart, end, index.place(slotsProcess + 1, 0) - 1);
  }

  private long outcome(int slot) {
    if (index.removals[slot]) {
      return whenAbsent;
    }
    return test == null ? index.values[slot] : test.outcome(index.values[slot]);
  }

  private MinMaxTree outcomes() {
    if (outcomes == null) {
      long[] all = new long[index().places.length];
      state.context.charge(all.length);
      Arrays.setAll(all, this::outcome);
      outcomes = new MinMaxTree(all, all, all.length);
    }
    return outcomes;
  }

  private int stateOf(int slot) {
    return index.places[slot] - base;
  }

  @Override
  protected void compute() {
    if (!locate()) {
      return;
    }
    // An inner loop asks again and again for the same entry of an outer name.
    long range = (long) state.from << Integer.SIZE | state.to;
    if (range == steadyRange && lastKey == slotsKey && state.process == slotsProcess) {
      setExactly(initial);
    } else {
      findSlots();
      bound();
      steadyRange = min == max ? range : NO_RANGE;
    }
  }

  private void bound() {
    long least = initial;
    long greatest = initial;
    if (endSlot - firstSlot > LONGEST_SCAN) {
      outcomes().bound(firstSlot, endSlot, this);
      least = Math.min(least, min);
      greatest = Math.max(greatest, max);
    } else {
      for (int slot = firstSlot; slot < endSlot; slot++) {
        long outcome = outcome(slot);
        least = Math.min(least, outcome);
        greatest = Math.max(greatest, outcome);
      }
    }
    if (least == greatest) {
      setExactly(least);
    } else {
      set(least, greatest, state.hint(stateOf((firstSlot + endSlot) >>> 1), endSlot - firstSlot));
    }
  }

  @Override
  public void assume() {
    if (!locate()) {
      return;
    }
    findSlots();
    int from = state.from;
    int to = state.to;
    for (int tries = 0; initial == 0 && firstSlot < endSlot && tries < LONGEST_SCAN; tries++) {
      from = stateOf(firstSlot);
      initial = outcome(firstSlot++);
    }
    for (int tries = 0;
        firstSlot < endSlot && outcome(endSlot - 1) == 0 && tries < LONGEST_SCAN;
        tries++) {
      to = stateOf(--endSlot) - 1;
    }
    bound();
    if (max != 0) {
      state.narrow(from, to);
    }
  }

  @Override
  public boolean narrows() {
    return true;
  }
}
