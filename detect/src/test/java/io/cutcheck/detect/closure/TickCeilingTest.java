package io.cutcheck.detect.closure;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TickCeilingTest {
  /** Weights that mostly fall keep many states in the running at once. */
  @Test
  void isTheSumOfEachProcessHeaviestStateAtThatTick() {
    Seeds.fresh(
        100,
        seed -> {
          SplittableRandom random = new SplittableRandom(seed);
          EventOrder order = EventOrder.of(RandomRuns.medium(seed).trace());
          Events events = order.events();
          Timeline timeline = order.timeline();
          long[] weights = random.longs(events.count(), -20, random.nextInt(0, 22)).toArray();
          WeightedSum sum = WeightedSum.ofChanges(weights, events);
          TickCeiling ceiling = new TickCeiling(order, sum, new PartTotals());

          for (int tick = 0; tick <= timeline.lastTick(); tick++) {
            int[] least = timeline.leastFrom(tick);
            int[] greatest = timeline.greatestUpTo(tick);
            long expected = 0;
            for (int process = 0; process < least.length; process++) {
              long weight = 0;
              long heaviest = Long.MIN_VALUE;
              for (int state = 0; state <= greatest[process]; state++) {
                weight += state == 0 ? 0 : weights[events.event(process, state)];
                heaviest = state < least[process] ? heaviest : Math.max(heaviest, weight);
              }
              expected += heaviest;
            }
            assertThat(ceiling.at(tick) * sum.unit()).as("tick %d", tick).isEqualTo(expected);
          }
        });
  }

  @Test
  void isTheSameWhenMadeFromThatOfAnotherSum() {
    Seeds.fresh(
        30,
        seed -> {
          SplittableRandom random = new SplittableRandom(seed);
          Trace trace = RandomRuns.of(seed, 8, 200).trace();
          WeightedOrder first = WeightedOrder.random(trace, random);
          List<WeightedSum> sources =
              List.of(first.sum(), WeightedOrder.random(trace, random).sum());
          int[] sourceOf = new int[trace.events().processCount()];
          PartTotals carried = new PartTotals();
          for (int round = 0; round < 10; round++) {
            sourceOf[random.nextInt(sourceOf.length)] ^= 1;
            List<StepFunction> parts =
                IntStream.range(0, sourceOf.length)
                    .mapToObj(it -> sources.get(sourceOf[it]).part(it))
                    .filter(it -> it.size() > 1)
                    .toList();
            var sum = new WeightedSum(new LinearConstraint(parts, 0, false), trace.events());
            TickCeiling made = new TickCeiling(first.order(), sum, carried);
            TickCeiling fresh = new TickCeiling(first.order(), sum, new PartTotals());
            for (int tick = 0; tick <= first.order().timeline().lastTick(); tick++) {
              assertThat(made.at(tick)).as("tick %d", tick).isEqualTo(fresh.at(tick));
            }
          }
        });
  }
}
