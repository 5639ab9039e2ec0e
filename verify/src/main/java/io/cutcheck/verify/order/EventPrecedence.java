package io.cutcheck.verify.order;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells exactly whether one event precedes another, for one question. It tries the cheap clocks
 * first, and then walks back from the later event. A process whose events have cost too many walks
 * gets labels of its own, which answer for it at once.
 */
public final class EventPrecedence {
  private static final int STEPS_PER_EVENT = 4;

  private final RunClocks clocks;
  private final Run run;
  private final HappenedBefore order;
  private final Meter meter;
  private final int[] first;

  // By process: its group or null, its number in that group, and the group's clocks once needed.
  private final int[][] groupOf;
  private final int[] memberOf;
  private final GroupVectorClocks[] groupClocks;

  private final List<ChainLabels> processLabels = new ArrayList<>();
  private final IntArrayList labelledProcesses = new IntArrayList();
  private final long[] walked;

  /** By process, one more than the last event that the present walk has reached; or 0. */
  private final int[] reached;

  private final IntArrayList queue = new IntArrayList();
  private ChainLabels[] chains;
  private ChainLabels longestChain;
  private int[] times;

  /**
   * @param groups disjoint sets of processes, each ascending. Those whose vector clocks would take
   *     too much memory are left out
   */
  public EventPrecedence(RunClocks clocks, ClockSkew skew, List<int[]> groups, Meter meter) {
    this.clocks = clocks;
    this.run = clocks.run();
    this.order = clocks.order(skew);
    this.meter = meter;
    this.first = IntStream.rangeClosed(0, run.processes()).map(run::first).toArray();
    this.walked = new long[run.processes()];
    this.reached = new int[run.processes()];
    this.groupOf = new int[run.processes()][];
    this.memberOf = new int[run.processes()];
    this.groupClocks = new GroupVectorClocks[run.processes()];
    long room = CheckerLimits.CLOCK_ENTRIES;
    for (int[] group : groups) {
      long entries = 2 * IntStream.of(group).mapToLong(p -> run.length(p) + 1).sum() * group.length;
      for (int member = 0; entries <= room && member < group.length; member++) {
        groupOf[group[member]] = group;
        memberOf[group[member]] = member;
      }
      room -= entries <= room ? entries : 0;
    }
  }

  HappenedBefore order() {
    return order;
  }

  /** The chains that all questions share: that of the ticks if there are any, and a longest one. */
  public List<Supplier<ChainLabels>> sharedChains() {
    Supplier<ChainLabels> longest = () -> clocks.longestChain(meter);
    return order.hasTicks() ? List.of(() -> order.tickLabels(meter), longest) : List.of(longest);
  }

  /** The shared chains, then those of single processes. */
  ChainLabels[] chains() {
    if (chains == null) {
      longestChain = clocks.longestChain(meter);
      chains =
          Stream.concat(sharedChains().stream().map(Supplier::get), processLabels.stream())
              .toArray(ChainLabels[]::new);
    }
    return chains;
  }

  int[] lamportTimes() {
    if (times == null) {
      times = clocks.lamportTimes();
    }
    return times;
  }

  /** The vector clocks of the group that has these two processes, or null. */
  GroupVectorClocks clocksOf(int process, int other) {
    int[] group = groupOf[process];
    if (group == null || group != groupOf[other]) {
      return null;
    }
    if (groupClocks[process] == null) {
      groupClocks[process] = clocks.ofGroup(group, meter);
    }
    return groupClocks[process];
  }

  /** The process's number in its group. */
  int memberOf(int process) {
    return memberOf[process];
  }

  /** The language's {@code before}, for a state of each of two processes. */
  public boolean isBefore(int process, int state, int laterProcess, int laterState) {
    if (state == 0 || laterState == 0 || process == laterProcess) {
      return state < laterState;
    }
    int earlier = first[process] + state - 1;
    int later = first[laterProcess] + laterState - 1;
    GroupVectorClocks group = clocksOf(process, laterProcess);
    if (group != null
        && group.known(memberOf[laterProcess], laterState, memberOf[process]) >= state) {
      return true;
    }
    for (ChainLabels chain : chains()) {
      if (chain.orders(earlier, later)) {
        return true;
      }
    }
    return lamportTimes()[earlier] < times[later]
        && !labelledProcesses.contains(process)
        && !labelledProcesses.contains(laterProcess)
        && walk(earlier, later);
  }

  /** Searches back from the later event, breadth first, through all that may follow the earlier. */
  private boolean walk(int earlier, int later) {
    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    ChainLabels chain = longestChain;
    int time = times[earlier];
    int past = chain.past()[earlier];
    int future = chain.future()[earlier];
    int target = run.processOf(earlier);
    int targetEnd = run.first(target + 1);
    boolean found = false;
    long events = 0;
    queue.clear();
    queue.add(later);
    for (int next = 0; next < queue.size() && !found; next++) {
      int event = queue.getInt(next);
      int process = run.processOf(event);
      int floor = Math.max(reached[process], run.first(process));
      reached[process] = Math.max(reached[process], event + 1);
      for (;
          event >= floor
              && !found
              && times[event] > time
              && chain.past()[event] >= past
              && chain.future()[event] >= future;
          event--, events++) {
        for (int slot = firstReceipts[event]; slot < firstReceipts[event + 1]; slot++) {
          found |= sends[slot] >= earlier && sends[slot] < targetEnd;
          queue.add(sends[slot]);
        }
      }
    }
    for (int i = 0; i < queue.size(); i++) {
      reached[run.processOf(queue.getInt(i))] = 0;
    }
    events += queue.size();
    meter.charge(STEPS_PER_EVENT * events);
    noteWalk(run.processOf(later), events);
    noteWalk(target, events);
    return found;
  }

  /** Labels the process once walks from or to it have cost as much as that does. */
  private void noteWalk(int process, long events) {
    walked[process] += events;
    if (walked[process] > 2L * run.events() && !labelledProcesses.contains(process)) {
      meter.charge(2L * STEPS_PER_EVENT * run.events());
      if (processLabels.size() == CheckerLimits.MOST_LABELLED_PROCESSES) {
        processLabels.removeFirst();
        labelledProcesses.removeInt(0);
      }
      int[] own = IntStream.range(run.first(process), run.first(process + 1)).toArray();
      processLabels.add(clocks.sweep().labels(own, meter));
      labelledProcesses.add(process);
      chains = null;
      Arrays.fill(walked, 0);
    }
  }
}
