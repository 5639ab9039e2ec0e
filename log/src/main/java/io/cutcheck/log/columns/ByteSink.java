package io.cutcheck.log.columns;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing array of bytes, with the encoding's forms of numbers. */
final class ByteSink {
  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int LONGEST_VARINT = 10;

  byte[] bytes = new byte[256];
  int length;

  void reserve(int more) {
    if (more > bytes.length - length) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length, more), 2 * bytes.length));
    }
  }

  void add(byte[] from, int start, int end) {
    reserve(end - start + Long.BYTES);
    if (end - start <= Long.BYTES && start <= from.length - Long.BYTES) {
      WORDS.set(bytes, length, (long) WORDS.get(from, start));
    } else {
      System.arraycopy(from, start, bytes, length, end - start);
    }
    length += end - start;
  }

  /** Also for a single byte under 128, which is its own varint. */
  void varint(long value) {
    reserve(LONGEST_VARINT);
    length = varint(bytes, length, value);
  }

  /** Returns where it ends. There must be room. */
  static int varint(byte[] out, int start, long value) {
    int at = start;
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      out[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    out[at] = (byte) rest;
    return at + 1;
  }

  /** A lane of one value, as {@link #varint(byte[], int, long)}. */
  static int laneOfOne(byte[] out, int start, long value) {
    int at = varint(out, start, zigzag(value));
    out[at] = 0;
    return at + 1;
  }

  /** As UTF-8, in which half a surrogate pair takes three bytes. */
  void wtf8(String text) {
    reserve(Math.multiplyExact(3, text.length()));
    byte[] out = bytes;
    int at = length;
    int index = 0;
    while (index < text.length() && text.charAt(index) < 0x80) {
      out[at + index] = (byte) text.charAt(index);
      index++;
    }
    at += index;
    while (index < text.length()) {
      int c = text.codePointAt(index);
      index += Character.charCount(c);
      if (c < 0x80) {
        out[at++] = (byte) c;
      } else {
        int following = c < 0x800 ? 1 : c < 0x10000 ? 2 : 3;
        out[at++] = (byte) (0xFF80 >> following | c >> 6 * following);
        while (following-- > 0) {
          out[at++] = (byte) (0x80 | c >> 6 * following & 0x3F);
        }
      }
    }
    length = at;
  }

  /** Writes the first values as a plain lane, and overwrites them. */
  void plainLane(long[] values, int count) {
    if (count > 0) {
      long least = values[0];
      for (int i = 1; i < count; i++) {
        least = Math.min(least, values[i]);
      }
      long bits = 0;
      for (int i = 0; i < count; i++) {
        values[i] -= least;
        bits |= values[i];
      }
      lane(least, values, count, bits);
    }
  }

  /** Writes the first values as a delta lane, and overwrites them. */
  void deltaLane(long[] values, int count) {
    if (count > 0) {
      long start = values[0];
      long previous = start;
      long bits = 0;
      for (int i = 0; i < count; i++) {
        long value = values[i];
        values[i] = zigzag(value - previous);
        bits |= values[i];
        previous = value;
      }
      lane(start, values, count, bits);
    }
  }

  private void lane(long start, long[] offsets, int count, long bits) {
    int width = (Long.SIZE + 7 - Long.numberOfLeadingZeros(bits)) / Byte.SIZE;
    varint(zigzag(start));
    reserve(1 + width * count);
    bytes[length++] = (byte) width;
    for (int plane = 0; plane < width; plane++) {
      for (int i = 0; i < count; i++) {
        bytes[length + i] = (byte) (offsets[i] >>> Byte.SIZE * plane);
      }
      length += count;
    }
  }

  static long zigzag(long value) {
    return value << 1 ^ value >> 63;
  }
}
