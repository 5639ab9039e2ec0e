package io.cutcheck.query;

import java.math.BigDecimal;
import java.util.Optional;

/** By what share of a peak's witnessed value its proved limit may differ, for it to be measured. */
public record Tolerance(BigDecimal share) {
  /** Its key in a suite and in a verdict. */
  public static final String KEY = "tolerance";

  public static final Tolerance NONE = new Tolerance(BigDecimal.ZERO);

  private static final int MOST_PLACES = 18;

  /** Empty unless the text is a number from 0 to 1. */
  public static Optional<Tolerance> parse(String text) {
    try {
      return Optional.of(new BigDecimal(text).stripTrailingZeros())
          .filter(it -> it.signum() >= 0 && it.scale() <= MOST_PLACES)
          .filter(it -> it.compareTo(BigDecimal.ONE) <= 0)
          .map(Tolerance::new);
    } catch (NumberFormatException | ArithmeticException _) {
      return Optional.empty();
    }
  }

  /** Empty if the verdict has one that no suite could. */
  public static Optional<Tolerance> in(Verdict verdict) {
    return verdict.details().get(KEY) instanceof Json json
        ? parse(json.toJson())
        : Optional.of(NONE);
  }

  public boolean isNone() {
    return share.signum() == 0;
  }

  public boolean allows(long witnessed, long limit) {
    BigDecimal value = BigDecimal.valueOf(witnessed);
    return BigDecimal.valueOf(limit).subtract(value).abs().compareTo(share.multiply(value.abs()))
        <= 0;
  }

  @Override
  public String toString() {
    return share.toPlainString();
  }
}
