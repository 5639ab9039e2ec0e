package io.cutcheck.verify.sums;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.RunClocks;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm.Constant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A flow may join any two events, so a forger may too. */
class ArcCheckTest {
  @ParameterizedTest
  @ValueSource(strings = {"inf", "5.5"})
  void anArcCountsOnlyIfEveryCutWithItsStartHasItsEnd(String bound) {
    ClockSkew skew = ClockSkew.parse(bound);
    Meter meter = Meter.unlimited();
    for (int seed = 0; seed < 20; seed++) {
      Trace trace = RandomRuns.withHistory(seed, 4, 20).trace();
      List<int[]> cuts = new BruteForce(trace, skew).cuts();
      var run = new Run(trace);
      var whole = CutInterval.whole(new RunClocks(run).order(skew));
      var arcs = new ArcCheck(whole, new ConjunctSlice(Constant.ONE, meter), meter);
      for (int from = 0; from < run.events(); from++) {
        for (int to = 0; to < run.events(); to++) {
          assertThat(from == to || arcs.isImplied(from, to))
              .as("from %d to %d, with seed %d", from, to, seed)
              .isEqualTo(implies(from, to, cuts, run));
        }
      }
    }
  }

  private static boolean implies(int from, int to, List<int[]> cuts, Run run) {
    return cuts.stream().allMatch(cut -> !run.isIn(from, cut) || run.isIn(to, cut));
  }
}
