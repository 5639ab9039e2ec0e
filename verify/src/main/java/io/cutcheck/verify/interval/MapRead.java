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

  /** Finds the slots, unless the result is settled without them. */
  private boolean findSlots() {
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
    int base = index().place(state.process, 0);
    int start = index.firstSlot(lastKey);
    int end = index.firstSlot(lastKey + 1);
    firstSlot = index.firstBeyond(start, end, base + state.from);
    endSlot = index.firstBeyond(firstSlot, end, base + state.to);
    boolean wasSet = firstSlot > start && index.places[firstSlot - 1] >= base;
    initial = wasSet ? outcome(firstSlot - 1) : whenAbsent;
    return true;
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
    return index.places[slot] - index.place(state.process, 0);
  }

  @Override
  protected void compute() {
    if (findSlots()) {
      bound();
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
    if (!findSlots()) {
      return;
    }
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
