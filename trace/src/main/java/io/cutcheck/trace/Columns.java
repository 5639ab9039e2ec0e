package io.cutcheck.trace;

import java.util.ArrayList;
import java.util.List;

/** All variables of a run, or all its fields, by name. */
final class Columns {

  private final int processCount;
  private final MemoryAccount memory;
  private final TextTable names = new TextTable();
  private final List<Column> columns = new ArrayList<>();

  /** The process count is 0 for fields, which are not indexed by process. */
  Columns(int processCount, MemoryAccount memory) {

    this.processCount = processCount;
    this.memory = memory;
  }

  /** Null for a new name. */
  Column find(JsonText name) {
    int number = names.find(name);
    return number == TextTable.ABSENT ? null : columns.get(number);
  }

  Column add(JsonText name, ValueType type, SourceLine line) {
    memory.spend(
        MemoryAccount.NAME + 4L * processCount + (long) MemoryAccount.TEXT_BYTE * name.length);
    names.add(name.bytes, name.from, name.length);
    columns.add(new Column(columns.size(), name.toString(), type, processCount, line));
    return columns.getLast();
  }

  List<Column> all() {
    return columns;
  }
}
