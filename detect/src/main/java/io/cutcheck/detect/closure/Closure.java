package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.Order;
import io.cutcheck.trace.Events;
import java.util.Optional;

/**
 * How much the open events of a cut can weigh (Picard 1976; Chase and Garg 1998). Work is done only
 * as far as a question needs it, and kept for the next. No answer depends on earlier questions. Not
 * safe to share between threads.
 */
public final class Closure {
  private final Order order;
  private final long[] weightOfEvent;
  private Shape shape;
  private Contraction contraction;

  /**
   * The weights are kept, not copied: don't change them afterwards. Their magnitudes must add up to
   * less than 2^62.
   */
  public Closure(Order order, long[] weightOfEvent) {
    this.order = order;
    this.weightOfEvent = weightOfEvent;
  }

  /** A cut whose open events weigh at least the bound, or empty if there is none. */
  public Optional<int[]> cutWeighingAtLeast(long bound) {
    return firstInSweep(bound)
        .or(() -> maximum() >= bound ? Optional.of(heaviestCut()) : Optional.empty());
  }

  public long maximum() {
    return solved().surplus();
  }

  /** The least cut that weighs the {@link #maximum}. */
  public int[] heaviestCut() {
    boolean[] closed = solved().reachOfSurplus();
    return trimmed(contraction.cutOf(closed));
  }

  /** A flow that proves that no cut weighs as much as the bound. */
  public Flow flow(long bound) {
    if (maximum() >= bound) {
      throw new IllegalArgumentException("a cut weighs at least " + bound);
    }
    return Expansion.of(order, shape, contraction, weightOfEvent);
  }

  private Network solved() {
    if (contraction == null) {
      shape = new Shape(order);
      contraction = new Contraction(order, shape, weightOfEvent);
      new PushRelabel(contraction.network).solve();
    }
    return contraction.network;
  }

  private Optional<int[]> firstInSweep(long bound) {
    long weight = 0;
    int done = 0;
    while (weight < bound || (done > 0 && !order.endsGroup(done - 1))) {
      if (done == order.openCount()) {
        return Optional.empty();
      }
      weight += weightOfEvent[order.eventAt(done++)];
    }
    int[] cut = order.least();
    for (int rank = 0; rank < done; rank++) {
      cut[order.events().processOf(order.eventAt(rank))]++;
    }
    return Optional.of(cut);
  }

  /** Drops the last events of each process where nothing needs them and they add no weight. */
  private int[] trimmed(int[] cut) {
    Events events = order.events();
    Edges needs = order.needs();
    int[] needed = order.least();
    for (int process = 0; process < cut.length; process++) {
      int end = needs.first(events.first(process) + cut[process]);
      for (int edge = needs.first(shape.from[process]); edge < end; edge++) {
        int target = needs.target(edge);
        int other = events.processOf(target);
        needed[other] = Math.max(needed[other], events.numberOf(target));
      }
    }
    for (int process = 0; process < cut.length; process++) {
      long dropped = 0;
      for (int state = cut[process]; state > needed[process]; state--) {
        dropped += weightOfEvent[events.event(process, state)];
        if (dropped <= 0) {
          cut[process] = state - 1;
          dropped = 0;
        }
      }
    }
    return cut;
  }
}
