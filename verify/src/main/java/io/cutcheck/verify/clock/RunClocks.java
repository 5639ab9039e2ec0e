package io.cutcheck.verify.clock;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.Ticks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;

/**
 * The logical clocks of one run, which are built when first needed and shared by its questions. The
 * meter is only polled for them, so that no answer depends on which question came first. Safe to
 * share between threads.
 */
public final class RunClocks {
  /** The most entries of vector clocks that are kept, at four bytes each. */
  static final long MOST_CLOCK_ENTRIES = 24_000_000;

  private final Run run;
  private final Map<IntArrayList, GroupVectorClocks> groups = new HashMap<>();
  private long clockEntries;
  private int[] lamportTimes;
  private ChainLabels longestChain;
  private BigDecimal skew;
  private Ticks ticks;
  private ChainLabels tickLabels;

  public RunClocks(Run run) {
    this.run = run;
  }

  public Run run() {
    return run;
  }

  /** By event, the length of the longest causal chain that ends in it. */
  public synchronized int[] lamportTimes() {
    if (lamportTimes == null) {
      int[] times = new int[run.events()];
      ChainLabels.pullForwards(run, times, 0, times.length, 1);
      lamportTimes = times;
    }
    return lamportTimes;
  }

  /** Labels against a longest causal chain, which order nearly all events that are far apart. */
  synchronized ChainLabels longestChain(Meter meter) {
    if (longestChain == null) {
      longestChain = ChainLabels.ofEvents(run, findLongestChain(), meter);
    }
    return longestChain;
  }

  private int[] findLongestChain() {
    int[] times = lamportTimes();
    int event = 0;
    for (int other = 1; other < times.length; other++) {
      event = times[other] > times[event] ? other : event;
    }
    int[] chain = new int[times.length == 0 ? 0 : times[event]];
    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    for (int time = chain.length; time > 0; time--) {
      chain[time - 1] = event;
      // Following a message where there is a choice takes the chain past more processes.
      int previous = -1;
      for (int slot = firstReceipts[event]; slot < firstReceipts[event + 1]; slot++) {
        previous = times[sends[slot]] == time - 1 ? Math.max(previous, sends[slot]) : previous;
      }
      event = previous >= 0 ? previous : event - 1;
    }
    return chain;
  }

  /** The ticks of a bound on clock skew. Only those of the last bound asked for are kept. */
  public synchronized Ticks ticks(BigDecimal bound) {
    if (!bound.equals(skew)) {
      ticks = Ticks.of(run, bound);
      tickLabels = null;
      skew = bound;
    }
    return ticks;
  }

  synchronized ChainLabels tickLabels(BigDecimal bound, Meter meter) {
    ticks(bound);
    if (tickLabels == null) {
      tickLabels = ChainLabels.ofTicks(run, ticks, meter);
    }
    return tickLabels;
  }

  synchronized GroupVectorClocks ofGroup(int[] processes, Meter meter) {
    GroupVectorClocks clocks = groups.get(IntArrayList.wrap(processes));
    if (clocks == null) {
      long entries = entriesOf(processes);
      if (clockEntries + entries > MOST_CLOCK_ENTRIES) {
        groups.clear();
        clockEntries = 0;
      }
      clocks = new GroupVectorClocks(run, processes, meter);
      groups.put(IntArrayList.wrap(processes), clocks);
      clockEntries += entries;
    }
    return clocks;
  }

  long entriesOf(int[] group) {
    long states = 0;
    for (int process : group) {
      states += run.length(process) + 1;
    }
    return states * group.length;
  }
}
