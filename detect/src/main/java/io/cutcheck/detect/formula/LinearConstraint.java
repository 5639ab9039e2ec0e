package io.cutcheck.detect.formula;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import java.util.List;

/**
 * A sum with one part for each process, which is at least the bound or, if {@code exact}, equal to
 * it. Messages in flight are part of it too: a send adds its weight, and its receive takes it away.
 */
public record LinearConstraint(List<StepFunction> parts, long bound, boolean exact) {
  public long sumAt(int[] cut) {
    return parts.stream().mapToLong(part -> part.valueAt(cut[part.process()])).sum();
  }

  /** How many events change the sum. */
  public int changes() {
    return parts.stream().mapToInt(part -> part.size() - 1).sum();
  }

  /** The sum can be no greater, even if every process were free of the others. */
  public long ceiling() {
    return parts.stream().mapToLong(part -> part.range().greatest()).sum();
  }

  /** As {@link #ceiling}, for the cuts from this one on. */
  public long ceilingFrom(int[] least, Meter meter) {
    long total = 0;
    for (StepFunction part : parts) {
      long greatest = Long.MIN_VALUE;
      for (int step = part.stepAt(least[part.process()]); step < part.size(); step++) {
        greatest = Math.max(greatest, part.value(step));
      }
      meter.charge(part.size());
      total += greatest;
    }
    return total;
  }

  /** By how much each event changes the sum. */
  public long[] weights(Events events) {
    long[] weights = new long[events.count()];
    for (StepFunction part : parts) {
      part.addChanges(1, weights, events.first(part.process()));
    }
    return weights;
  }
}
