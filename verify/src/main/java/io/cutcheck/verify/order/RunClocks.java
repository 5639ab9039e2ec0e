package io.cutcheck.verify.order;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.limits.MeteredCache;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.Ticks;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.IntStream;

/**
 * The logical clocks of one run, which are built when first needed and shared by its questions. The
 * meter is only polled for them, so that no answer depends on which question came first. Safe to
 * share between threads.
 */
public final class RunClocks {

  private final Run run;
  private final MeteredCache<ClockSkew, HappenedBefore> orders = new MeteredCache<>(2);
  private final MeteredCache<IntList, VectorClocks> groups;
  private CausalSweep sweep;
  private LongestChain longestChain;

  /** A longest causal chain. Its labels order nearly all events that are far apart. */
  record LongestChain(int[] events, ChainLabels labels) {}

  public RunClocks(Run run) {
    this.run = run;
    this.groups =
        new MeteredCache<>(
            CheckerLimits.scaled(CheckerLimits.CLOCK_ENTRIES, run), it -> 2L * it.entries.length);
  }

  public Run run() {
    return run;
  }

  synchronized CausalSweep sweep() {
    if (sweep == null) {
      sweep = new CausalSweep(run);
    }
    return sweep;
  }

  synchronized LongestChain longestChain(Meter meter) {
    if (longestChain == null) {
      int[] events = sweep().longestChain;
      longestChain =
          new LongestChain(events, sweep.spread(ChainLabels.blank(run, 0).with(events), meter));
    }
    return longestChain;
  }

  /** The order of the events under a bound on clock skew. */
  public HappenedBefore order(ClockSkew skew) {
    return orders.get(
        skew,
        Meter.unlimited(),
        meter ->
            skew.bound()
                .map(bound -> new Ticks(run, bound))
                .filter(ticks -> ticks.count() > 0)
                .map(ticks -> new HappenedBefore(this, ticks.count(), labels(ticks, meter)))
                .orElseGet(() -> new HappenedBefore(this, 0, null)));
  }

  private ChainLabels labels(Ticks ticks, Meter meter) {
    ChainLabels labels =
        ChainLabels.blank(run, ticks.count())
            .with(IntStream.range(run.events(), run.events() + ticks.count()).toArray());
    for (int event = 0, events = run.events(); event < events; event++) {
      labels.set(event, ticks.lastBefore(event), ticks.firstAfter(event));
    }
    return sweep().spread(labels, meter);
  }

  /** The vector clocks of some processes, which ascend. */
  VectorClocks ofGroup(int[] group, Meter meter) {
    return groups.get(IntList.of(group), meter, own -> new VectorClocks(run, group, own));
  }
}
