package io.cutcheck.trace;

import java.util.Arrays;

/** The changes to one map while they are read, and the map's contents in the current process. */
final class MapBuilder {
  final String name;

  /** Where the name first stands with {@code null}, with an object, and with a value; or null. */
  SourceLine firstNull;

  SourceLine firstObject;
  SourceLine firstValue;

  /** Null until a key gets a value. */
  ValueType type;

  /** The {@code set} or {@code init} that named the map last, which shows a repeated key. */
  long lastObject;

  private final MemoryAccount memory;
  private final StringTable keys = new StringTable();

  // By key: the object that named it last, the process that has it plus one, and its value there.
  private long[] namedIn = new long[8];
  private int[] presentIn = new int[8];
  private long[] current = new long[8];

  /** The keys that the current process has added since it last emptied the map. */
  private int[] added = new int[8];

  private int addedCount;

  /** States with keys, where a removal has its key's complement. */
  private final LongBlockList changes = new LongBlockList();

  private final LongBlockList values = new LongBlockList();
  private final int[] first;
  private int process;

  MapBuilder(String name, int processCount, MemoryAccount memory) {
    this.name = name;
    this.memory = memory;
    this.first = new int[processCount + 1];
  }

  /** The key's number here. Refuses one that the current patch has named already. */
  int key(JsonString text) {
    int key = keys.find(text);
    if (key == StringTable.ABSENT) {
      memory.spend(MemoryAccount.STRING + (long) MemoryAccount.TEXT_BYTE * text.length);
      key = keys.add(text.bytes, text.from, text.length);
      if (key == namedIn.length) {
        namedIn = Arrays.copyOf(namedIn, 2 * key);
        presentIn = Arrays.copyOf(presentIn, 2 * key);
        current = Arrays.copyOf(current, 2 * key);
      }
    }
    if (namedIn[key] == lastObject) {
      throw BadLogException.repeatedKey(text.toString());
    }
    namedIn[key] = lastObject;
    return key;
  }

  void moveTo(int nextProcess) {
    if (nextProcess != process) {
      Arrays.fill(first, process + 1, nextProcess + 1, changes.size());
      process = nextProcess;
      addedCount = 0;
    }
  }

  void put(int state, int key, long value) {
    if (presentIn[key] != process + 1) {
      presentIn[key] = process + 1;
      if (addedCount == added.length) {
        added = Arrays.copyOf(added, 2 * addedCount);
      }
      added[addedCount++] = key;
    } else if (current[key] == value) {
      return;
    }
    current[key] = value;
    record(state, key, value);
  }

  void remove(int state, int key) {
    if (presentIn[key] == process + 1) {
      presentIn[key] = 0;
      record(state, ~key, 0);
    }
  }

  void clear(int state) {
    for (int i = 0; i < addedCount; i++) {
      remove(state, added[i]);
    }
    addedCount = 0;
  }

  private void record(int state, int key, long value) {
    memory.spend(MemoryAccount.MAP_CHANGE);
    changes.add(state, key);
    values.add(value);
  }

  /** Adds the keys' texts to the strings. Only for a map that has had a value. */
  MapVariable toVariable(StringTable table, Strings strings) {
    moveTo(first.length - 1);
    int[] states = new int[changes.size()];
    long[] read = new long[states.length];
    changes.drainPairs(states, read);
    int[] numbers = new int[keys.size()]; // plus one; a key that was only ever removed gets none
    long[] codes = new long[keys.size()];
    int count = 0;
    int[] changedKeys = new int[states.length];
    for (int change = 0; change < states.length; change++) {
      int removal = (int) read[change] >> 31;
      int key = (int) read[change] ^ removal;
      if (numbers[key] == 0) {
        codes[count++] = table.intern(keys, key);
        numbers[key] = count;
      }
      changedKeys[change] = numbers[key] - 1 ^ removal;
    }
    var mapKeys = new MapKeys(Arrays.copyOf(codes, count), table);
    return new MapVariable(
        name, type, mapKeys, strings, first, states, changedKeys, PackedLongs.of(values.drain()));
  }
}
