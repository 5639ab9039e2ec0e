package io.cutcheck.verify.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.verify.run.Run;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One instance answers so often that its quick test learns to follow messages back. */
class PrecedenceTest {
  @Test
  void theExactTestIsTheCausalPastAndTheQuickOneAPartOfIt() {
    for (int seed = 0; seed < 12; seed++) {
      var run = new Run(RandomRuns.withHistory(seed, 8, 240).trace());
      HappenedBefore order = new RunClocks(run).order(ClockSkew.UNBOUNDED);
      List<int[]> groups = seed % 2 == 0 ? List.of() : List.of(new int[] {1, 4, 6});
      var precedence = new Precedence(order, groups, Meter.unlimited());
      for (int event = 0; event < run.events(); event++) {
        compare(precedence, event);
      }
    }
  }

  private static void compare(Precedence precedence, int event) {
    Run run = precedence.order.run();
    int[] past =
        CutInterval.whole(precedence.order).with(Meter.unlimited(), event).orElseThrow().lower();
    int process = run.processOf(event);
    int state = run.number(event);
    for (int other = 0; other < run.processes(); other++) {
      for (int asked = 1; asked <= run.length(other); asked++) {
        boolean needs = asked <= past[other];
        assertThat(precedence.needs(process, state, other, asked)).isEqualTo(needs);
        assertThat(precedence.surelyNeeds(process, state, other, asked) && !needs).isFalse();
      }
    }
  }
}
