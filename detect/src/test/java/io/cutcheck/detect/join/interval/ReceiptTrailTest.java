package io.cutcheck.detect.join.interval;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Events;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A join on a short run misses too seldom to take a second hop. */
class ReceiptTrailTest {
  @Test
  void eachFurtherHopLearnsMoreAndNothingFalse() {
    long[] learnt = new long[3];
    for (long seed = 0; seed < 100; seed++) {
      EventOrder order = EventOrder.of(RandomRuns.withHistory(seed, 5, 40).trace());
      for (int hop = 0; hop < learnt.length; hop++) {
        ReceiptTrail trail = new ReceiptTrail(order, new RunIndexes(order.trace()));
        IntStream.range(0, 256 * hop).forEach(_ -> trail.countMiss());
        learnt[hop] += heard(trail, order);
      }
    }
    assertThat(learnt).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void sendersWithTheSameLowByteAreToldApart() {
    EventOrder order = EventOrder.of(RandomRuns.of(1, 600, 3000).trace());
    assertThat(heard(new ReceiptTrail(order, new RunIndexes(order.trace())), order)).isPositive();
  }

  private static long heard(ReceiptTrail trail, EventOrder order) {
    Events events = order.events();
    long total = 0;
    for (int event = 0; event < events.count(); event++) {
      int[] past = order.leastCutWith(event);
      int[] owner = {events.processOf(event)};
      int[] state = {events.numberOf(event)};
      for (int process = 0; process < past.length; process++) {
        int[] from = {0};
        trail.raise(owner, state, new int[] {process}, from, 1);
        if (from[0] != 0) {
          assertThat(from[0]).isBetween(1, past[process]);
        }
        total += from[0];
      }
    }
    return total;
  }
}
