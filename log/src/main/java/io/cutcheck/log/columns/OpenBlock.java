package io.cutcheck.log.columns;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The events that are in no written block yet. The last of them is still being described. */
final class OpenBlock {
  /** A block's true weight is at most three times its estimate, and may be 8 MiB. */
  private static final long FULL = 1 << 20;

  final BlockTexts texts = new BlockTexts();
  long generation = 1;

  /** Changes with each event. */
  long serial;

  /** The number within the block of the last event, from 1. */
  int last = 1;

  /** In the order of their first entries. Those past the count are kept for later blocks. */
  ColumnBuffer[] columns = new ColumnBuffer[16];

  int columnCount;

  /** Those in which the last event has entries. */
  ColumnBuffer[] touched = new ColumnBuffer[16];

  int touchedCount;

  private final ColumnBuffer[] unnamed = new ColumnBuffer[ColumnBuffer.BLANK_LINES + 1];

  /** At twice a text's number is the field of that name, and next the variable or map. */
  private ColumnBuffer[] named = new ColumnBuffer[64];

  private int entries;

  ColumnBuffer column(int kind) {
    if (unnamed[kind] == null) {
      unnamed[kind] = newColumn(kind, 0, 0);
    }
    return unnamed[kind];
  }

  ColumnBuffer column(int kind, int name, int type) {
    int place = 2 * name + (kind == ColumnBuffer.FIELD ? 0 : 1);
    if (place >= named.length) {
      named = Arrays.copyOf(named, 2 * place);
    }
    if (named[place] == null) {
      named[place] = newColumn(kind, name, type);
    }
    ColumnBuffer column = named[place];
    if (column.type == ColumnBuffer.UNTYPED) {
      column.type = type;
    }
    if (column.kind != kind || column.type != type && type != ColumnBuffer.UNTYPED) {
      throw secondType(name);
    }
    return column;
  }

  private IllegalArgumentException secondType(int name) {
    ByteSink text = new ByteSink();
    texts.copy(name, text);
    return new IllegalArgumentException(
        new String(text.bytes, 0, text.length, StandardCharsets.UTF_8) + " had another type");
  }

  private ColumnBuffer newColumn(int kind, int name, int type) {
    if (columnCount == columns.length) {
      columns = Arrays.copyOf(columns, 2 * columnCount);
      touched = Arrays.copyOf(touched, 2 * columnCount);
    }
    if (columns[columnCount] == null) {
      columns[columnCount] = new ColumnBuffer();
    }
    columns[columnCount].reset(kind, name, type);
    return columns[columnCount++];
  }

  void add(ColumnBuffer column, long value, long key, int form) {
    touch(column);
    column.add(last, value, key, form);
  }

  void add(ColumnBuffer column, long value) {
    touch(column);
    column.add(last, value);
  }

  void addField(ColumnBuffer column, long value) {
    touch(column);
    column.add(unnamed[ColumnBuffer.SEND].size, value);
  }

  private void touch(ColumnBuffer column) {
    entries++;
    if (column.lastEvent != last) {
      column.lastEvent = last;
      column.firstOfLastEvent = column.size;
      touched[touchedCount++] = column;
    }
  }

  /** How many messages the events before the last one send. */
  int earlierMessages() {
    ColumnBuffer sends = unnamed[ColumnBuffer.SEND];
    return sends == null ? 0 : endOfEarlier(sends);
  }

  /** Where the last event's entries begin, or would. */
  int endOfEarlier(ColumnBuffer column) {
    return column.lastEvent == last ? column.firstOfLastEvent : column.size;
  }

  boolean isFull() {
    return estimate() >= FULL;
  }

  /** Whether the last event is so large that it must have a block to itself. */
  boolean isOverfull() {
    return last > 1 && estimate() >= 2 * FULL;
  }

  private long estimate() {
    return texts.byteCount() + 8L * texts.count() + 8L * entries + 64L * columnCount + last;
  }

  void nextEvent() {
    last++;
    serial++;
    touchedCount = 0;
  }

  void clear() {
    Arrays.fill(unnamed, null);
    Arrays.fill(named, null);
    texts.clear();
    generation++;
    serial++;
    last = 1;
    columnCount = 0;
    touchedCount = 0;
    entries = 0;
  }
}
