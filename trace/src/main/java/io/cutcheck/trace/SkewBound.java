package io.cutcheck.trace;

import java.math.BigDecimal;

/** The rule for a finite bound on clock skew, whether a manifest or a question states it. */
public final class SkewBound {
  /** Keeps exact sums small: 1e999999999 + 1 has a billion digits. */
  private static final int MOST_DIGITS = 400;

  private static final String ADVICE =
      "skew must be a number that is not negative, in the unit of ts, or inf";

  private SkewBound() {}

  /**
   * The same number without trailing zeros, so that equal bounds are equal.
   *
   * @throws IllegalArgumentException with advice for the user
   */
  public static BigDecimal checked(BigDecimal bound) {
    BigDecimal plain = bound.stripTrailingZeros();
    if (plain.signum() < 0) {
      throw new IllegalArgumentException(ADVICE);
    }
    if (Math.abs((long) plain.scale()) > MOST_DIGITS) {
      throw new IllegalArgumentException("skew must lie between 1e-400 and 1e400, or be 0 or inf");
    }
    return plain;
  }

  /** As {@link #checked}, of a decimal number. */
  public static BigDecimal parse(String text) {
    if (text.length() > 2 * MOST_DIGITS + 2) {
      throw new IllegalArgumentException("skew has too many digits");
    }
    try {
      return checked(new BigDecimal(text));
    } catch (NumberFormatException | ArithmeticException e) {
      throw new IllegalArgumentException(ADVICE, e);
    }
  }
}
