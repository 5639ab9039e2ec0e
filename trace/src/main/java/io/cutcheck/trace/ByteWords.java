package io.cutcheck.trace;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.concurrent.ThreadLocalRandom;

/** Works on text eight bytes at a time. Arrays must have {@link #SLACK} spare bytes at the end. */
final class ByteWords {
  static final int SLACK = 64;
  static final int COPY_OVERRUN = 24;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  // Secret, so that nobody can prepare names that collide. No result depends on a hash's value.
  private static final long SEED_A = ThreadLocalRandom.current().nextLong();
  private static final long SEED_B = ThreadLocalRandom.current().nextLong();

  private ByteWords() {}

  static long word(byte[] bytes, int at) {
    return (long) WORDS.get(bytes, at);
  }

  static void putWord(byte[] bytes, int at, long word) {
    WORDS.set(bytes, at, word);
  }

  /** Selects a word's first bytes, from 0 to 8 of them. */
  static long mask(int count) {
    return ~(-1L << count * 4 << count * 4);
  }

  /** The first quote, backslash, control character or byte outside ASCII. */
  static int plainTextEnd(byte[] bytes, int from) {
    for (int at = from; ; at += 8) {
      long word = word(bytes, at);
      long found =
          (word | ((word ^ 2 * ONES) - 0x21 * ONES) | ((word ^ '\\' * ONES) - ONES)) & HIGH_BITS;
      if (found != 0) {
        return at + (Long.numberOfTrailingZeros(found) >>> 3);
      }
    }
  }

  /** How many of the word's first bytes are digits. */
  static int leadingDigits(long word) {
    long values = word ^ '0' * ONES;
    return Long.numberOfTrailingZeros((values + 0x76 * ONES | values) & HIGH_BITS) >>> 3;
  }

  static int digitsEnd(byte[] bytes, int from) {
    int at = from;
    int count;
    do {
      count = leadingDigits(word(bytes, at));
      at += count;
    } while (count == 8);
    return at;
  }

  /** The value of the word's first bytes, which are digits: summed in pairs, fours and eights. */
  static long decimal(long word, int count) {
    int unused = 32 - 4 * count;
    long digits = (word & 0x0f * ONES) << unused << unused;
    long pairs = digits * (10 << 8 | 1) >>> 8 & 0x00ff00ff00ff00ffL;
    long fours = pairs * (100 << 16 | 1) >>> 16 & 0x0000ffff0000ffffL;
    return fours * (10_000L << 32 | 1) >>> 32;
  }

  /** The first line feed. */
  static int lineEnd(byte[] bytes, int from) {
    for (int at = from; ; at += 8) {
      long word = word(bytes, at) ^ '\n' * ONES;
      long found = (word - ONES) & ~word & HIGH_BITS;
      if (found != 0) {
        return at + (Long.numberOfTrailingZeros(found) >>> 3);
      }
    }
  }

  /** The NH function of UMAC (Black et al. 1999), which needs no product of over 64 bits. */
  static long hash(long first, long second) {
    long a = first ^ SEED_A;
    long b = second ^ SEED_B;
    return ((a & 0xffffffffL) * (a >>> 32) + (b & 0xffffffffL) * (b >>> 32)) * 0x9e3779b97f4a7c15L;
  }

  /** The high bits are the best mixed. */
  static long hash(byte[] bytes, int from, int length) {
    long hash = length;
    int at = from;
    for (; at + 8 < from + length; at += 8) {
      hash = hash(word(bytes, at), hash);
    }
    return hash(word(bytes, at) & mask(from + length - at), hash);
  }

  /** Copies whole words, and so may write up to {@link #COPY_OVERRUN} more bytes. */
  static void copy(byte[] source, int from, byte[] target, int to, int length) {
    putWord(target, to, word(source, from));
    putWord(target, to + 8, word(source, from + 8));
    putWord(target, to + 16, word(source, from + 16));
    if (length > COPY_OVERRUN) {
      System.arraycopy(source, from, target, to, length);
    }
  }

  static boolean equal(byte[] one, int from, byte[] other, int otherFrom, int length) {
    int at = 0;
    long difference = 0;
    for (; at + 8 < length; at += 8) {
      difference |= word(one, from + at) ^ word(other, otherFrom + at);
    }
    long last = word(one, from + at) ^ word(other, otherFrom + at);
    return (difference | last & mask(length - at)) == 0;
  }

  /** Decodes UTF-8 that is valid, except that an escape may have put a lone surrogate in it. */
  static String decode(byte[] bytes, int from, int length) {
    var text = new StringBuilder(length);
    for (int at = from; at < from + length; ) {
      int lead = bytes[at++];
      int more = lead >= 0 ? 0 : Integer.numberOfLeadingZeros(~lead << 24) - 1;
      int point = lead >= 0 ? lead : lead & 0x3f >> more;
      for (; more > 0; more--) {
        point = point << 6 | bytes[at++] & 0x3f;
      }
      text.appendCodePoint(point);
    }
    return text.toString();
  }
}
