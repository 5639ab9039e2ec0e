package io.cutcheck.trace;

/** The values of one variable or field in a {@link PartialTrace}. */
final class ColumnBuilder {
  final int number;
  final String name;
  final ValueType type;
  final boolean isField;

  /** Where the name was given its type. */
  final SourceLine firstValue;

  /** A variable's states, or a field's messages, with their values. */
  final EntryBuffer entries;

  /** For a variable, the number of entries of each process of the partial trace. */
  final int[] countByProcess;

  /** For {@link LineParser}, the object that named the column last, which shows a repeated key. */
  long lastObject;

  /** For {@link FastLineParser}, the event or message that did. */
  int lastOwner = -1;

  /** The process count is 0 for a field, which is not indexed by process. */
  ColumnBuilder(
      int number,
      String name,
      ValueType type,
      int processCount,
      SourceLine firstValue,
      SlabAllocator allocator) {
    this.number = number;
    this.name = name;
    this.type = type;
    this.isField = processCount == 0;
    this.firstValue = firstValue;
    this.entries = new EntryBuffer(allocator);
    this.countByProcess = new int[processCount];
  }

  /** Adds an assignment, unless it repeats the process's last. Tells whether it did. */
  boolean assign(int process, int state, long value) {
    if (value == entries.lastValue() && countByProcess[process] > 0) {
      return false;
    }
    countByProcess[process]++;
    entries.add(state, value);
    return true;
  }
}
