package io.cutcheck.verify.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.verify.run.Run;
import org.junit.jupiter.api.Test;

/** A flow may use any arc that the order vouches for, so one arc too many proves false bounds. */
class HappenedBeforeTest {
  @Test
  void whatAnEventOrTickDirectlyNeedsIsInItsPast() {
    int arcsOfTicks = 0;
    for (int seed = 0; seed < 40; seed++) {
      var run = new Run(RandomRuns.withHistory(seed, 3, 24).trace());
      HappenedBefore order = new RunClocks(run).order(ClockSkew.parse("7"));
      for (int event = 0; order.isEvent(event); event++) {
        int[] past = CutInterval.whole(order).with(Meter.unlimited(), event).orElseThrow().lower();
        for (int needed = 0; order.isEvent(needed); needed++) {
          if (order.directlyNeeds(event, needed)) {
            assertThat(order.isIn(needed, past))
                .as("%d needs %d on seed %d", event, needed, seed)
                .isTrue();
            arcsOfTicks += event < run.events() != needed < run.events() ? 1 : 0;
          }
        }
      }
    }
    assertThat(arcsOfTicks).isGreaterThan(1_000);
  }
}
