package io.cutcheck.log.columns;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads from a block what a writer must know to go on: changes of state, and receipts. It trusts
 * the block, whose checksum was right. Whether that is valid is for cutcheck to judge.
 */
public final class ColumnReplay {
  /** Is told each variable's changes in order. A value is a Long, a Boolean or a String. */
  public interface Listener {
    /** A message was received. */
    void received(String id);

    /** A variable got a value. */
    void set(String variable, Object value);

    /** A map's key got a value, or was removed if that is null. */
    void put(String map, String key, Object value);

    /** A map was named, and perhaps emptied. */
    void named(String map, boolean emptied);
  }

  static final int SHORTEST_BODY = 5;

  final long eventsBefore;
  final long events;
  private final ByteBuffer body;
  private String[] strings;

  ColumnReplay(ByteBuffer body) {
    this.body = body;
    body.get();
    eventsBefore = varint();
    events = varint();
  }

  void showTo(Listener listener) {
    strings = texts((int) varint());
    for (long columns = varint(); columns > 0; columns--) {
      int kind = body.get();
      int type = body.get();
      boolean isNamed = kind >= ColumnBuffer.FIELD && kind <= ColumnBuffer.MAP;
      String name = isNamed ? strings[(int) varint()] : "";
      int count = (int) varint();
      lane(count, false);
      if (kind == ColumnBuffer.RECEIVE) {
        Arrays.stream(ids(count)).forEach(listener::received);
      } else if (kind == ColumnBuffer.VARIABLE) {
        listener.set(name, values(count, type)[count - 1]);
      } else if (kind == ColumnBuffer.MAP) {
        patches(name, type, count, listener);
      } else {
        skip(kind, type, count);
      }
    }
  }

  private void skip(int kind, int type, int count) {
    if (kind == ColumnBuffer.ANY_TIMESTAMP || kind == ColumnBuffer.META) {
      texts(count);
    } else if (kind == ColumnBuffer.SEND || kind == ColumnBuffer.RECEIVE_AGAIN) {
      ids(count);
    } else {
      lane(count, false);
    }
    if (kind == ColumnBuffer.SEND || kind == ColumnBuffer.TIMESTAMP && type > 0) {
      lane(count, false);
    }
  }

  private void patches(String map, int type, int count, Listener listener) {
    long[] operations = lane(count, false);
    var integers = Arrays.stream(lane(countOf(operations, 0b0011), true)).iterator();
    var texts = Arrays.stream(lane(countOf(operations, 0b1100), false)).iterator();
    var values = Arrays.asList(values(countOf(operations, 0b0101), type)).iterator();
    for (long operation : operations) {
      if (operation >= ColumnBuffer.CLEAR) {
        listener.named(map, operation == ColumnBuffer.CLEAR);
      } else {
        listener.put(
            map,
            operation < ColumnBuffer.STRING_KEY
                ? Long.toString(integers.nextLong())
                : strings[(int) texts.nextLong()],
            operation % 2 == ColumnBuffer.PUT ? values.next() : null);
      }
    }
  }

  private static int countOf(long[] operations, int bits) {
    return (int) Arrays.stream(operations).filter(it -> (bits >> it & 1) != 0).count();
  }

  private Object[] values(int count, int type) {
    long[] numbers = lane(count, type == EventColumns.INTEGER);
    Object[] values = new Object[count];
    for (int i = 0; i < count; i++) {
      if (type == EventColumns.INTEGER) {
        values[i] = numbers[i];
      } else {
        values[i] = type == EventColumns.BOOLEAN ? numbers[i] != 0 : strings[(int) numbers[i]];
      }
    }
    return values;
  }

  private String[] ids(int count) {
    long[] forms = lane(count, false);
    int split = (int) Arrays.stream(forms).filter(form -> form > 0).count();
    var steps = Arrays.stream(lane(split, false)).iterator();
    var whole = Arrays.asList(texts(count - split)).iterator();
    long[] counters = new long[strings.length];
    String[] ids = new String[count];
    for (int i = 0; i < count; i++) {
      int prefix = (int) forms[i] - 1;
      if (prefix < 0) {
        ids[i] = whole.next();
      } else {
        counters[prefix] += unzigzag(steps.nextLong());
        ids[i] = strings[prefix] + counters[prefix];
      }
    }
    return ids;
  }

  private String[] texts(int count) {
    long[] lengths = lane(count, false);
    String[] texts = new String[count];
    for (int i = 0; i < count; i++) {
      StringBuilder text = new StringBuilder();
      long end = body.position() + lengths[i];
      while (body.position() < end) {
        int first = body.get();
        int ones = Integer.numberOfLeadingZeros(~first << 24);
        int point = first & 0x7F >> ones;
        for (int more = 1; more < ones; more++) {
          point = point << 6 | body.get() & 0x3F;
        }
        text.appendCodePoint(point);
      }
      texts[i] = text.toString();
    }
    return texts;
  }

  private long[] lane(int count, boolean isDelta) {
    long[] values = new long[count];
    if (count > 0) {
      long base = unzigzag(varint());
      int width = body.get();
      for (int plane = 0; plane < width; plane++) {
        for (int i = 0; i < count; i++) {
          values[i] |= (body.get() & 0xFFL) << Byte.SIZE * plane;
        }
      }
      for (int i = 0; i < count; i++) {
        values[i] = base + (isDelta ? unzigzag(values[i]) : values[i]);
        base = isDelta ? values[i] : base;
      }
    }
    return values;
  }

  private long varint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = body.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private static long unzigzag(long value) {
    return value >>> 1 ^ -(value & 1);
  }
}
