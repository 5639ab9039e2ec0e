package io.cutcheck.verify;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.join.JoinChecker;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.witness.CutEvaluator;
import java.util.List;
import java.util.Optional;

/**
 * Checks that a predicate is true at a consistent cut. The plain evaluator takes the predicate as
 * it is written, which may be quadratic. Where it is slow, the join rule gets a turn on just that
 * cut.
 */
record WitnessCheck(JoinChecker joins, ClockSkew skew, List<Binding> hints, Meter meter) {
  private static final long FEW_STEPS = 2_000_000;
  private static final long FEW_STEPS_AN_EVENT = 10;

  /** On pairs of messages or events the join is several times quicker. */
  private static final long FEWER_STEPS_AN_EVENT = 2;

  /** Why the cut is no witness, if it is none. */
  Optional<String> fault(Expr predicate, int[] cut) {
    if (predicate.hasTabularForm()) {
      return evaluated(new Expr.BooleanLiteral(true, predicate.span()), cut, meter)
          .or(
              () ->
                  isTrueByParts(predicate, cut)
                      ? Optional.empty()
                      : evaluated(predicate, cut, meter));
    }
    try {
      return evaluated(predicate, cut, firstTurn(predicate));
    } catch (OutOfSteps _) {
      return evaluated(new Expr.BooleanLiteral(true, predicate.span()), cut, meter)
          .or(
              () ->
                  joined(predicate, cut).orElse(false)
                      ? Optional.empty()
                      : evaluated(predicate, cut, meter));
    }
  }

  /** The cut must be consistent, and the predicate have no form with generators. */
  boolean isTrue(Expr predicate, int[] cut) {
    try {
      return evaluator(cut, firstTurn(predicate)).isTrue(predicate);
    } catch (OutOfSteps _) {
      return joined(predicate, cut).orElseGet(() -> evaluator(cut, meter).isTrue(predicate));
    }
  }

  /** The operands that have no graph get the join's turn too. */
  private boolean isTrueByParts(Expr predicate, int[] cut) {
    return switch (predicate) {
      case Expr _ when !predicate.hasTabularForm() -> isTrue(predicate, cut);
      case Expr.And it -> it.operands().stream().allMatch(part -> isTrueByParts(part, cut));
      case Expr.Or it -> it.operands().stream().anyMatch(part -> isTrueByParts(part, cut));
      default -> evaluator(cut, meter).isTrue(predicate);
    };
  }

  private Meter firstTurn(Expr predicate) {
    long perEvent = JoinedValues.hasPairs(predicate) ? FEWER_STEPS_AN_EVENT : FEW_STEPS_AN_EVENT;
    return meter.share(FEW_STEPS + perEvent * joins.clocks().run().events());
  }

  private CutEvaluator evaluator(int[] cut, Meter steps) {
    return new CutEvaluator(joins.clocks().run(), cut, skew, steps).trying(hints);
  }

  private Optional<String> evaluated(Expr predicate, int[] cut, Meter steps) {
    return evaluator(cut, steps).witnessFault(predicate);
  }

  /** Nothing if the join gives up. */
  private Optional<Boolean> joined(Expr predicate, int[] cut) {

    long steps = meter.remaining() / 3 * (JoinedValues.hasPairs(predicate) ? 2 : 1);
    try {
      return Optional.of(
          joins
              .only(cut, skew, meter)
              .flatMap(
                  box -> joins.trueCut(predicate, box, JoinPlan.AS_WRITTEN, meter.share(steps)))
              .isPresent());
    } catch (OutOfSteps | CheckerLimitReached | ArithmeticException _) {
      return Optional.empty();
    }
  }
}
