package io.cutcheck.verify.clock;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.Ticks;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The logical clocks of one run, which are built when first needed and shared by its questions. The
 * meter is only polled for them, so that no answer depends on which question came first. Safe to
 * share between threads.
 */
public final class RunClocks {
  /** The most entries of vector clocks that are kept, at four bytes each. */
  private static final long MOST_CLOCK_ENTRIES = 32_000_000;

  private final Run run;
  private final Map<Integer, GroupVectorClocks> groupClocks = new HashMap<>();
  private int[][] groups;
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
  public synchronized ChainLabels longestChain(Meter meter) {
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

  /** By process, the members of its group. A group whose clocks would not fit is broken up. */
  synchronized int[][] groups() {
    if (groups == null) {
      groups = TrafficClusters.of(run);
      long entries = 0;
      for (int process = 0; process < groups.length; process++) {
        int[] group = groups[process];
        long own = group[0] == process ? entriesOf(group) : 0;
        if (entries + own > MOST_CLOCK_ENTRIES) {
          IntStream.of(group).forEach(member -> groups[member] = new int[] {member});
        } else {
          entries += own;
        }
      }
    }
    return groups;
  }

  private long entriesOf(int[] group) {
    return IntStream.of(group).mapToLong(process -> run.length(process) + 1).sum() * group.length;
  }

  synchronized GroupVectorClocks ofGroup(int[] group, Meter meter) {
    return groupClocks.computeIfAbsent(group[0], _ -> new GroupVectorClocks(run, group, meter));
  }
}
