package io.cutcheck.detect.closure;

import io.cutcheck.detect.formula.EventChanges;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.range.Range;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.SumId;
import io.cutcheck.trace.Events;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A linear sum as flows and proofs see it: each event has a weight, which is its change to the sum
 * in units of the greatest common divisor of all changes, and a cut weighs what its events do. See
 * {@link SumId}. Most events weigh nothing, so the weights are kept as each process's steps.
 */
public final class WeightedSum {
  private static final StepFunction NO_PART = new StepFunction(0, new int[1], new long[1]);

  private final Events events;
  private final StepFunction[] parts;
  private final long unit;
  private final long atStart;

  /** The sum of a constraint, with the events of its run. */
  public WeightedSum(LinearConstraint constraint, Events events) {
    long divisor = 0;
    for (StepFunction part : constraint.parts()) {
      for (int step = 1; step < part.size() && divisor != 1; step++) {
        divisor = gcd(divisor, Math.abs(part.value(step) - part.value(step - 1)));
      }
    }
    this.events = events;
    this.unit = Math.max(1, divisor);
    this.atStart = constraint.parts().stream().mapToLong(part -> part.value(0)).sum();
    this.parts = new StepFunction[events.processCount()];
    Arrays.fill(parts, NO_PART);
    constraint.parts().forEach(it -> parts[it.process()] = unit == 1 ? it : divided(it, unit));
  }

  /** The sum that each event changes by so much. */
  public static WeightedSum ofChanges(long[] changeOfEvent, Events events) {
    EventChanges changes = new EventChanges(events);
    for (int event = 0; event < changeOfEvent.length; event++) {
      changes.add(event, changeOfEvent[event]);
    }
    return new WeightedSum(new LinearConstraint(changes.drain(), 0, false), events);
  }

  private static StepFunction divided(StepFunction part, long divisor) {
    StepFunction.Builder builder = new StepFunction.Builder().start(part.process(), part.size());
    for (int step = 1; step < part.size(); step++) {
      builder.set(part.start(step), (part.value(step) - part.value(0)) / divisor);
    }
    return builder.build();
  }

  /** The sum in which each event has the opposite weight. */
  public WeightedSum negated() {
    var opposite = Arrays.stream(parts).filter(it -> it.size() > 1).map(it -> divided(it, -1));
    return new WeightedSum(new LinearConstraint(opposite.toList(), 0, false), events);
  }

  /** Whether all changes of the sum together stay within what a flow can carry. */
  public static boolean fits(LinearConstraint constraint) {
    return variesLessThan(constraint, 0x1p60);
  }

  /** Whether all changes of the sum, up and down, add up to less than the limit. */
  public static boolean variesLessThan(LinearConstraint constraint, double limit) {

    double variation = 0;
    for (StepFunction part : constraint.parts()) {
      for (int step = 1; step < part.size(); step++) {
        variation += Math.abs((double) (part.value(step) - part.value(step - 1)));
      }
    }
    return variation < limit;
  }

  public long unit() {
    return unit;
  }

  /** The least weight at which the sum has at least this value. */
  public long weightFor(long value) {
    return Math.ceilDiv(value - atStart, unit);
  }

  /** A process's events weigh what this changes by. Its first value means nothing. */
  StepFunction part(int process) {
    return parts[process];
  }

  /** How many events weigh anything. */
  public int changes() {
    return Arrays.stream(parts).mapToInt(part -> part.size() - 1).sum();
  }

  public long weightAt(int[] cut) {
    long weight = 0;
    for (int process = 0; process < parts.length; process++) {
      weight += parts[process].valueAt(cut[process]) - parts[process].value(0);
    }
    return weight;
  }

  /** The weights between two cuts, if each process were free of the others. */
  public Range rangeBetween(int[] least, int[] greatest, Meter meter) {
    long lightest = 0;
    long heaviest = 0;
    for (int process = 0; process < parts.length; process++) {
      StepFunction part = parts[process];
      int first = part.stepAt(least[process]);
      int last = part.stepAt(greatest[process]);
      Range range = part.rangeOfSteps(first, last);
      meter.charge(1 + last - first);
      lightest += range.least() - part.value(0);
      heaviest += range.greatest() - part.value(0);
    }
    return new Range(lightest, heaviest);
  }

  public long weightOf(int event) {
    StepFunction part = parts[events.processOf(event)];
    int state = events.numberOf(event);
    int step = part.stepAt(state);
    return part.start(step) == state ? part.value(step) - part.value(step - 1) : 0;
  }

  /** How much an event typically weighs, and never 0. */
  public double rootMeanSquare() {
    double squares = 1;
    for (StepFunction part : parts) {
      for (int step = 1; step < part.size(); step++) {
        double weight = part.value(step) - part.value(step - 1);
        squares += weight * weight;
      }
    }
    return Math.sqrt(squares / (events.count() + 1));
  }

  /** Whether each event weighs the same in both sums. */
  public boolean hasWeightsOf(WeightedSum other) {
    return IntStream.range(0, parts.length).allMatch(p -> sameSteps(parts[p], other.parts[p]));
  }

  private static boolean sameSteps(StepFunction part, StepFunction other) {
    return part.size() == other.size()
        && IntStream.range(1, part.size())
            .allMatch(
                step ->
                    part.start(step) == other.start(step)
                        && part.value(step) - part.value(0) == other.value(step) - other.value(0));
  }

  /** The sum's name in a proof. */
  public long id() {
    long id = 0;
    for (int process = 0; process < parts.length; process++) {
      StepFunction part = parts[process];
      int beforeFirst = events.first(process) - 1;
      for (int step = 1; step < part.size(); step++) {
        id +=
            SumId.ofEvent(beforeFirst + part.start(step), part.value(step) - part.value(step - 1));
      }
    }
    return id;
  }

  private static long gcd(long a, long b) {
    return b == 0 ? a : gcd(b, a % b);
  }

  int processes() {
    return parts.length;
  }
}
