package io.cutcheck.verify.sums;

import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.TermBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A weight for each event, with no common divisor and the first that is not 0 positive. The weight
 * of a cut is that of its events. Two sums that differ by a factor and a constant have equal
 * weights.
 */
public final class EventWeights {
  /** Those that have weights, in order. */
  private final List<ProcessWeights> processes;

  private GroundTerm total;

  EventWeights(List<ProcessWeights> processes) {
    this.processes = processes;
  }

  /** The events ascend. */
  static EventWeights of(int[] events, long[] weights, Run run) {
    List<ProcessWeights> processes = new ArrayList<>();
    for (int next = 0; next < events.length; ) {
      int process = run.processOf(events[next]);
      int found = Arrays.binarySearch(events, next, events.length, run.first(process + 1));
      int end = found < 0 ? ~found : found;
      processes.add(ProcessWeights.of(events, weights, next, end, run));
      next = end;
    }
    return new EventWeights(processes);
  }

  /** The name that derivations use. It only finds candidates: equality does not rely on it. */
  public long id() {
    long id = 0;
    for (ProcessWeights process : processes) {
      id += process.id();
    }
    return id;
  }

  /** The greatest weight times the factor, or 0 if that is more. */
  public long greatest(long factor) {
    return processes.stream()
        .flatMapToLong(ProcessWeights::weights)
        .map(it -> Math.multiplyExact(it, factor))
        .reduce(0, Math::max);
  }

  /** The weight of the cut, as a sum of one local for each process. */
  public GroundTerm total(Run run, Meter meter) {
    if (total == null) {
      total = new TermBuilder(run, meter).sum(0, Lists.map(processes, it -> new Part(1, it.total)));
    }
    return total;
  }

  @Override
  public boolean equals(Object other) {
    return other == this || other instanceof EventWeights it && processes.equals(it.processes);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id());
  }
}
