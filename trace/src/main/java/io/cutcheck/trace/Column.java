package io.cutcheck.trace;

import java.util.Arrays;

/** The values of one variable or field while they are read. */
final class Column {
  final int number;
  final String name;
  final ValueType type;
  final boolean isField;

  // Where the name was given its type.
  final String firstFile;
  final long firstLine;

  /** The object that named it last, which shows a repeated key. */
  long lastObject;

  private final IntBlocks keys = new IntBlocks();
  private final LongBlocks values = new LongBlocks();
  private final int[] first;
  private int lastProcess;

  /** The process count is 0 for a field, which is not indexed by process. */
  Column(int number, String name, ValueType type, int processCount, String file, long line) {
    this.number = number;
    this.name = name;
    this.type = type;
    this.isField = processCount == 0;
    this.firstFile = file;
    this.firstLine = line;
    this.first = new int[processCount + 1];
  }

  /** The key is a variable's state, or a field's message. A field's process is always 0. */
  void add(int process, int key, long value) {
    if (process != lastProcess) {
      startProcess(process);
    }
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
