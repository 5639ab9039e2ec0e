package io.cutcheck.detect.sum;

import io.cutcheck.detect.closure.LowSumScheduler;
import io.cutcheck.detect.closure.MaximumClosure;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Whether a linear sum can reach a bound (Chase and Garg 1998). The last closure is kept, as suites
 * ask several thresholds of one sum; its answers don't depend on what it was asked before.
 */
public final class SumSolver {
  private EventOrder order;
  private List<StepFunction> parts;
  private MaximumClosure closure;

  /** Whether all changes of the sum together stay within what a flow can carry. */
  public static boolean accepts(LinearConstraint linear) {
    double variation = 0;
    for (StepFunction part : linear.parts()) {
      variation += (part.size() - 1) * ((double) part.range().greatest() - part.range().least());
    }
    return variation < 0x1p60 || variation(linear) < 0x1p60;
  }

  /** All changes of the sum, up and down, added up. */
  public static double variation(LinearConstraint linear) {
    double variation = 0;
    for (StepFunction part : linear.parts()) {
      for (int step = 1; step < part.size(); step++) {
        variation += Math.abs((double) (part.value(step) - part.value(step - 1)));
      }
    }
    return variation;
  }

  public Optional<int[]> cutReaching(EventOrder within, LinearConstraint linear) {
    return closureOf(within, linear).cutWeighingAtLeast(openBound(within, linear));
  }

  public int[] heaviestCut(EventOrder within, LinearConstraint linear) {
    return closureOf(within, linear).heaviestCut();
  }

  public List<Integer> lowestTicks(EventOrder within, LinearConstraint linear, int count) {
    return closureOf(within, linear).lowestTicks(count);
  }

  /** The events of a whole run, in an order in which the sum never reaches its bound. */
  public static Optional<int[]> scheduleBelow(EventOrder whole, LinearConstraint linear) {
    return LowSumScheduler.below(whole, linear.weights(whole.events()), openBound(whole, linear));
  }

  /** The flow between processes that shows that {@link #cutReaching} is empty. */
  public Flow flowBelow(EventOrder within, LinearConstraint linear) {
    var flow = closureOf(within, linear).flow(openBound(within, linear));
    Events events = within.events();
    Edges needs = within.needs();
    IntArrayList from = new IntArrayList();
    IntArrayList to = new IntArrayList();
    LongArrayList amounts = new LongArrayList();
    for (int event = 0; event < events.count(); event++) {
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        if (flow.alongEdge(edge) > 0
            && events.processOf(needs.target(edge)) != events.processOf(event)) {
          from.add(event);
          to.add(needs.target(edge));
          amounts.add(flow.alongEdge(edge));
        }
      }
    }
    return new Flow(from.toIntArray(), to.toIntArray(), amounts.toLongArray());
  }

  private static long openBound(EventOrder within, LinearConstraint linear) {
    return linear.bound() - linear.sumAt(within.least());
  }

  private MaximumClosure closureOf(EventOrder within, LinearConstraint linear) {
    List<StepFunction> asked = linear.parts();
    if (within != order
        || asked.size() != parts.size()
        || !IntStream.range(0, asked.size()).allMatch(i -> asked.get(i).sameAs(parts.get(i)))) {
      order = null; // so that the old one can be collected, and is not trusted if this fails
      closure = null;
      closure = new MaximumClosure(within, linear.weights(within.events()));
      parts = asked;
      order = within;
    }
    return closure;
  }
}
