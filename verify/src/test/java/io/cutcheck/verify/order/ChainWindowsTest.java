package io.cutcheck.verify.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Windows are just the spans of their cuts, and anything but a chain is turned down. */
class ChainWindowsTest {
  /** The window between the two would have no cuts, and a forged flow in it crashed the checker. */
  @Test
  void anEventDoesNotFollowItself() {
    var clocks = new RunClocks(new Run(RandomRuns.withHistory(1036, 5, 24).trace()));
    for (String skew : List.of("inf", "7")) {
      CutInterval whole = CutInterval.whole(clocks.order(ClockSkew.parse(skew)));
      assertThat(ChainWindows.of(whole, new int[] {5, 5}, Meter.unlimited())).isEmpty();
    }
  }

  /** A tick stands for no event of the run, so brute force has none: closures are the reference. */
  @Test
  void underSkewAgreeWithClosures() {
    int chains = 0;
    for (int seed = 0; seed < 2000; seed++) {
      var clocks = new RunClocks(new Run(RandomRuns.withHistory(seed % 50, 3, 24).trace()));
      HappenedBefore order = clocks.order(ClockSkew.parse("7"));
      CutInterval whole = CutInterval.whole(order);
      Meter meter = Meter.unlimited();
      int[] chain = new Random(seed).ints(3, 0, (int) whole.width()).distinct().toArray();
      boolean isChain =
          IntStream.range(1, chain.length)
              .allMatch(
                  i -> order.isIn(chain[i - 1], whole.with(meter, chain[i]).orElseThrow().lower()));
      Optional<ChainWindows> windows = ChainWindows.of(whole, chain, meter);
      assertThat(windows.isPresent()).as("seed " + seed).isEqualTo(isChain);
      for (int window = 0; isChain && window <= chain.length; window++) {
        int[] outside = Arrays.copyOfRange(chain, window, chain.length);
        CutInterval own =
            whole
                .with(meter, Arrays.copyOf(chain, window))
                .flatMap(it -> it.without(meter, outside))
                .orElseThrow();
        assertThat(windows.get().span(window, window).lower()).isEqualTo(own.lower());
        assertThat(windows.get().span(window, window).upper()).isEqualTo(own.upper());
      }
      chains += isChain && order.hasTicks() ? 1 : 0;
    }
    assertThat(chains).isGreaterThan(100);
  }

  @Test
  void agreeWithBruteForce() {
    int chains = 0;
    int others = 0;
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      Trace trace = RandomRuns.tiny(seed).trace();
      var order = new RunClocks(new Run(trace)).order(ClockSkew.UNBOUNDED);
      int events = order.run().events();
      List<int[]> all =
          new BruteForce(trace)
              .cuts().stream().map(cut -> Arrays.copyOf(cut, cut.length + 1)).toList();
      CutInterval whole = CutInterval.whole(order);
      CutInterval cuts =
          seed % 2 == 0
              ? whole
              : whole.with(Meter.unlimited(), random.nextInt(events)).orElseThrow();
      List<int[]> inside =
          all.stream()
              .filter(
                  cut -> IntStream.range(0, cut.length).allMatch(p -> cut[p] >= cuts.lower()[p]))
              .toList();
      int[] chain = random.ints(3, 0, events).distinct().toArray();
      boolean isChain =
          IntStream.range(1, chain.length)
              .allMatch(
                  i ->
                      inside.stream()
                          .allMatch(
                              cut -> order.isIn(chain[i - 1], cut) || !order.isIn(chain[i], cut)));

      Optional<ChainWindows> windows = ChainWindows.of(cuts, chain, Meter.unlimited());

      assertThat(windows.isPresent()).as("seed " + seed).isEqualTo(isChain);
      for (int window = 0; isChain && window <= chain.length; window++) {
        int count = window;
        List<int[]> own =
            inside.stream()
                .filter(cut -> IntStream.of(chain).filter(e -> order.isIn(e, cut)).count() == count)
                .toList();
        assertThat(windows.get().occupied().get(window)).isEqualTo(!own.isEmpty());
        for (int p = 0; !own.isEmpty() && p < order.processes(); p++) {
          int process = p;
          var states = own.stream().mapToInt(cut -> cut[process]).summaryStatistics();
          assertThat(windows.get().span(window, window).lower()[p]).isEqualTo(states.getMin());
          assertThat(windows.get().span(window, window).upper()[p]).isEqualTo(states.getMax());
        }
      }
      chains += isChain ? 1 : 0;
      others += isChain ? 0 : 1;
    }
    assertThat(Math.min(chains, others)).isGreaterThan(200);
  }
}
