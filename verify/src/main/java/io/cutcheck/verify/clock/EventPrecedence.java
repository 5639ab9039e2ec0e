package io.cutcheck.verify.clock;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells exactly whether one event precedes another, for one question. It tries the cheap clocks
 * first, and then walks back from the later event. A process whose events have cost too many walks
 * gets labels of its own, which answer for it at once.
 */
public final class EventPrecedence {
  private static final int MOST_LABELLED_PROCESSES = 2;
  private static final int STEPS_PER_EVENT = 4;

  private final RunClocks clocks;
  private final Run run;
  private final ClockSkew skew;
  private final Meter meter;
  private final List<ChainLabels> processLabels = new ArrayList<>();
  private final IntArrayList labelledProcesses = new IntArrayList();
  private final long[] walked;

  /** By process, one more than the last event that the present walk has reached; or 0. */
  private final int[] reached;

  private final IntArrayList queue = new IntArrayList();
  private int[][] groupOf;
  private int[] memberOf;
  private GroupVectorClocks[] groupClocks;
  private List<ChainLabels> sharedChains;
  private ChainLabels[] chains;
  private int[] times;

  public EventPrecedence(RunClocks clocks, ClockSkew skew, Meter meter) {
    this.clocks = clocks;
    this.run = clocks.run();
    this.skew = skew;
    this.meter = meter;
    this.walked = new long[run.processes()];
    this.reached = new int[run.processes()];
  }

  Run run() {
    return run;
  }

  /** The labels for the bound on skew, if there is one: they hold order that messages don't. */
  List<ChainLabels> skewChain() {
    return skew.bound().map(bound -> clocks.tickLabels(bound, meter)).stream().toList();
  }

  /** The labels that all questions share: those for skew, if any, then those of a longest chain. */
  public List<ChainLabels> sharedChains() {
    if (sharedChains == null) {
      sharedChains = new ArrayList<>(skewChain());
      sharedChains.add(clocks.longestChain(meter));
    }
    return sharedChains;
  }

  /** The shared labels, then those of single processes. The array is replaced when they change. */
  ChainLabels[] chains() {
    if (chains == null) {
      List<ChainLabels> all = new ArrayList<>(sharedChains());
      all.addAll(processLabels);
      chains = all.toArray(ChainLabels[]::new);
    }
    return chains;
  }

  public int[] lamportTimes() {
    if (times == null) {
      times = clocks.lamportTimes();
    }
    return times;
  }

  public boolean hasSkew() {
    return skew.isBounded();
  }

  /** Whether the two are one process, or have vector clocks together. */
  public boolean areGrouped(int process, int other) {
    if (groupOf == null) {
      groupOf = clocks.groups();
      groupClocks = new GroupVectorClocks[groupOf.length];
      memberOf = new int[groupOf.length];
      Arrays.setAll(memberOf, member -> Arrays.binarySearch(groupOf[member], member));
    }
    return groupOf[process] == groupOf[other];
  }

  /** The vector clocks of the group that has these two different processes, or null. */
  GroupVectorClocks clocksOf(int process, int other) {
    if (!areGrouped(process, other)) {
      return null;
    }
    if (groupClocks[process] == null) {
      groupClocks[process] = clocks.ofGroup(groupOf[process], meter);
    }
    return groupClocks[process];
  }

  /** The process's number in its group. */
  int memberOf(int process) {
    return memberOf[process];
  }

  /** The last state of the hub that its group's clocks put in the event's past, or 0. */
  public int pastOn(int hub, int event) {
    int process = run.processOf(event);
    int state = event - run.first(process) + 1;
    GroupVectorClocks group = process == hub ? null : clocksOf(hub, process);
    return group != null
        ? group.known(memberOf[process], state, memberOf[hub])
        : process == hub ? state : 0;
  }

  /** The first state of the hub that they put in its future, or {@link ChainLabels#NEVER}. */
  public int futureOn(int hub, int event) {
    int process = run.processOf(event);
    int state = event - run.first(process) + 1;
    GroupVectorClocks group = process == hub ? null : clocksOf(hub, process);
    if (group == null) {
      return process == hub ? state : ChainLabels.NEVER;
    }
    int last =
        group.lastKnowingAtMost(memberOf[hub], 0, run.length(hub), memberOf[process], state - 1);
    return last == run.length(hub) ? ChainLabels.NEVER : last + 1;
  }

  /** The language's {@code before}, for a state of each of two processes. */
  public boolean isBefore(int process, int state, int laterProcess, int laterState) {
    if (state == 0 || laterState == 0 || process == laterProcess) {
      return state < laterState;
    }
    int earlier = run.first(process) + state - 1;
    int later = run.first(laterProcess) + laterState - 1;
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
    ChainLabels chain = sharedChains.getLast();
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
  void noteWalk(int process, long events) {
    walked[process] += events;
    if (walked[process] > 2L * run.events() && !labelledProcesses.contains(process)) {
      meter.charge(2L * STEPS_PER_EVENT * run.events());
      if (processLabels.size() == MOST_LABELLED_PROCESSES) {
        processLabels.removeFirst();
        labelledProcesses.removeInt(0);
      }
      int[] own = IntStream.range(run.first(process), run.first(process + 1)).toArray();
      processLabels.add(ChainLabels.ofEvents(run, own, meter));
      labelledProcesses.add(process);
      chains = null;
      Arrays.fill(walked, 0);
    }
  }
}
