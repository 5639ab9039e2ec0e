package io.cutcheck.detect.sum;

import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.order.EventOrder;
import java.util.Arrays;
import java.util.Optional;

/**
 * Equality by intermediate values (Mittal and Garg 2001). On the way from a cut where a sum is too
 * low to one where it is too high, it must take the value if no event changes it by more than 1.
 * With larger steps the question is NP-complete, but the way often meets the value all the same.
 */
public final class ExactSumSearch {
  private ExactSumSearch() {}

  /** A cut at which the sum equals its bound, on the way to either of two cuts. */
  public static Optional<int[]> between(
      EventOrder order, LinearConstraint linear, int[] one, int[] other) {
    int[] meet = new int[one.length];
    Arrays.setAll(meet, process -> Math.min(one[process], other[process]));
    long[] weights = linear.weights(order.events());
    return upTo(order, linear, weights, meet, one)
        .or(() -> upTo(order, linear, weights, meet, other));
  }

  private static Optional<int[]> upTo(
      EventOrder order, LinearConstraint linear, long[] weights, int[] from, int[] to) {
    int[] cut = from.clone();
    long sum = linear.sumAt(cut);
    for (int rank = 0; rank < order.openCount(); rank++) {
      if (sum == linear.bound() && (rank == 0 || order.endsGroup(rank - 1))) {
        break;
      }
      int event = order.eventAt(rank);
      if (order.events().isIn(event, to) && !order.events().isIn(event, from)) {
        cut[order.events().processOf(event)]++;
        sum += weights[event];
      }
    }
    return sum == linear.bound() ? Optional.of(cut) : Optional.empty();
  }
}
