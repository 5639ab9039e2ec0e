package io.cutcheck.detect.sum;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Events;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Looks for a cut with an exact sum by doing and undoing single events, never straying far from the
 * value. Near a cut of a large run there are so many others that this seldom takes long. The dice
 * have a fixed seed, so the walk is the same every time.
 */
final class RandomWalk {
  private static final int MOVES_PER_EVENT = 4;

  private final EventOrder order;
  private final Events events;
  private final long[] weights;
  private final int[] cut;

  RandomWalk(EventOrder order, long[] weights, int[] start) {
    this.order = order;
    this.events = order.events();
    this.weights = weights;
    this.cut = start.clone();
  }

  /** A cut that weighs so much more than the start. */
  Optional<int[]> gaining(long wanted) {
    SplittableRandom dice = new SplittableRandom(0);
    Edges neededBy = order.neededBy();
    int[] least = order.least();
    int[] greatest = order.greatest();
    long missing = wanted;
    for (long move = (long) MOVES_PER_EVENT * order.openCount(); move > 0 && missing != 0; move--) {
      int process = dice.nextInt(cut.length);
      boolean forward = dice.nextBoolean();
      if (cut[process] == (forward ? greatest : least)[process]) {
        continue;
      }
      int event = events.event(process, cut[process] + (forward ? 1 : 0));
      long after = forward ? missing - weights[event] : missing + weights[event];
      boolean near = Math.abs(after) <= Math.max(Math.abs(missing), Math.abs(weights[event]));
      if (near && allAre(forward, forward ? order.needs() : neededBy, event)) {
        cut[process] += forward ? 1 : -1;
        missing = after;
      }
    }
    return missing == 0 ? Optional.of(cut) : Optional.empty();
  }

  private boolean allAre(boolean inCut, Edges edges, int event) {
    for (int edge = edges.first(event); edge < edges.first(event + 1); edge++) {
      if (events.isIn(edges.target(edge), cut) != inCut) {
        return false;
      }
    }
    return true;
  }
}
