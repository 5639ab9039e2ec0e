package io.cutcheck.verify;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.verify.join.JoinChecker;
import io.cutcheck.verify.limits.CheckerLimitReached;
import java.util.List;
import java.util.OptionalLong;

/**
 * Works out totals over pairs of messages or events at one cut, for which the join is several times
 * quicker than nested loops. These values steer a climb and word a reason; no verdict rests on
 * them.
 */
public record JoinedValues(JoinChecker joins, ClockSkew skew) {
  /**
   * The cut must be consistent, and the expression read no name from outside. Nothing if it has no
   * such total, or if the join gives up, which it does after half of the meter's steps.
   */
  public OptionalLong at(int[] cut, Expr expr, Meter meter) {
    if (expr.hasTabularForm() || expr.descendants().noneMatch(JoinedValues::isTotalOfPairs)) {
      return OptionalLong.empty();
    }
    try {
      return OptionalLong.of(joins.valueAt(expr, skew, cut, meter.share(meter.remaining() / 2)));
    } catch (OutOfSteps | CheckerLimitReached | ArithmeticException _) {
      return OptionalLong.empty();
    }
  }

  /**
   * A condition that has no graph and reads no name from outside. It may throw {@link OutOfSteps}.
   */
  public boolean isTrue(int[] cut, Expr condition, List<Binding> hints, Meter meter) {
    return new WitnessCheck(joins, skew, hints, meter).isTrue(condition, cut);
  }

  /** Whether it has no graph, and some aggregate of it is over pairs of messages or events. */
  public static boolean hasPairs(Expr expr) {
    return !expr.hasTabularForm() && expr.descendants().anyMatch(JoinedValues::isOverPairs);
  }

  private static boolean isTotalOfPairs(Expr expr) {
    return expr instanceof Expr.Aggregate total
        && total.fold() != Expr.Fold.ANY
        && total.fold() != Expr.Fold.ALL
        && isOverPairs(total);
  }

  private static boolean isOverPairs(Expr expr) {
    return expr instanceof Expr.Aggregate
        && expr.descendants()
                .filter(Expr.Aggregate.class::isInstance)
                .flatMap(it -> ((Expr.Aggregate) it).clauses().stream())
                .filter(it -> accumulates(it.domain()))
                .count()
            > 1;
  }

  private static boolean accumulates(Expr.Domain domain) {
    return domain instanceof Expr.Domain.EventStates
        || domain instanceof Expr.Domain.MessageSet it && it.stage() != Expr.MessageStage.IN_FLIGHT;
  }
}
