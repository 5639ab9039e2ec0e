package io.cutcheck.detect.sum;

import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.query.proof.SumId;
import io.cutcheck.trace.Events;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A linear sum as proofs see it: each event has a weight, which is its change to the sum in units
 * of the greatest common divisor of all changes. See {@link SumId}.
 */
public final class WeightedSum {
  private final LinearConstraint constraint;
  private final long unit;
  private final long atStart;

  public WeightedSum(LinearConstraint constraint) {
    this.constraint = constraint;
    long divisor = 0;
    long start = 0;
    for (StepFunction part : constraint.parts()) {
      start += part.value(0);
      for (int step = 1; step < part.size() && divisor != 1; step++) {
        divisor = gcd(divisor, Math.abs(part.value(step) - part.value(step - 1)));
      }
    }
    this.unit = Math.max(1, divisor);
    this.atStart = start;
  }

  /** Whether all changes of the sum together stay within what a flow can carry. */
  public static boolean fits(LinearConstraint constraint) {
    double most = 0;
    for (StepFunction part : constraint.parts()) {
      most += (part.size() - 1) * ((double) part.range().greatest() - part.range().least());
    }
    return most < 0x1p60 || variation(constraint) < 0x1p60;
  }

  /** All changes of the sum, up and down, added up. */
  public static double variation(LinearConstraint constraint) {
    double variation = 0;
    for (StepFunction part : constraint.parts()) {
      for (int step = 1; step < part.size(); step++) {
        variation += Math.abs((double) (part.value(step) - part.value(step - 1)));
      }
    }
    return variation;
  }

  public LinearConstraint constraint() {
    return constraint;
  }

  public long unit() {
    return unit;
  }

  /** The least weight at which the constraint's bound is reached. */
  public long threshold() {
    return Math.ceilDiv(constraint.bound() - atStart, unit);
  }

  public long weightAt(int[] cut) {
    return (constraint.sumAt(cut) - atStart) / unit;
  }

  /** Whether each event weighs the same in both sums. */
  boolean hasWeightsOf(WeightedSum other) {
    List<StepFunction> mine = byProcess();
    List<StepFunction> theirs = other.byProcess();
    return mine.size() == theirs.size()
        && IntStream.range(0, mine.size())
            .allMatch(i -> sameWeights(mine.get(i), theirs.get(i), other.unit));
  }

  private List<StepFunction> byProcess() {
    return constraint.parts().stream()
        .sorted(Comparator.comparingInt(StepFunction::process))
        .toList();
  }

  private boolean sameWeights(StepFunction part, StepFunction other, long otherUnit) {
    return part.process() == other.process()
        && part.size() == other.size()
        && IntStream.range(1, part.size())
            .allMatch(
                step ->
                    part.start(step) == other.start(step)
                        && (part.value(step) - part.value(0)) / unit
                            == (other.value(step) - other.value(0)) / otherUnit);
  }

  /** The weight of each of these events. */
  public long[] weights(Events events) {
    long[] weights = constraint.weights(events);
    for (int event = 0; unit > 1 && event < weights.length; event++) {
      weights[event] /= unit;
    }
    return weights;
  }

  /** The sum's name in a proof about the run with these events. */
  public long id(Events run) {
    long id = 0;
    for (StepFunction part : constraint.parts()) {
      int beforeFirst = run.first(part.process()) - 1;
      for (int step = 1; step < part.size(); step++) {
        long change = part.value(step) - part.value(step - 1);
        id += SumId.ofEvent(beforeFirst + part.start(step), unit == 1 ? change : change / unit);
      }
    }
    return id;
  }

  private static long gcd(long a, long b) {
    return b == 0 ? a : gcd(b, a % b);
  }
}
