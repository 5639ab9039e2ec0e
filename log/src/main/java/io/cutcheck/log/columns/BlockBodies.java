package io.cutcheck.log.columns;

import java.util.Arrays;
import java.util.stream.LongStream;

/** Encodes some events of an {@link OpenBlock} as a block's strings and columns. */
final class BlockBodies {
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(Abbreviations.DIGITS + 1).toArray();

  private static final int LONGEST_LONE_ENTRY = 64;

  private final OpenBlock block;
  private final ByteSink out = new ByteSink();
  private long[] lane = new long[16];

  /** The texts that this body uses as strings, and by text its index plus 1, or else 0. */
  private int[] strings = new int[16];

  private int[] indexes = new int[16];
  private int stringCount;

  /** By text, the latest counter of that prefix. All are 0 between columns. */
  private long[] counters = new long[16];

  BlockBodies(OpenBlock block) {
    this.block = block;
  }

  void write(BlockPart part, ByteSink body) {
    if (indexes.length < block.texts.count()) {
      indexes = new int[2 * block.texts.count()];
      strings = new int[indexes.length];
      counters = new long[indexes.length];
    }
    out.length = 0;
    int columns = part == BlockPart.NONE ? 0 : writeColumns(part);
    body.varint(stringCount);
    reserveLane(stringCount);
    for (int i = 0; i < stringCount; i++) {
      lane[i] = block.texts.length(strings[i]);
    }
    body.plainLane(lane, stringCount);
    for (int i = 0; i < stringCount; i++) {
      block.texts.copy(strings[i], body);
      indexes[strings[i]] = 0;
    }
    stringCount = 0;
    body.varint(columns);
    body.add(out.bytes, 0, out.length);
  }

  private int writeColumns(BlockPart part) {
    boolean onlyLast = part == BlockPart.LAST || part == BlockPart.INIT;
    ColumnBuffer[] columns = onlyLast ? block.touched : block.columns;
    int count = onlyLast ? block.touchedCount : block.columnCount;
    int eventsLeftOut = part == BlockPart.INIT ? 1 : onlyLast ? block.last - 1 : 0;
    int messagesLeftOut = onlyLast ? block.earlierMessages() : 0;
    int kinds = 0;
    for (int i = 0; i < count; i++) {
      kinds |= 1 << columns[i].kind;
    }
    int written = 0;
    while (kinds != 0) {
      int kind = Integer.numberOfTrailingZeros(kinds);
      kinds &= kinds - 1;
      for (int i = 0; i < count; i++) {
        ColumnBuffer column = columns[i];
        int from = onlyLast ? column.firstOfLastEvent : 0;
        int to = part == BlockPart.ALL_BUT_LAST ? block.endOfEarlier(column) : column.size;
        if (column.kind == kind && from < to) {
          int leftOut = kind == ColumnBuffer.FIELD ? messagesLeftOut : eventsLeftOut;
          if (to - from > 1 || !loneEntry(column, from, leftOut)) {
            column(column, from, to, leftOut);
          }
          written++;
        }
      }
    }
    return written;
  }

  /**
   * Writes the same bytes as {@link #column} for the usual column of one entry, of which a tape has
   * little else, in a third of the time. Returns false for a rare one.
   */
  private boolean loneEntry(ColumnBuffer column, int entry, int ownersLeftOut) {
    int kind = column.kind;
    boolean hasId = kind >= ColumnBuffer.SEND && kind <= ColumnBuffer.RECEIVE_AGAIN;
    boolean isNamed = kind >= ColumnBuffer.FIELD && kind <= ColumnBuffer.MAP;
    boolean isUsual =
        kind == ColumnBuffer.MAP
            ? isPut(column.forms[entry])
            : isNamed
                || kind == ColumnBuffer.LABEL
                || hasId && column.forms[entry] >= 0
                || kind == ColumnBuffer.TIMESTAMP && column.keys[entry] == 0;
    if (!isUsual) {
      return false;
    }
    out.reserve(LONGEST_LONE_ENTRY);
    byte[] bytes = out.bytes;
    int at = out.length;
    bytes[at++] = (byte) kind;
    bytes[at++] = (byte) column.type;
    at = isNamed ? ByteSink.varint(bytes, at, indexOf(column.name)) : at;
    bytes[at++] = 1;
    at = ByteSink.laneOfOne(bytes, at, column.owners[entry] - ownersLeftOut);
    if (hasId) {
      at = ByteSink.laneOfOne(bytes, at, 1 + indexOf(column.forms[entry]));
      at = ByteSink.laneOfOne(bytes, at, ByteSink.zigzag(column.keys[entry]));
    } else if (kind == ColumnBuffer.MAP) {
      long key = column.keys[entry];
      at = ByteSink.laneOfOne(bytes, at, column.forms[entry]);
      at =
          ByteSink.laneOfOne(
              bytes, at, column.forms[entry] == ColumnBuffer.PUT ? key : indexOf((int) key));
    }
    if (!hasId || kind == ColumnBuffer.SEND) {
      long value = column.values[entry];
      boolean isText = hasId || kind == ColumnBuffer.LABEL || column.type == EventColumns.STRING;
      at = ByteSink.laneOfOne(bytes, at, isText ? indexOf((int) value) : value);
    }
    out.length = at;
    return true;
  }

  private void column(ColumnBuffer column, int from, int to, int ownersLeftOut) {
    int count = to - from;
    int type = typeOf(column, from, to);
    reserveLane(count);
    out.varint(column.kind);
    out.varint(type);
    if (column.kind >= ColumnBuffer.FIELD && column.kind <= ColumnBuffer.MAP) {
      out.varint(indexOf(column.name));
    }
    out.varint(count);
    int previous = ownersLeftOut;
    for (int i = 0; i < count; i++) {
      lane[i] = column.owners[from + i] - previous;
      previous = column.owners[from + i];
    }
    out.plainLane(lane, count);
    lanes(column, type, from, to);
  }

  private void lanes(ColumnBuffer column, int type, int from, int to) {
    switch (column.kind) {
      case ColumnBuffer.TIMESTAMP:
        values(column, EventColumns.INTEGER, from, to);
        fractions(column, type, from, to);
        break;
      case ColumnBuffer.ANY_TIMESTAMP:
      case ColumnBuffer.META:
        texts(column, column.values, from, to);
        break;
      case ColumnBuffer.LABEL:
        values(column, EventColumns.STRING, from, to);
        break;
      case ColumnBuffer.SEND:
        ids(column, from, to);
        values(column, EventColumns.STRING, from, to);
        break;
      case ColumnBuffer.RECEIVE:
      case ColumnBuffer.RECEIVE_AGAIN:
        ids(column, from, to);
        break;
      case ColumnBuffer.MAP:
        patches(column, from, to);
        break;
      case ColumnBuffer.BLANK_LINES:
        System.arraycopy(column.values, from, lane, 0, to - from);
        out.plainLane(lane, to - from);
        break;
      default:
        values(column, type, from, to);
        break;
    }
  }

  private static int typeOf(ColumnBuffer column, int from, int to) {
    if (column.kind == ColumnBuffer.TIMESTAMP) {
      int places = 0;
      for (int i = from; i < to; i++) {
        while (column.keys[i] != 0 && column.keys[i] % unitOf(places) != 0) {
          places++;
        }
      }
      return places;
    }
    for (int i = from; i < to; i++) {
      if (column.kind != ColumnBuffer.MAP || isPut(column.forms[i])) {
        return column.type;
      }
    }
    return ColumnBuffer.UNTYPED;
  }

  private static long unitOf(int places) {
    return POWERS_OF_TEN[Abbreviations.DIGITS - places];
  }

  private void fractions(ColumnBuffer column, int places, int from, int to) {
    if (places > 0) {
      for (int i = from; i < to; i++) {
        lane[i - from] = column.keys[i] / unitOf(places);
      }
      out.plainLane(lane, to - from);
    }
  }

  private void values(ColumnBuffer column, int type, int from, int to) {
    System.arraycopy(column.values, from, lane, 0, to - from);
    typedLane(type, to - from);
  }

  private void typedLane(int type, int count) {
    if (type == EventColumns.INTEGER) {
      out.deltaLane(lane, count);
      return;
    }
    for (int i = 0; type == EventColumns.STRING && i < count; i++) {
      lane[i] = indexOf((int) lane[i]);
    }
    out.plainLane(lane, count);
  }

  private void ids(ColumnBuffer column, int from, int to) {
    int[] prefixes = column.forms;
    for (int i = from; i < to; i++) {
      lane[i - from] = prefixes[i] < 0 ? 0 : 1 + indexOf(prefixes[i]);
    }
    out.plainLane(lane, to - from);
    int split = 0;
    for (int i = from; i < to; i++) {
      if (prefixes[i] >= 0) {
        lane[split++] = ByteSink.zigzag(column.keys[i] - counters[prefixes[i]]);
        counters[prefixes[i]] = column.keys[i];
      }
    }
    out.plainLane(lane, split);
    for (int i = from; i < to; i++) {
      if (prefixes[i] >= 0) {
        counters[prefixes[i]] = 0;
      }
    }
    if (split < to - from) {
      texts(column, column.keys, from, to);
    }
  }

  /** Of ids, only the whole ones. */
  private void texts(ColumnBuffer column, long[] texts, int from, int to) {
    boolean all = column.kind < ColumnBuffer.SEND;
    int count = 0;
    for (int i = from; i < to; i++) {
      if (all || column.forms[i] < 0) {
        lane[count++] = block.texts.length((int) texts[i]);
      }
    }
    out.plainLane(lane, count);
    for (int i = from; i < to; i++) {
      if (all || column.forms[i] < 0) {
        block.texts.copy((int) texts[i], out);
      }
    }
  }

  private void patches(ColumnBuffer map, int from, int to) {
    for (int i = from; i < to; i++) {
      lane[i - from] = map.forms[i];
    }
    out.plainLane(lane, to - from);
    typedLane(EventColumns.INTEGER, select(map, map.keys, 0b0011, from, to));
    typedLane(EventColumns.STRING, select(map, map.keys, 0b1100, from, to));
    typedLane(map.type, select(map, map.values, 0b0101, from, to));
  }

  /** Copies to the lane the numbers of those entries whose operation has its bit set. */
  private int select(ColumnBuffer map, long[] numbers, int operations, int from, int to) {
    int count = 0;
    for (int i = from; i < to; i++) {
      if ((operations >> map.forms[i] & 1) != 0) {
        lane[count++] = numbers[i];
      }
    }
    return count;
  }

  private static boolean isPut(int operation) {
    return operation == ColumnBuffer.PUT || operation == ColumnBuffer.PUT + ColumnBuffer.STRING_KEY;
  }

  private int indexOf(int text) {
    if (indexes[text] == 0) {
      strings[stringCount++] = text;
      indexes[text] = stringCount;
    }
    return indexes[text] - 1;
  }

  private void reserveLane(int count) {
    if (lane.length < count) {
      lane = Arrays.copyOf(lane, 2 * count);
    }
  }
}
