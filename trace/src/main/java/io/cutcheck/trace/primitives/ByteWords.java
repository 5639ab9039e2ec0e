package io.cutcheck.trace.primitives;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** Works on text eight bytes at a time. Arrays must have {@link #SLACK} spare bytes at the end. */
public final class ByteWords {
  public static final int SLACK = 64;

  /** A text of up to three words is handled without a loop, whose end would be mispredicted. */
  public static final int SHORT_BYTES = 24;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final int REPLACEMENT_CHARACTER = 0xfffd;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  // Secret, so that nobody can prepare names that collide. No result depends on a hash's value.
  private static final long SEED_A = ThreadLocalRandom.current().nextLong();
  private static final long SEED_B = ThreadLocalRandom.current().nextLong();
  private static final long SEED_C = ThreadLocalRandom.current().nextLong();

  /** Entry {@code 16 + n} selects a word's first n bytes: none below 0, and all above 8. */
  private static final long[] MASKS = new long[16 + SHORT_BYTES + 1];

  private static final long[] POWERS_OF_TEN = new long[19];

  static {
    Arrays.setAll(POWERS_OF_TEN, power -> Math.powExact(10L, power));
    Arrays.setAll(MASKS, at -> at <= 16 ? 0 : -1L >>> 64 - 8 * Math.min(at - 16, 8));
  }

  private ByteWords() {}

  public static long word(byte[] bytes, int at) {
    return (long) WORDS.get(bytes, at);
  }

  public static void putWord(byte[] bytes, int at, long word) {
    WORDS.set(bytes, at, word);
  }

  /** Selects a word's first bytes. The count may be from -16 to {@link #SHORT_BYTES}. */
  public static long mask(int count) {
    return MASKS[16 + count];
  }

  /**
   * The first byte whose high bit is set, or 8, for a word with no other bits. The quick compiler
   * has no instruction for counting zeros, so the lowest bit shifts a table of answers instead.
   */
  private static int firstMarked(long highBits) {
    return 8 - (int) (((highBits & -highBits) >>> 7) * 0x0807060504030201L >>> 56);
  }

  /** The first quote, backslash, control character or byte outside ASCII. */
  public static int plainTextEnd(byte[] bytes, int from) {
    for (int at = from; ; at += 8) {
      long word = word(bytes, at);
      long found =
          (word | ((word ^ 2 * ONES) - 0x21 * ONES) | ((word ^ '\\' * ONES) - ONES)) & HIGH_BITS;
      if (found != 0) {
        return at + firstMarked(found);
      }
    }
  }

  /** How many of the word's first bytes are digits. */
  public static int leadingDigits(long word) {
    long values = word ^ '0' * ONES;
    return firstMarked((values + 0x76 * ONES | values) & HIGH_BITS);
  }

  /** How many of a text's last bytes are digits. */
  public static int trailingDigits(byte[] bytes, int from, int end) {
    int count = 0;
    if (end >= Long.BYTES) {
      long values = Long.reverseBytes(word(bytes, end - Long.BYTES)) ^ '0' * ONES;
      count = firstMarked((values + 0x76 * ONES | values) & HIGH_BITS);
      if (count < Long.BYTES) {
        return Math.min(count, end - from);
      }
    }
    while (count < end - from && bytes[end - 1 - count] >= '0' && bytes[end - 1 - count] <= '9') {
      count++;
    }
    return Math.min(count, end - from);
  }

  public static int digitsEnd(byte[] bytes, int from) {
    int at = from;
    int count;
    do {
      count = leadingDigits(word(bytes, at));
      at += count;
    } while (count == 8);
    return at;
  }

  /**
   * The value of the word's first 1 to 8 bytes, which are digits: summed in pairs, fours and
   * eights.
   */
  public static long decimal(long word, int count) {
    long digits = (word & 0x0f * ONES) << -8 * count;
    long pairs = digits * (10 << 8 | 1) >>> 8 & 0x00ff00ff00ff00ffL;
    long fours = pairs * (100 << 16 | 1) >>> 16 & 0x0000ffff0000ffffL;
    return fours * (10_000L << 32 | 1) >>> 32;
  }

  /** How many decimal digits a number has that is not negative. */
  public static int digitsOf(long number) {
    int guess = (Long.SIZE - Long.numberOfLeadingZeros(number | 1)) * 1233 >> 12;
    return guess + (int) (POWERS_OF_TEN[guess] - 1 - (number | 1) >>> 63);
  }

  /** The first line feed. */
  public static int lineEnd(byte[] bytes, int from) {
    for (int at = from; ; at += 8) {
      long word = word(bytes, at) ^ '\n' * ONES;
      long found = (word - ONES) & ~word & HIGH_BITS;
      if (found != 0) {
        return at + firstMarked(found);
      }
    }
  }

  /** The high bits are the best mixed. */
  public static long hash(long first, long second) {
    return (mix(first ^ SEED_A) + mix(second ^ SEED_B)) * GOLDEN_RATIO;
  }

  /** The NH function of UMAC (Black et al. 1999), which needs no product of over 64 bits. */
  private static long mix(long word) {
    return (word & 0xffffffffL) * (word >>> 32);
  }

  public static long hash(byte[] bytes, int from, int length) {
    long hash = length;
    int at = from;
    int left = length;
    for (; left > SHORT_BYTES; left -= 8, at += 8) {
      hash = hash(word(bytes, at), hash);
    }
    return (hash + mixShort(bytes, at, left)) * GOLDEN_RATIO;
  }

  private static long mixShort(byte[] bytes, int at, int length) {
    return mix(word(bytes, at) & mask(length) ^ SEED_A)
        + mix(word(bytes, at + 8) & mask(length - 8) ^ SEED_B)
        + mix(word(bytes, at + 16) & mask(length - 16) ^ SEED_C);
  }

  /** Copies whole words, and so may write up to {@link #SHORT_BYTES} more bytes. */
  public static void copy(byte[] source, int from, byte[] target, int to, int length) {
    putWord(target, to, word(source, from));
    putWord(target, to + 8, word(source, from + 8));
    putWord(target, to + 16, word(source, from + 16));
    if (length > SHORT_BYTES) {
      System.arraycopy(source, from, target, to, length);
    }
  }

  public static boolean equal(byte[] one, int from, byte[] other, int otherFrom, int length) {
    if (length > SHORT_BYTES) {
      return Arrays.equals(one, from, from + length, other, otherFrom, otherFrom + length);
    }
    return ((word(one, from) ^ word(other, otherFrom)) & mask(length)
            | (word(one, from + 8) ^ word(other, otherFrom + 8)) & mask(length - 8)
            | (word(one, from + 16) ^ word(other, otherFrom + 16)) & mask(length - 16))
        == 0;
  }

  /** Decodes UTF-8 that is valid, except that an escape may have put a lone surrogate in it. */
  public static String decode(byte[] bytes, int from, int length) {
    String plain = new String(bytes, from, length, StandardCharsets.UTF_8);
    if (plain.indexOf(REPLACEMENT_CHARACTER) < 0) {
      return plain;
    }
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
