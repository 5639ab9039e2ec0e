package io.cutcheck.trace.columns;

import io.cutcheck.trace.text.Wtf8;
import java.util.Arrays;

/** Reads the numbers and lanes of a block's body, and never passes its end. */
final class LaneCursor {
  /** The body breaks the grammar. The catcher knows which block it is. */
  static final class Breach extends RuntimeException {
    Breach(String why) {
      super(why, null, false, false);
    }
  }

  private static final String CUT_SHORT = "it ends too early";

  byte[] bytes;
  int at;

  private int end;

  // Of the lane that is being read.
  private int width;
  private int firstPlane;

  static void require(boolean holds, String why) {
    if (!holds) {
      throw new Breach(why);
    }
  }

  static long unzigzag(long value) {
    return value >>> 1 ^ -(value & 1);
  }

  void start(byte[] block, int from, int to) {
    bytes = block;
    at = from;
    end = to;
  }

  boolean atEnd() {
    return at == end;
  }

  int unsignedByte() {
    require(at < end, CUT_SHORT);
    return bytes[at++] & 0xff;
  }

  /** Unsigned, so one of 64 bits is negative. */
  long varint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = unsignedByte();
      require(shift < 63 || next == 1, "a number has over 64 bits");
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        require(next != 0 || shift == 0, "a number is not in its shortest form");
        return value;
      }
    }
  }

  /** Reads a plain lane. */
  void plain(long[] into, int count) {
    if (count > 0) {
      unpack(into, count, open(count));
    }
  }

  /** Reads a plain lane whose values must all be from 0 to the given one. */
  void plain(long[] into, int count, long most, String why) {
    if (count == 0) {
      return;
    }
    long start = open(count);
    unpack(into, count, start);
    if (start >= 0 && start <= most && width < 8 && (1L << 8 * width) - 1 <= most - start) {
      return;
    }
    long signs = 0;
    for (int i = 0; i < count; i++) {
      signs |= into[i] | most - into[i];
    }
    require(signs >= 0, why);
  }

  /** Reads a delta lane. */
  void delta(long[] into, int count) {
    if (count == 0) {
      return;
    }
    long value = open(count);
    unpack(into, count, 0);
    for (int i = 0; i < count; i++) {
      value += unzigzag(into[i]);
      into[i] = value;
    }
  }

  /** Reads texts, and leaves where each starts in {@link #bytes}, and then where the last ends. */
  void texts(int[] starts, int count, long[] scratch) {
    plain(scratch, count, end - at, CUT_SHORT);
    long position = at;
    for (int i = 0; i < count; i++) {
      starts[i] = (int) position;
      position += scratch[i];
    }
    require(position <= end, CUT_SHORT);
    starts[count] = (int) position;
    require(Wtf8.areValid(bytes, starts, count), "a string is not valid WTF-8");
    at = (int) position;
  }

  /** Passes a lane, and returns its start. */
  private long open(int count) {
    long start = unzigzag(varint());
    width = unsignedByte();
    require(width <= Long.BYTES, "a lane is wider than 8 bytes");
    require((long) width * count <= end - at, CUT_SHORT);
    firstPlane = at;
    at += width * count;
    return start;
  }

  /** Each loop is a method of its own, so that it is compiled early and by itself. */
  private void unpack(long[] into, int count, long start) {
    if (width == 0) {
      Arrays.fill(into, 0, count, start);
    } else if (width == 1) {
      onePlane(bytes, firstPlane, into, count, start);
    } else {
      twoPlanes(bytes, firstPlane, into, count, start);
      for (int plane = 2; plane < width; plane++) {
        addPlane(bytes, firstPlane + plane * count, into, count, 8 * plane);
      }
    }
  }

  private static void onePlane(byte[] planes, int from, long[] into, int count, long start) {
    for (int i = 0; i < count; i++) {
      into[i] = start + (planes[from + i] & 0xff);
    }
  }

  private static void twoPlanes(byte[] planes, int from, long[] into, int count, long start) {
    int second = from + count;
    for (int i = 0; i < count; i++) {
      into[i] = start + (planes[from + i] & 0xff | (planes[second + i] & 0xff) << 8);
    }
  }

  private static void addPlane(byte[] planes, int from, long[] into, int count, int shift) {
    for (int i = 0; i < count; i++) {
      into[i] += (long) (planes[from + i] & 0xff) << shift;
    }
  }
}
