package io.cutcheck.query;

import io.cutcheck.trace.SkewBound;
import io.cutcheck.trace.Trace;
import java.math.BigDecimal;
import java.util.Optional;

/**
 * By how much the clocks of a run differ at most, in the unit of {@code ts}. Under a bound, event e
 * also precedes event f when ts(e) + bound is less than ts(f).
 *
 * @param bound exact and not negative; empty for {@code inf}, under which clocks order nothing
 * @param isStated whether a query, a command line or a suite has set it, be it to {@code inf}
 */
public record ClockSkew(Optional<BigDecimal> bound, boolean isStated) {
  public static final ClockSkew UNBOUNDED = new ClockSkew(Optional.empty(), true);

  /** Leaves it to each run's manifest. Until that is known it orders nothing. */
  public static final ClockSkew UNSTATED = new ClockSkew(Optional.empty(), false);

  public ClockSkew {
    bound = bound.map(SkewBound::checked);
  }

  public static ClockSkew of(BigDecimal bound) {
    return new ClockSkew(Optional.of(bound), true);
  }

  /**
   * Reads a decimal number, or {@code inf}.
   *
   * @throws IllegalArgumentException with advice for the user, if it is neither or is negative
   */
  public static ClockSkew parse(String text) {
    return text.equals("inf") || text.equals("+inf") ? UNBOUNDED : of(SkewBound.parse(text));
  }

  /** The one that counts in this run. */
  public ClockSkew in(Trace run) {
    return isStated ? this : new ClockSkew(run.statedSkew(), true);
  }

  public boolean isBounded() {
    return bound.isPresent();
  }

  /** As a float, since TOML's integers end at 64 bits. */
  public String toToml() {
    return isBounded() ? this + "e0" : toString();
  }

  /** As {@link #parse} reads it. Equal bounds have equal texts. */
  @Override
  public String toString() {
    return bound.map(BigDecimal::toPlainString).orElse("inf");
  }
}
