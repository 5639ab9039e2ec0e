package io.cutcheck.trace;

import java.util.Arrays;
import java.util.BitSet;

/** The changes to one map in a {@link PartialTrace}, and its contents in the current process. */
final class MapBuilder {
  // What is known of a key lies side by side, so that it costs one cache miss.
  private static final int LAST_PATCH = 0;
  private static final int VALUE = 1;
  private static final int HOLDER = 2; // the process that has the key plus one, or 0
  private static final int RANK = 3; // among the keys that have had a value, plus one; or 0
  private static final int KEY_WORDS = 4;

  final int number;
  final String name;

  /** Where the name first stands with {@code null}, with an object, and with a value; or null. */
  SourceLine firstNull;

  SourceLine firstObject;
  SourceLine firstValue;

  /** Null until a key gets a value. */
  ValueType type;

  /** These show a repeated name, as in {@link ColumnBuilder}. */
  long lastObject;

  int lastOwner = -1;

  /** Every key that was named, if only to remove it. */
  final StringTable keys = new StringTable();

  /** For each change its state, with twice its key's rank, plus one for a removal. */
  final EntryBuffer changes;

  /** For each change that is no removal, the new value. */
  final EntryBuffer values;

  final int[] countByProcess;

  /** The processes whose logs name the map, if only as an empty one. */
  final BitSet owners = new BitSet();

  private final MemoryAccount memory;
  private long[] byKey = new long[KEY_WORDS * 8];
  private int[] keyByRank = new int[8];
  private int rankCount;

  /** A cache of keys plus one. Log indexes and counters find theirs here without a hash. */
  private int[] keyByInteger = {};

  /** The keys that the current process has added since it last emptied the map. */
  private int[] added = new int[8];

  private int addedCount;
  private long patch;
  private int process;
  private int state;

  MapBuilder(
      int number, String name, int processCount, MemoryAccount memory, SlabAllocator allocator) {
    this.number = number;
    this.name = name;
    this.memory = memory;
    this.changes = new EntryBuffer(allocator);
    this.values = new EntryBuffer(allocator);
    this.countByProcess = new int[processCount];
  }

  /** The calls that follow make this state of this process. */
  void startPatch(int newProcess, int newState) {
    addedCount = newProcess == process ? addedCount : 0;
    process = newProcess;
    owners.set(newProcess);
    state = newState;
    patch++;
  }

  /** The key's number in {@link #keys}, or -1 if this patch has named it already. */
  int key(JsonString text) {
    int integer = smallInteger(text);
    int key = integer < keyByInteger.length ? keyByInteger[integer] - 1 : -1;
    if (key < 0) {
      key = lookUp(text, integer);
    }
    if (byKey[KEY_WORDS * key + LAST_PATCH] == patch) {
      return -1;
    }
    byKey[KEY_WORDS * key + LAST_PATCH] = patch;
    return key;
  }

  /** The number that up to seven plain digits spell; for any other text, the greatest int. */
  private static int smallInteger(JsonString text) {
    long word = ByteWords.word(text.bytes, text.from);
    boolean plain =
        text.length > 0
            && text.length < 8
            && ByteWords.leadingDigits(word) >= text.length
            && (byte) word != '0';
    return plain ? (int) ByteWords.decimal(word, text.length) : Integer.MAX_VALUE;
  }

  private int lookUp(JsonString text, int integer) {
    int found = keys.find(text);
    int key = found == StringTable.ABSENT ? addKey(text) : found;
    if (integer < keyByInteger.length) {
      keyByInteger[integer] = key + 1;
    }
    return key;
  }

  private int addKey(JsonString text) {
    memory.spend(MemoryAccount.MAP_KEY + (long) MemoryAccount.TEXT_BYTE * text.length);
    int key = keys.add(text.bytes, text.from, text.length);
    if (KEY_WORDS * key == byKey.length) {
      byKey = Arrays.copyOf(byKey, 2 * byKey.length);
      keyByRank = Arrays.copyOf(keyByRank, 2 * key);
      keyByInteger = Arrays.copyOf(keyByInteger, 8 * key);
    }
    return key;
  }

  void put(int key, long value) {
    int at = KEY_WORDS * key;
    if (byKey[at + HOLDER] != process + 1) {
      insert(key);
    } else if (byKey[at + VALUE] == value) {
      return;
    }
    byKey[at + VALUE] = value;
    record(at, 0);
    values.add(0, value);
  }

  private void insert(int key) {
    int at = KEY_WORDS * key;
    byKey[at + HOLDER] = process + 1;
    if (byKey[at + RANK] == 0) {
      keyByRank[rankCount++] = key;
      byKey[at + RANK] = rankCount;
    }
    if (addedCount == added.length) {
      added = Arrays.copyOf(added, 2 * addedCount);
    }
    added[addedCount++] = key;
  }

  void remove(int key) {
    int at = KEY_WORDS * key;
    if (byKey[at + HOLDER] == process + 1) {
      byKey[at + HOLDER] = 0;
      record(at, 1);
    }
  }

  void clear() {
    for (int i = 0; i < addedCount; i++) {
      remove(added[i]);
    }
    addedCount = 0;
  }

  private void record(int at, int removal) {
    memory.spend(MemoryAccount.MAP_CHANGE);
    countByProcess[process]++;
    changes.add(state, 2 * (byKey[at + RANK] - 1) + removal);
  }

  /** Frees what only parsing needs, which is most of what a key costs, for the merge. */
  void endParsing() {
    byKey = null;
    keyByInteger = null;
    added = null;
    keys.dropIndex();
  }

  /** The keys that have had a value, in the order in which they got their first. */
  int[] keysByRank() {
    return Arrays.copyOf(keyByRank, rankCount);
  }
}
