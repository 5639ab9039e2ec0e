package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.SumId;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.TermBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A weight for each event, with no common divisor and the first that is not 0 positive. The weight
 * of a cut is that of its events. Two sums that differ by a factor and a constant have equal
 * weights.
 */
public final class EventWeights {
  private final int[] events;
  private final long[] weights;
  private final long id;
  private GroundTerm total;

  /** Takes the arrays over. The events ascend. */
  EventWeights(int[] events, long[] weights) {
    this.events = events;
    this.weights = weights;
    long hash = 0;
    for (int i = 0; i < events.length; i++) {
      hash += SumId.ofEvent(events[i], weights[i]);
    }
    this.id = hash;
  }

  /** The name that derivations use. It only finds candidates: equality does not rely on it. */
  public long id() {
    return id;
  }

  /** The greatest weight times the factor, or 0 if that is more. */
  public long greatest(long factor) {
    return LongStream.of(weights).map(it -> Math.multiplyExact(it, factor)).reduce(0, Math::max);
  }

  /** The weight of the cut, as a sum of one local for each process. */
  public GroundTerm total(Run run, Meter meter) {
    if (total == null) {
      meter.charge(events.length);
      List<Part> parts = new ArrayList<>();
      for (int next = 0; next < events.length; ) {
        int process = run.processOf(events[next]);
        int found = Arrays.binarySearch(events, next, events.length, run.first(process + 1));
        int end = found < 0 ? ~found : found;
        parts.add(new Part(1, addUp(process, run.first(process), next, end)));
        next = end;
      }

      total = new TermBuilder(meter).sum(0, parts);
    }
    return total;
  }

  private GroundTerm addUp(int process, int firstEvent, int start, int end) {
    int[] states = new int[end - start + 1];
    long[] sums = new long[states.length];
    long sum = 0;
    for (int piece = 1; piece < states.length; piece++) {
      states[piece] = events[start + piece - 1] - firstEvent + 1;
      sums[piece] = sum = Math.addExact(sum, weights[start + piece - 1]);
    }
    return Local.of(process, states, sums, 0, end - start);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof EventWeights it
        && id == it.id
        && (it == this || Arrays.equals(events, it.events) && Arrays.equals(weights, it.weights));
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }
}
