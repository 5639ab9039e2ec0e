package io.cutcheck.trace.text;

import io.cutcheck.trace.primitives.ByteWords;

/** UTF-8 in which a surrogate that is no half of a pair may stand as three bytes. */
public final class Wtf8 {
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Wtf8() {}

  /** Whether each of the texts, which lie end to end, is valid by itself. */
  public static boolean areValid(byte[] bytes, int[] starts, int count) {
    if (isAscii(bytes, starts[0], starts[count])) {
      return true;
    }
    for (int i = 0; i < count; i++) {
      if (!isValid(bytes, starts[i], starts[i + 1])) {
        return false;
      }
    }
    return true;
  }

  private static boolean isAscii(byte[] bytes, int from, int to) {
    long bits = 0;
    int at = from;
    for (; at < to - Long.BYTES; at += Long.BYTES) {
      bits |= ByteWords.word(bytes, at);
    }
    return ((bits | ByteWords.word(bytes, at) & ByteWords.mask(to - at)) & HIGH_BITS) == 0;
  }

  private static boolean isValid(byte[] bytes, int from, int to) {
    boolean afterHigh = false;
    int at = from;
    while (at < to) {
      int surrogate = surrogateAt(bytes, at);
      int size = bytes[at] >= 0 ? 1 : surrogate != 0 ? 3 : JsonString.sizeOfCharacter(bytes, at);
      if (size == 0 || afterHigh && Character.isLowSurrogate((char) surrogate)) {
        return false;
      }
      afterHigh = Character.isHighSurrogate((char) surrogate);
      at += size;
    }
    return at == to;
  }

  /** The surrogate that the three bytes here stand for, or 0. */
  static int surrogateAt(byte[] bytes, int at) {
    return (ByteWords.word(bytes, at) & 0xc0e0ff) == 0x80a0ed
        ? 0xd000 | (bytes[at + 1] & 0x3f) << 6 | bytes[at + 2] & 0x3f
        : 0;
  }
}
