package io.cutcheck.detect.closure;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Implications;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.query.proof.SumBound;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A random closure problem, and the plainest checks of answers to it. */
record WeightedOrder(EventOrder order, long[] weights, ClosureTuning tuning) {
  /** A closure counts in units of the weights' greatest common divisor. */
  WeightedOrder {
    long unit = WeightedSum.ofChanges(weights, order.events()).unit();
    weights = Arrays.stream(weights).map(weight -> weight / unit).toArray();
  }

  static WeightedOrder random(Trace trace, SplittableRandom random) {
    EventOrder order = EventOrder.of(trace);
    for (int slices = random.nextInt(3); slices > 0; slices--) {
      order = order.slice(implications(order, random)).orElse(order);
    }
    ClosureTuning small =
        new ClosureTuning(
            1 << random.nextInt(6),
            1 << random.nextInt(9),
            1 << random.nextInt(7),
            random.nextInt(40),
            random.nextInt(1, 6));
    return new WeightedOrder(
        order, weights(trace, random), random.nextInt(4) == 0 ? ClosureTuning.DEFAULT : small);
  }

  private static Implications implications(EventOrder order, SplittableRandom random) {
    Trace trace = order.trace();
    Events events = trace.events();
    Implications implications = new Implications(events);
    int edges = random.nextInt(2 + events.count() / (4 << random.nextInt(5)));
    for (; edges > 0; edges--) {
      int rank = random.nextInt(events.count());
      int event = trace.eventAt(rank);
      int nearby = Math.clamp(rank + random.nextInt(-12, 13), 0, events.count() - 1);
      boolean last = events.numberOf(event) == events.countOf(events.processOf(event));
      implications.add(event, last || random.nextBoolean() ? trace.eventAt(nearby) : event + 1);
    }
    int process = random.nextInt(events.processCount());
    int margin = random.nextInt(events.countOf(process) / 3 + 1);
    implications.atLeast(process, random.nextBoolean() ? margin : 0);
    implications.atMost(process, events.countOf(process) - (random.nextBoolean() ? margin : 0));
    return implications;
  }

  /** Noise, or amounts in flight; dense or sparse; with many ties or near the limit on size. */
  private static long[] weights(Trace trace, SplittableRandom random) {
    long[] weights = new long[trace.events().count()];
    Messages messages = trace.messages();
    long[] sizes = {1, 1, 100, (1L << 61) / (weights.length + 2L * messages.count() + 1)};
    long size = sizes[random.nextInt(sizes.length)];
    int oneIn = random.nextBoolean() ? 1 : random.nextInt(2, 12);
    int kind = random.nextInt(3);
    for (int event = 0; kind != 0 && event < weights.length; event++) {
      weights[event] = random.nextInt(oneIn) == 0 ? random.nextLong(-size, size + 1) : 0;
    }
    for (int message = 0; kind != 1 && message < messages.count(); message++) {
      if (messages.receiveEvent(message) != Messages.LOST && random.nextInt(oneIn) == 0) {
        long amount = random.nextLong(size + 1);
        weights[messages.sendEvent(message)] += amount;
        weights[messages.receiveEvent(message)] -= amount;
      }
    }
    return weights;
  }

  WeightedSum sum() {
    return WeightedSum.ofChanges(weights, order.events());
  }

  MaximumClosure closure() {
    return new MaximumClosure(order, sum(), tuning, Meter.unlimited());
  }

  boolean isCut(int[] cut) {
    Events events = order.events();
    for (int process = 0; process < cut.length; process++) {
      if (cut[process] < order.least()[process] || cut[process] > order.greatest()[process]) {
        return false;
      }
    }
    Edges needs = order.needs();
    for (int event = 0; event < weights.length; event++) {
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        if (events.isIn(event, cut) && !events.isIn(needs.target(edge), cut)) {
          return false;
        }
      }
    }
    return true;
  }

  long weightOf(int[] cut) {
    long sum = 0;
    for (int event = 0; event < weights.length; event++) {
      sum += order.events().isIn(event, cut) ? weights[event] : 0;
    }
    return sum;
  }

  /** The ceiling outside the windows, and in each window the bound that its flow gives. */
  long boundProvedBy(MaximumClosure.NotReached proof) {
    List<SumBound.Window> windows = proof.windows();
    if (proof.chain().length == 0 && !windows.isEmpty()) {
      return boundIn(order.least(), order.greatest(), windows.getFirst().flow());
    }
    Timeline timeline = order.timeline();
    TickCeiling ceiling = new TickCeiling(order, sum(), new PartTotals());
    BitSet inWindow = new BitSet();
    long bound = Long.MIN_VALUE;
    for (SumBound.Window window : windows) {
      inWindow.set(window.firstTick(), window.lastTick() + 1);
      bound =
          Math.max(
              bound,
              boundIn(
                  timeline.leastFrom(window.firstTick()),
                  timeline.greatestUpTo(window.lastTick()),
                  window.flow()));
    }
    for (int tick = inWindow.nextClearBit(0);
        tick <= timeline.lastTick();
        tick = inWindow.nextClearBit(tick + 1)) {
      bound = Math.max(bound, ceiling.at(tick));
    }
    return bound;
  }

  private long boundIn(int[] least, int[] greatest, Flow flow) {
    Events events = order.events();
    Edges needs = order.needs();
    long[] shifted = weights.clone();
    for (int arc = 0; arc < flow.arcs(); arc++) {
      int from = flow.from()[arc];
      int to = flow.to()[arc];
      boolean isImplied =
          IntStream.range(needs.first(from), needs.first(from + 1))
                  .anyMatch(edge -> needs.target(edge) == to)
              || order.isWholeRun() && events.isIn(to, order.leastCutWith(from));
      assertThat(
              isImplied
                  && flow.amounts()[arc] > 0
                  && events.isIn(from, greatest)
                  && !events.isIn(to, least))
          .as("arc %d is allowed", arc)
          .isTrue();
      shifted[from] -= flow.amounts()[arc];
      shifted[to] += flow.amounts()[arc];
    }
    int[] start = order.least();
    long bound = weightOf(start);
    for (int process = 0; process < least.length; process++) {
      if (least[process] > greatest[process]) {
        return Long.MIN_VALUE;
      }
      long sum = 0;
      long most = Long.MIN_VALUE;
      for (int state = start[process]; state <= greatest[process]; state++) {
        boolean moved = state > start[process];
        sum += moved ? shifted[events.event(process, state)] : 0;
        boolean forbidden = moved && order.forbiddenAfter().get(events.event(process, state));
        most = state < least[process] || forbidden ? most : Math.max(most, sum);
      }
      bound = Math.addExact(bound, most);
    }
    return bound;
  }
}
