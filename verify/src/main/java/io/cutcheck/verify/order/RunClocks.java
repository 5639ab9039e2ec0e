package io.cutcheck.verify.order;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.limits.MeteredCache;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.Ticks;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The logical clocks of one run, which are built when first needed and shared by its questions. The
 * meter is only polled for them, so that no answer depends on which question came first. Safe to
 * share between threads.
 */
public final class RunClocks {
  private final Run run;
  private final MeteredCache<ClockSkew, HappenedBefore> orders = new MeteredCache<>(2);
  private final MeteredCache<IntList, GroupVectorClocks> groups =
      new MeteredCache<>(CheckerLimits.CLOCK_ENTRIES, GroupVectorClocks::entries);
  private List<int[]> clusters;
  private CausalSweep sweep;
  private int[] lamportTimes;
  private ChainLabels longestChain;

  public RunClocks(Run run) {
    this.run = run;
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

  /** By event, the length of the longest causal chain that ends in it. */
  synchronized int[] lamportTimes() {
    if (lamportTimes == null) {
      lamportTimes = sweep().depths(allEvents());
    }
    return lamportTimes;
  }

  /** Labels against a longest causal chain, which order nearly all events that are far apart. */
  synchronized ChainLabels longestChain(Meter meter) {
    if (longestChain == null) {
      longestChain = sweep().labels(sweep().longestChain(allEvents(), lamportTimes()), meter);
    }
    return longestChain;
  }

  private BitSet allEvents() {
    BitSet all = new BitSet();
    all.set(0, run.events());
    return all;
  }

  /** The order of the events under a bound on clock skew. */
  public HappenedBefore order(ClockSkew skew) {
    return orders.get(
        skew,
        Meter.unlimited(),
        _ -> new HappenedBefore(this, skew.bound().map(bound -> Ticks.of(run, bound))));
  }

  /** Groups of processes that talk much with each other, for a proof that names none. */
  public synchronized List<int[]> clusters() {
    if (clusters == null) {
      clusters = Stream.of(TrafficClusters.of(run)).distinct().filter(it -> it.length > 1).toList();
    }
    return clusters;
  }

  /** The vector clocks of some processes, which ascend. */
  GroupVectorClocks ofGroup(int[] group, Meter meter) {
    return groups.get(IntList.of(group), meter, own -> new GroupVectorClocks(run, group, own));
  }
}
