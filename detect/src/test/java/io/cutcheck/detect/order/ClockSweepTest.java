package io.cutcheck.detect.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clocks of several words, with columns of many widths, against each event's whole past. */
class ClockSweepTest {
  private static final int RUNS = Integer.getInteger("runs", 80);

  @Test
  void itKnowsThePastOfEachEvent() {
    for (int seed = 0; seed < RUNS; seed++) {
      Random random = new Random(seed);
      RandomRun run = RandomRuns.withHistory(seed, 2 + random.nextInt(40), 1 + random.nextInt(700));
      Trace plain = run.trace();
      EventOrder order =
          EventOrder.of(seed % 3 == 0 ? plain.withSkew(BigDecimal.valueOf(60)) : plain);
      Events events = order.events();
      BitSet followed = BitSet.valueOf(new long[] {seed % 2 == 0 ? -1 : random.nextLong()});
      int[] asked =
          IntStream.range(0, plain.events().count())
              .filter(it -> followed.get(events.processOf(it)))
              .toArray();
      BitSet[] pasts = pastsOf(order);
      ClockSweep sweep = new ClockSweep(order, IntStream.of(asked));
      List<Integer> visited = new ArrayList<>();
      sweep.run(
          Meter.unlimited(),
          event -> {
            visited.add(event);
            assertThat(IntStream.of(asked).filter(it -> sweep.has(it) != pasts[event].get(it)))
                .as("before %d in %s", event, run.recipe())
                .isEmpty();
          });
      assertThat(visited).hasSize(plain.events().count());
    }
  }

  private static BitSet[] pastsOf(EventOrder order) {
    Edges needs = order.needs();
    BitSet[] pasts = new BitSet[order.events().count()];
    for (int event : order.sweep()) {
      pasts[event] = new BitSet();
      pasts[event].set(event);
      if (order.events().numberOf(event) > 1) {
        pasts[event].or(pasts[event - 1]);
      }
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        pasts[event].or(pasts[needs.target(edge)]);
      }
    }
    return pasts;
  }
}
