package io.cutcheck.detect.sum;

import io.cutcheck.detect.closure.LowSumScheduler;
import io.cutcheck.detect.closure.MaximumClosure;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.SumBound;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Decides whether a linear sum can reach a bound (Chase and Garg 1998). The last closure is kept,
 * as suites ask several thresholds of one sum. Safe to share between threads.
 */
public final class SumSolver {
  /** Whether some cut satisfies a constraint. */
  public sealed interface Result {}

  public record Reached(int[] cut) implements Result {}

  public record Bounded(SumBound bound) implements Result {}

  private record Kept(EventOrder order, List<StepFunction> parts, MaximumClosure closure) {}

  private volatile Kept kept;

  /** A cut at which the sum weighs at least the threshold, or the evidence that there is none. */
  public Result reach(EventOrder order, WeightedSum sum, long threshold, Meter meter) {
    long open = threshold - sum.weightAt(order.least());
    return switch (closureOf(order, sum, meter).reach(open, meter)) {
      case MaximumClosure.Reached(int[] cut) -> new Reached(cut);
      case MaximumClosure.NotReached(int[] chain, List<SumBound.Window> windows) ->
          new Bounded(new SumBound(mixOf(order, sum), threshold - 1, chain, windows));
    };
  }

  /** The evidence for a sum that falls short even if every process is free of the others. */
  public static SumBound withoutFlow(EventOrder order, WeightedSum sum) {
    return new SumBound(mixOf(order, sum), sum.threshold() - 1, new int[0], List.of());
  }

  public int[] heaviestCut(EventOrder order, WeightedSum sum, Meter meter) {
    return closureOf(order, sum, meter).heaviestCut(meter);
  }

  /** Up to so many ticks of the order's timeline, far apart, at which the sum must be low. */
  public List<Integer> lowestTicks(EventOrder order, WeightedSum sum, int count, Meter meter) {
    return closureOf(order, sum, meter).lowestTicks(count);
  }

  /** The events of a whole run, in an order in which the sum never reaches its bound. */
  public static Optional<int[]> scheduleBelow(EventOrder whole, WeightedSum sum, Meter meter) {
    return LowSumScheduler.below(whole, sum.weights(whole.events()), sum.threshold(), meter);
  }

  private static List<SumBound.Multiple> mixOf(EventOrder order, WeightedSum sum) {
    return List.of(new SumBound.Multiple(sum.id(order.trace().events()), 1));
  }

  private MaximumClosure closureOf(EventOrder order, WeightedSum sum, Meter meter) {
    meter.charge(order.events().count());
    List<StepFunction> asked = sum.constraint().parts();
    Kept last = kept;
    if (last == null
        || last.order != order
        || asked.size() != last.parts.size()
        || !IntStream.range(0, asked.size())
            .allMatch(i -> asked.get(i).sameAs(last.parts.get(i)))) {
      Kept fresh = new Kept(order, asked, new MaximumClosure(order, sum.weights(order.events())));
      kept = fresh;
      return fresh.closure;
    }
    return last.closure;
  }
}
