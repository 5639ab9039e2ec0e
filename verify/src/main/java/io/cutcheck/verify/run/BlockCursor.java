package io.cutcheck.verify.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.LongPredicate;

/** Reads the numbers, lanes and texts of one block of a column log, and adds up its weight. */
final class BlockCursor {
  private static final int[] LEAST_CODE_POINT = {0, 0x80, 0x800, 0x10000};

  private final ByteBuffer body;
  private long weight;
  private long mostWeight = Integer.MAX_VALUE;

  BlockCursor(byte[] body) {
    this.body = ByteBuffer.wrap(body);
    weight = body.length;
  }

  static void require(boolean holds, String otherwise) throws IOException {
    if (!holds) {
      throw new IOException(otherwise);
    }
  }

  static long unzigzag(long number) {
    return number % 2 == 0 ? number >>> 1 : ~(number >>> 1);
  }

  boolean isAtEnd() {
    return !body.hasRemaining();
  }

  void limitWeight(long most) throws IOException {
    mostWeight = most;
    require(weight <= most, "a block is too heavy");
  }

  int nextByte() throws IOException {
    require(body.hasRemaining(), "a block ends early");
    return Byte.toUnsignedInt(body.get());
  }

  long varint() throws IOException {
    long number = 0;
    for (int shift = 0; ; shift += 7) {
      int next = nextByte();
      require(shift < 63 || next == 1, "a number has over 64 bits");
      require(shift == 0 || next != 0, "a number is not in its shortest form");
      number |= (long) (next % 128) << shift;
      if (next < 128) {
        return number;
      }
    }
  }

  /** A count of events, strings, columns or entries. */
  int count() throws IOException {
    long count = varint();
    require(count >= 0 && count <= mostWeight - weight, "a block is too heavy");
    weight += count;
    return (int) count;
  }

  long[] plain(int count, LongPredicate isLegal) throws IOException {
    long[] values = lane(count, false);
    for (long value : values) {
      require(isLegal.test(value), "a lane has a value out of its range");
    }
    return values;
  }

  long[] delta(int count) throws IOException {
    return lane(count, true);
  }

  private long[] lane(int count, boolean isDelta) throws IOException {
    if (count == 0) {
      return new long[0];
    }
    long base = unzigzag(varint());
    int width = nextByte();
    require(width <= Long.BYTES && (long) width * count <= body.remaining(), "a lane is too wide");
    long[] values = new long[count];
    for (int place = 0; place < width * count; place++) {
      values[place % count] |= (long) nextByte() << 8 * (place / count);
    }
    for (int i = 0; i < count; i++) {
      values[i] = base + (isDelta ? unzigzag(values[i]) : values[i]);
      base = isDelta ? values[i] : base;
    }
    return values;
  }

  String[] texts(int count) throws IOException {
    long[] lengths = plain(count, length -> length >= 0);
    String[] texts = new String[count];
    for (int i = 0; i < count; i++) {
      require(lengths[i] <= body.remaining(), "a block ends inside a text");
      texts[i] = wtf8(body.position() + (int) lengths[i]);
    }
    return texts;
  }

  private String wtf8(int end) throws IOException {
    StringBuilder text = new StringBuilder();
    boolean followsHighHalf = false;
    while (body.position() < end) {
      int first = nextByte();
      int ones = Integer.numberOfLeadingZeros(~first << 24);
      int following = Math.max(0, ones - 1);
      require(ones != 1 && ones <= 4 && following <= end - body.position(), "a text is not WTF-8");
      int point = first & 0x7F >> ones;
      for (int i = 0; i < following; i++) {
        int next = nextByte();
        require(next / 64 == 2, "a text is not WTF-8");
        point = point * 64 + next % 64;
      }
      require(
          point >= LEAST_CODE_POINT[following]
              && point <= Character.MAX_CODE_POINT
              && !(followsHighHalf && point / 0x400 == 0xDC00 / 0x400),
          "a text is not WTF-8");
      followsHighHalf = point / 0x400 == 0xD800 / 0x400;
      text.appendCodePoint(point);
    }
    return text.toString();
  }
}
