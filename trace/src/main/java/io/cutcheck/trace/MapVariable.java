package io.cutcheck.trace;

import io.cutcheck.trace.partial.MapMerger;
import io.cutcheck.trace.primitives.ArrayHasher;
import io.cutcheck.trace.primitives.LongIndex;
import io.cutcheck.trace.primitives.PackedLongs;
import io.cutcheck.trace.primitives.PrefixSums;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Every change to one map. Changes are numbered across the run, process by process; those of
 * process {@code p} are {@code first(p)} up to {@code first(p + 1)}, in log order. Only real
 * changes are kept, at most one for a process, state and key: writing the value that a key has, or
 * removing an absent key, is none. Emptying the map is one removal for each key present.
 *
 * <p>Keys are numbered from 0 in the order in which they first get a value, process by process.
 */
public final class MapVariable {
  /** The answer for a key or a change that does not exist. */
  public static final int ABSENT = -1;

  /** By key, its string code and, if it is one, its integer. */
  public record Keys(
      long[] codes, long[] integers, BitSet notIntegers, boolean areDeclaredStrings) {
    public Keys(long[] codes, long[] integers, BitSet notIntegers) {
      this(codes, integers, notIntegers, false);
    }
  }

  /** The changes sorted by key: those of key {@code k} start at slot {@code firstOfKey[k]}. */
  private record KeyIndex(int[] firstOfKey, int[] changes) {}

  private final String name;
  private final ValueType type;
  private final Keys keys;
  private final Strings strings;
  private final BitSet owners;
  private final int[] first;
  private final int[] states;

  /** By change, its key, or the key's complement for a removal. */
  private final int[] changedKeys;

  private final PackedLongs values;
  private volatile KeyIndex keyIndex;
  private Variable sizes;

  // Made when first needed. An index is immutable, so threads that race only make it twice.
  private LongIndex byCode;
  private LongIndex byInteger;

  /** The variable has the state and the value of each change. */
  public MapVariable(
      Variable changes, int[] changedKeys, Keys keys, Strings strings, BitSet owners) {
    this.name = changes.name();
    this.type = changes.type();
    this.first = changes.first;
    this.states = changes.states;
    this.values = changes.values;
    this.changedKeys = changedKeys;
    this.keys = keys;
    this.strings = strings;
    this.owners = owners;
  }

  public String name() {
    return name;
  }

  /** The type of the map's values. */
  public ValueType type() {
    return type;
  }

  /** Whether it is a derived map whose keys are strings, whatever they spell. */
  public boolean hasDeclaredStringKeys() {
    return keys.areDeclaredStrings;
  }

  /**
   * Whether every key is the plain decimal text of a 64-bit integer, and is not declared a string.
   */
  public boolean hasIntegerKeys() {
    return keys.notIntegers.isEmpty() && !keys.areDeclaredStrings;
  }

  /** How many keys the map ever has, on any process; at least one. */
  public int keyCount() {
    return keys.codes.length;
  }

  /** The code of the key's text in {@link Trace#strings}. */
  public long keyCode(int key) {
    return keys.codes[key];
  }

  /** For {@link MapMerger}, which fills in the codes before anyone reads. */
  public Keys keys() {
    return keys;
  }

  /** The integer that the key spells, or 0 if it spells none. */
  public long keyInteger(int key) {
    return keys.integers[key];
  }

  public String keyText(int key) {
    return strings.get(keys.codes[key]);
  }

  /** The key whose text has this code, or {@link #ABSENT}. */
  public int keyOfCode(long code) {
    LongIndex index = byCode;
    if (index == null) {
      byCode = index = new LongIndex(keys.codes, new BitSet());
    }
    return index.positionOf(code);
  }

  /** The key that is this integer's decimal text, or {@link #ABSENT}. */
  public int keyOfInteger(long integer) {
    LongIndex index = byInteger;
    if (index == null) {
      byInteger = index = new LongIndex(keys.integers, keys.notIntegers);
    }
    return index.positionOf(integer);
  }

  /** Whether the process's log ever names the map, if only as an empty one. */
  public boolean isNamedBy(int process) {
    return owners.get(process);
  }

  /** The process's first change; the process count gives the total. */
  public int first(int process) {
    return first[process];
  }

  public int changeCount() {
    return states.length;
  }

  /** The process that makes the change, by binary search. */
  public int process(int change) {
    int low = 0;
    for (int high = first.length - 1; high - low > 1; ) {
      int middle = low + high >>> 1;
      if (first[middle] <= change) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The number of the event that makes the change, or 0 for {@code init}. */
  public int state(int change) {
    return states[change];
  }

  public int key(int change) {
    int key = changedKeys[change];
    return key ^ key >> 31;
  }

  /** The key's new value; 0 for a removal. */
  public long value(int change) {
    return values.get(change);
  }

  /** No {@link #value} lies outside these two. */
  public long least() {
    return values.least;
  }

  public long greatest() {
    return values.greatest;
  }

  public boolean isRemoval(int change) {
    return changedKeys[change] < 0;
  }

  /** The first slot of the key's changes; the key count gives the total. */
  public int firstOfKey(int key) {
    return keyIndex().firstOfKey[key];
  }

  /** The change in a slot. Slots are ordered by key, then process, then state. */
  public int changeAt(int slot) {
    return keyIndex().changes[slot];
  }

  /**
   * The process's last change to the key up to this state, which may be a removal; {@link #ABSENT}
   * if there is none, or if the key is negative.
   */
  public int changeIn(int process, int state, int key) {
    if (key < 0) {
      return ABSENT;
    }
    KeyIndex index = keyIndex();
    int start = index.firstOfKey[key];
    int low = start;
    for (int high = index.firstOfKey[key + 1]; low < high; ) {
      int middle = low + high >>> 1;
      int change = index.changes[middle];
      if (change < first[process] || change < first[process + 1] && states[change] <= state) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low > start && index.changes[low - 1] >= first[process]
        ? index.changes[low - 1]
        : ABSENT;
  }

  /** Adds the processes that ever change the key. A negative key has none. */
  public void addHolders(int key, BitSet holders) {
    if (key < 0) {
      return;
    }
    KeyIndex index = keyIndex();
    int holder = -1;
    for (int slot = index.firstOfKey[key], end = index.firstOfKey[key + 1]; slot < end; ) {
      // The replicas that hold a key are often neighbours, which spares the search.
      holder = index.changes[slot] < first[holder + 2] ? holder + 1 : process(index.changes[slot]);
      holders.set(holder);
      int next = Arrays.binarySearch(index.changes, slot, end, first[holder + 1]);
      slot = next < 0 ? -next - 1 : next;
    }
  }

  /** Whether the process has the key in this state. A negative key is never present. */
  public boolean contains(int process, int state, int key) {
    int change = changeIn(process, state, key);
    return change >= 0 && !isRemoval(change);
  }

  /** The key's value in this state of the process, or 0 where it is absent. */
  public long valueAt(int process, int state, int key) {
    int change = changeIn(process, state, key);
    return change < 0 ? 0 : value(change);
  }

  /** The number of keys present, as a variable that is assigned wherever that number changes. */
  public synchronized Variable sizes() {
    if (sizes == null) {
      sizes = countKeys();
    }
    return sizes;
  }

  private Variable countKeys() {
    int[] firstAssignment = new int[first.length];
    int[] assignedStates = new int[states.length];
    var counts = new PackedLongs(states.length, 0, keyCount());
    int[] presentIn = new int[keyCount()]; // the process that has the key, plus one
    int assignments = 0;
    for (int process = 0; process + 1 < first.length; process++) {
      int size = 0;
      int assigned = 0;
      for (int change = first[process]; change < first[process + 1]; change++) {
        size += isRemoval(change) ? -1 : presentIn[key(change)] == process + 1 ? 0 : 1;
        presentIn[key(change)] = isRemoval(change) ? 0 : process + 1;
        boolean endsState = change + 1 == first[process + 1] || states[change + 1] > states[change];
        if (endsState && size != assigned) {
          assignedStates[assignments] = states[change];
          counts.set(assignments++, size);
          assigned = size;
        }
      }
      firstAssignment[process + 1] = assignments;
    }
    return new Variable(
        name,
        ValueType.INTEGER,
        firstAssignment,
        Arrays.copyOf(assignedStates, assignments),
        counts);
  }

  private KeyIndex keyIndex() {
    KeyIndex index = keyIndex;
    return index != null ? index : sortByKey();
  }

  /** A counting sort, done once. */
  private synchronized KeyIndex sortByKey() {
    if (keyIndex == null) {
      int[] firstOfKey = new int[keyCount() + 1];
      for (int change = 0; change < states.length; change++) {
        firstOfKey[key(change) + 1]++;
      }
      int[] next = PrefixSums.of(firstOfKey).clone();
      int[] changes = new int[states.length];
      for (int change = 0; change < states.length; change++) {
        changes[next[key(change)]++] = change;
      }
      keyIndex = new KeyIndex(firstOfKey, changes);
    }
    return keyIndex;
  }

  /** With the index by key, whether or not that is built yet. */
  long memoryBytes() {
    return 4L * first.length + 12L * states.length + values.memoryBytes() + 44L * keyCount();
  }

  void addOwnersAndStatesTo(ArrayHasher hash) {
    hash.add(owners.toLongArray());
    hash.add(first);
    hash.add(states);
  }
}
