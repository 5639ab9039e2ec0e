package io.cutcheck.trace.text;

import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.primitives.ByteWords;
import java.math.BigDecimal;

/**
 * A JSON number, split into its floor and 18 decimal places, in time proportional to its text
 * whatever its exponent is.
 *
 * @param floor the nearest long, if the true floor is beyond 64 bits
 * @param fraction in units of 1 / {@link Timestamps#ONE}
 * @param isSplitExactly whether floor and fraction are all that there is to it
 * @param whole the number, if the split loses something and it has few enough digits; else null
 */
public record DecimalNumber(
    long floor,
    long fraction,
    boolean isBeyond64Bits,
    boolean isFractional,
    boolean isSplitExactly,
    BigDecimal whole) {
  private static final long HUGE_EXPONENT = 1L << 40;

  /** The text must be a valid JSON number. */
  static DecimalNumber parse(byte[] text, int from, int end) {
    boolean negative = text[from] == '-';
    int start = negative ? from + 1 : from;
    int point = ByteWords.digitsEnd(text, start);
    int digitsEnd =
        point < end && text[point] == '.' ? ByteWords.digitsEnd(text, point + 1) : point;
    long exponent = digitsEnd < end ? exponent(text, digitsEnd + 1, end) : 0;

    long magnitude = 0; // unsigned, and below 10^19
    long fraction = 0;
    boolean beyond = false;
    boolean finer = false;
    long power = point - start - 1 + exponent;
    for (int at = start; at < digitsEnd; at++) {
      if (at == point) {
        continue;
      }
      int digit = text[at] - '0';
      if (power > 18) {
        beyond |= digit != 0;
      } else if (power >= 0) {
        magnitude += digit * Math.powExact(10L, (int) power);
      } else if (power >= -Timestamps.PLACES) {
        fraction += digit * Math.powExact(10L, (int) power + Timestamps.PLACES);
      } else {
        finer |= digit != 0;
      }
      power--;
    }

    boolean fractional = fraction != 0 || finer;
    if (negative && fractional) {
      magnitude++;
      fraction = fraction == 0 ? 0 : Timestamps.ONE - fraction;
    }
    long nearest = negative ? Long.MIN_VALUE : Long.MAX_VALUE;
    beyond |= Long.compareUnsigned(magnitude, nearest) > 0;
    boolean exact = !beyond && !finer;
    boolean kept = !exact && end - from + Math.abs(exponent) <= Timestamps.MOST_DIGITS;
    return new DecimalNumber(
        beyond ? nearest : negative ? -magnitude : magnitude,
        fraction,
        beyond,
        fractional,
        exact,
        kept ? new BigDecimal(ByteWords.decode(text, from, end - from)) : null);
  }

  private static long exponent(byte[] text, int from, int end) {
    long value = 0;
    for (int at = text[from] == '+' || text[from] == '-' ? from + 1 : from; at < end; at++) {
      value = Math.min(value * 10 + text[at] - '0', HUGE_EXPONENT);
    }
    return text[from] == '-' ? -value : value;
  }
}
