package io.cutcheck.check.diagnosis;

import io.cutcheck.check.LeastValueSearch;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Status;
import io.cutcheck.query.fit.LeastSkew;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.Trace;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * The margin of a {@code possibly} that held: the least bound on clock skew under which it still
 * does. A larger bound only adds cuts, so it is found by bisection, to the timestamps' precision.
 */
final class SkewMargin {
  private static final int MOST_DECIMALS = 9;

  private final Trace trace;
  private final Function<ClockSkew, Status> statusUnder;
  private boolean undecided;

  private SkewMargin(Trace trace, Function<ClockSkew, Status> statusUnder) {
    this.trace = trace;
    this.statusUnder = statusUnder;
  }

  /** Nothing, if some question on the way was not decided. The run must have timestamps. */
  static Optional<BigDecimal> of(Trace trace, Function<ClockSkew, Status> statusUnder) {
    return new SkewMargin(trace, statusUnder).find();
  }

  private Optional<BigDecimal> find() {
    BigDecimal least = LeastSkew.of(trace).skew();
    BigDecimal unit = BigDecimal.ONE.movePointLeft(decimals());
    LongFunction<BigDecimal> skewAt = units -> least.add(unit.multiply(BigDecimal.valueOf(units)));
    return LeastValueSearch.upTo(
            Long.MAX_VALUE, units -> Optional.of(skewAt.apply(units)).filter(this::holdsUnder))
        .filter(_ -> !undecided)
        .map(found -> found.evidence().stripTrailingZeros());
  }

  /** Once a question is left open, the search is hurried to its end. */
  private boolean holdsUnder(BigDecimal skew) {
    Status status = undecided ? Status.INCOMPLETE : statusUnder.apply(ClockSkew.of(skew));
    undecided = !status.isDecided();
    return status != Status.NEVER_HELD;
  }

  private int decimals() {
    Timestamps times = trace.timestamps();
    return times.allIntegers()
        ? 0
        : IntStream.range(0, trace.events().count())
            .filter(times::has)
            .map(
                event ->
                    Math.clamp(times.exact(event).stripTrailingZeros().scale(), 0, MOST_DECIMALS))
            .max()
            .orElse(0);
  }
}
