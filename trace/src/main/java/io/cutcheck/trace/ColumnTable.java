package io.cutcheck.trace;

import java.util.ArrayList;
import java.util.List;

/** All variables of a run, or all its fields, by name. */
final class ColumnTable {

  private final int processCount;
  private final MemoryAccount memory;
  private final StringTable names = new StringTable();
  private final List<ColumnBuilder> columns = new ArrayList<>();

  /** The process count is 0 for fields, which are not indexed by process. */
  ColumnTable(int processCount, MemoryAccount memory) {

    this.processCount = processCount;
    this.memory = memory;
  }

  /** Null for a new name. */
  ColumnBuilder find(JsonString name) {
    int number = names.find(name);
    return number == StringTable.ABSENT ? null : columns.get(number);
  }

  ColumnBuilder add(JsonString name, ValueType type, SourceLine line) {
    memory.spend(
        MemoryAccount.NAME + 4L * processCount + (long) MemoryAccount.TEXT_BYTE * name.length);
    names.add(name.bytes, name.from, name.length);
    columns.add(new ColumnBuilder(columns.size(), name.toString(), type, processCount, line));
    return columns.getLast();
  }

  List<ColumnBuilder> all() {
    return columns;
  }
}
