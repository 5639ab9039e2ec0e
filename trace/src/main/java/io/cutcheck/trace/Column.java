package io.cutcheck.trace;

import java.util.Arrays;

/** The values of one variable or field while they are read. */
final class Column {
  final String name;
  final ValueType type;

  /** Where the name was first given its type. */
  final String origin;

  /** The object that named it last, which shows a repeated key. */
  long lastObject;

  private final IntBlocks keys = new IntBlocks();
  private final LongBlocks values = new LongBlocks();
  private final int[] first;
  private int lastProcess;

  Column(String name, ValueType type, String origin, int processCount) {
    this.name = name;
    this.type = type;
    this.origin = origin;
    this.first = new int[processCount + 1];
  }

  void addAssignment(int process, int state, long value) {
    if (process != lastProcess) {
      startProcess(process);
    }
    add(state, value);
  }

  void add(int key, long value) {
    keys.add(key);
    values.add(value);
  }

  private void startProcess(int process) {
    Arrays.fill(first, lastProcess + 1, process + 1, keys.size());
    lastProcess = process;
  }

  Variable toVariable() {
    startProcess(first.length - 1);
    return new Variable(name, type, first, keys.drain(), values.drain());
  }

  Field toField() {
    return new Field(name, type, keys.drain(), values.drain());
  }
}
