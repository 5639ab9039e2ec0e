package io.cutcheck.verify.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.verify.run.Run;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clocks of several longs, with fields of many widths, against each event's whole past. */
class PastSweepTest {
  private static final int RUNS = Integer.getInteger("runs", 80);

  @Test
  void itHasJustThePastOfTheProcessesThatItFollows() {
    for (int seed = 0; seed < RUNS; seed++) {
      Random random = new Random(seed);
      RandomRun logs = RandomRuns.of(seed, 2 + random.nextInt(40), 1 + random.nextInt(700));
      var run = new Run(logs.trace());
      BitSet followed = BitSet.valueOf(new long[] {seed % 2 == 0 ? -1 : random.nextLong()});
      HappenedBefore order = new RunClocks(run).order(ClockSkew.UNBOUNDED);
      var sweep = new PastSweep(order, Meter.unlimited(), followed::get);
      BitSet[] pasts = new BitSet[run.events()];
      boolean errs =
          sweep.anyEvent(
              event -> {
                pasts[event] = pastOf(event, run, pasts);
                return IntStream.range(0, run.events())
                    .anyMatch(
                        it ->
                            sweep.has(run.processOf(it), it)
                                != (pasts[event].get(it) && followed.get(run.processOf(it))));
              });
      assertThat(errs).as(logs.recipe()).isFalse();
      assertThat(pasts).doesNotContainNull();
    }
  }

  private static BitSet pastOf(int event, Run run, BitSet[] pasts) {
    var past = new BitSet();
    past.set(event);
    if (run.number(event) > 1) {
      past.or(pasts[event - 1]);
    }
    for (int slot = run.firstReceipts()[event]; slot < run.firstReceipts()[event + 1]; slot++) {
      past.or(pasts[run.sendsReceived()[slot]]);
    }
    return past;
  }
}
