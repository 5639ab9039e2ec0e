package io.cutcheck.query;

import java.math.BigDecimal;
import java.util.Optional;

/**
 * By how much the clocks of a run differ at most, in the unit of {@code ts}. Under a bound, event e
 * also precedes event f when ts(e) + bound is less than ts(f).
 *
 * @param bound exact and not negative; empty for {@code inf}, under which clocks order nothing
 */
public record ClockSkew(Optional<BigDecimal> bound) {
  public static final ClockSkew UNBOUNDED = new ClockSkew(Optional.empty());

  /** Keeps exact sums small: 1e999999999 + 1 has a billion digits. */
  private static final int MOST_DIGITS = 400;

  private static final String ADVICE =
      "skew must be a number that is not negative, in the unit of ts, or inf";

  public ClockSkew {
    bound = bound.map(BigDecimal::stripTrailingZeros);
    if (bound.filter(value -> value.signum() < 0).isPresent()) {
      throw new IllegalArgumentException(ADVICE);
    }
    if (bound.filter(value -> Math.abs((long) value.scale()) > MOST_DIGITS).isPresent()) {
      throw new IllegalArgumentException("skew must lie between 1e-400 and 1e400, or be 0 or inf");
    }
  }

  public static ClockSkew of(BigDecimal bound) {
    return new ClockSkew(Optional.of(bound));
  }

  /**
   * Reads a decimal number, or {@code inf}.
   *
   * @throws IllegalArgumentException with advice for the user, if it is neither or is negative
   */
  public static ClockSkew parse(String text) {
    if (text.equals("inf") || text.equals("+inf")) {
      return UNBOUNDED;
    }
    if (text.length() > 2 * MOST_DIGITS + 2) {
      throw new IllegalArgumentException("skew has too many digits");
    }
    try {
      return of(new BigDecimal(text));
    } catch (NumberFormatException | ArithmeticException e) {
      throw new IllegalArgumentException(ADVICE, e);
    }
  }

  public boolean isBounded() {
    return bound.isPresent();
  }

  /** As {@link #parse} reads it. Equal bounds have equal texts. */
  @Override
  public String toString() {
    return bound.map(BigDecimal::toPlainString).orElse("inf");
  }
}
