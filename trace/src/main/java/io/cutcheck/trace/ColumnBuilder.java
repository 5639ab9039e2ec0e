package io.cutcheck.trace;

import java.util.Arrays;

/** The values of one variable or field while they are read. */
final class ColumnBuilder {
  private static final int WIDE = Integer.MIN_VALUE;

  final int number;
  final String name;
  final ValueType type;
  final boolean isField;

  /** Where the name was given its type. */
  final SourceLine firstValue;

  /** The object that named it last, which shows a repeated key. */
  long lastObject;

  /** Keys with their values. Nearly all values fit an int; the rest are marked, and kept apart. */
  private final LongBlockList entries = new LongBlockList();

  private final LongBlockList wideValues = new LongBlockList();
  private final int[] first;
  private int lastProcess;
  private long lastValue;

  /** The process count is 0 for a field, which is not indexed by process. */
  ColumnBuilder(int number, String name, ValueType type, int processCount, SourceLine firstValue) {
    this.number = number;
    this.name = name;
    this.type = type;
    this.isField = processCount == 0;
    this.firstValue = firstValue;
    this.first = new int[processCount + 1];
  }

  /** Whether the process's last assignment gave the variable this value. */
  boolean has(int process, long value) {
    return value == lastValue && process == lastProcess && entries.size() > first[process];
  }

  /** The key is a variable's state, or a field's message. A field's process is always 0. */
  void add(int process, int key, long value) {
    if (process != lastProcess) {
      startProcess(process);
    }
    lastValue = value;
    int narrow = value == (int) value ? (int) value : WIDE;
    entries.add(key, narrow);
    if (narrow == WIDE) {
      wideValues.add(value);
    }
  }

  private void startProcess(int process) {
    Arrays.fill(first, lastProcess + 1, process + 1, entries.size());
    lastProcess = process;
  }

  Variable toVariable() {
    startProcess(first.length - 1);
    int[] states = new int[entries.size()];
    return new Variable(name, type, first, states, drain(states));
  }

  Field toField() {
    int[] messages = new int[entries.size()];
    return new Field(name, type, messages, drain(messages));
  }

  /** Fills in the keys, and returns the values. */
  private PackedLongs drain(int[] keys) {
    long[] values = new long[keys.length];
    entries.drainPairs(keys, values);
    long[] wide = wideValues.drain();
    for (int i = 0, next = 0; next < wide.length; i++) {
      if (values[i] == WIDE) {
        values[i] = wide[next++];
      }
    }
    return PackedLongs.of(values);
  }
}
