package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The cuts of the case at hand: a least and a greatest state for each process. A join narrows them
 * by assumptions and takes these back in reverse order, as a constraint solver does with its trail.
 *
 * <p>{@link #propagate} draws cheap conclusions, so the bounds always hold every consistent cut
 * that meets the assumptions, and may hold more. Only {@link #hasConsistentCut} is exact.
 */
public final class CutBounds {
  /** In the trail, in place of a process: the saved values are those of a propagation. */
  private static final int PROPAGATION = -1;

  private static final int ENTRY = 4;

  private static final int EVENTS_PER_NARROWING = 128;

  private final EventOrder order;
  private final Events events;
  private final ClusterClocks clusters;
  private final Reachability reachability;
  private final int[] baseLow;
  private final int[] baseHigh;
  private final int[] low;
  private final int[] high;

  /** Entries of four: the process, its bounds before, and 1 for an assumption or 0 if implied. */
  private int[] trail = new int[256];

  private int trailSize;
  private int propagatedUpTo;

  /** Every cut of the case has a tick of the {@link Timeline} in this range. */
  private int firstTick;

  private int lastTick = Integer.MAX_VALUE;
  private Timeline timeline;

  /** The processes with an assumption, in the order of their first, and how many each has. */
  private final IntArrayList assumed = new IntArrayList();

  private final int[] assumptions;
  private final int[] narrowings;
  private int rankLimit = Integer.MAX_VALUE;

  /** Both bounds must be consistent cuts of the order. */
  public CutBounds(
      EventOrder order,
      ClusterClocks clusters,
      Reachability reachability,
      int[] least,
      int[] greatest) {
    this.order = order;
    this.events = order.events();
    this.clusters = clusters;
    this.reachability = reachability;
    this.baseLow = least;
    this.baseHigh = greatest;
    this.low = least.clone();
    this.high = greatest.clone();
    this.assumptions = new int[least.length];
    this.narrowings = new int[least.length];
  }

  public int low(int process) {
    return low[process];
  }

  public int high(int process) {
    return high[process];
  }

  /** The process's least state before any assumption. */
  public int baseLow(int process) {
    return baseLow[process];
  }

  public int baseHigh(int process) {
    return baseHigh[process];
  }

  public boolean isSingleCut() {
    return Arrays.equals(baseLow, baseHigh);
  }

  public int firstTick() {
    return firstTick;
  }

  public int lastTick() {
    return lastTick;
  }

  public int assumedProcesses() {
    return assumed.size();
  }

  /** A mark to which {@link #undoTo} can return. */
  public int mark() {
    return trailSize;
  }

  /** Assumes that the process is in one of these states. False if that leaves no cut. */
  public boolean assume(int process, int from, int to) {
    int least = Math.max(from, low[process]);
    int greatest = Math.min(to, high[process]);
    if (least > greatest || rankLimit != Integer.MAX_VALUE && rankOf(process, least) >= rankLimit) {
      return false;
    }
    save(process, low[process], high[process], 1);
    if (assumptions[process]++ == 0) {
      assumed.add(process);
    }
    low[process] = least;
    high[process] = greatest;
    return true;
  }

  public void undoTo(int mark) {
    while (trailSize > mark) {
      trailSize -= ENTRY;
      int process = trail[trailSize];
      if (process == PROPAGATION) {
        firstTick = trail[trailSize + 1];
        lastTick = trail[trailSize + 2];
        propagatedUpTo = trail[trailSize + 3];
      } else {
        low[process] = trail[trailSize + 1];
        high[process] = trail[trailSize + 2];
        if (trail[trailSize + 3] == 1 && --assumptions[process] == 0) {
          assumed.popInt();
        }
      }
    }
  }

  /** Narrows other processes by the assumptions made since last time. False if no cut is left. */
  public boolean propagate() {
    int start = propagatedUpTo;
    int end = trailSize;
    if (start == end) {
      return true;
    }
    save(PROPAGATION, firstTick, lastTick, start);
    for (int entry = start; entry < end; entry += ENTRY) {
      int process = trail[entry];
      if (process != PROPAGATION
          && trail[entry + 3] == 1
          && !(narrowGroup(process) && narrowTicks(process))) {
        return false;
      }
    }
    for (int i = 0; i < assumed.size(); i++) {
      narrowByTicks(assumed.getInt(i));
    }
    propagatedUpTo = trailSize;
    return true;
  }

  /** Narrows the process to the states that the ticks of the case allow. */
  public void narrowByTicks(int process) {
    if (timeline == null) {
      return;
    }
    int first = events.first(process);
    int least = low[process];
    int greatest = high[process];
    if (least < greatest && timeline.until(first + least) < firstTick) {
      least = firstFailing(first, least + 1, greatest, event -> timeline.until(event) < firstTick);
    }
    if (least < greatest && timeline.since(first + greatest - 1) > lastTick) {
      greatest =
          firstFailing(first, least, greatest - 1, event -> timeline.since(event) <= lastTick);
    }
    imply(process, least, greatest);
  }

  /** Whether some consistent cut meets the assumptions: no excluded event precedes a needed one. */
  public boolean hasConsistentCut() {
    for (int i = 0; i < assumed.size(); i++) {
      int process = assumed.getInt(i);
      for (int j = 0; j < assumed.size() && high[process] < baseHigh[process]; j++) {
        int other = assumed.getInt(j);
        if (low[other] > baseLow[other]
            && reachability.isBefore(process, high[process] + 1, other, low[other])) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Whether every schedule passes a cut of the case: each needed event precedes each excluded one.
   */
  public boolean isUnavoidable() {
    for (int i = 0; i < assumed.size(); i++) {
      int process = assumed.getInt(i);
      for (int j = 0; j < assumed.size(); j++) {
        int other = assumed.getInt(j);
        if (high[other] < baseHigh[other]
            && !reachability.isBefore(process, low[process], other, high[other] + 1)) {
          return false;
        }
      }
    }
    return true;
  }

  /** The greatest states that the assumptions allow. */
  public int[] allowedStates() {
    int[] states = baseHigh.clone();
    assumed.forEach(process -> states[process] = high[process]);
    return states;
  }

  /** The least states that the assumptions need; the least cut of the case is their closure. */
  public int[] neededStates() {
    int[] states = baseLow.clone();
    assumed.forEach(process -> states[process] = low[process]);
    return states;
  }

  /** From now on, refuses any assumption that needs an event as late as the latest needed now. */
  public void allowOnlyEarlierCases() {
    rankLimit = assumed.intStream().map(process -> rankOf(process, low[process])).max().orElse(-1);
  }

  /** Whether a case that is earlier than the last one found could still exist. */
  public boolean allowsAnyCase() {
    return rankLimit >= 0;
  }

  /** Whether the case needs an event that {@link #allowOnlyEarlierCases} has since ruled out. */
  public boolean isTooLate() {
    return rankLimit != Integer.MAX_VALUE
        && assumed.intStream().anyMatch(process -> rankOf(process, low[process]) >= rankLimit);
  }

  private int rankOf(int process, int state) {
    return state <= baseLow[process] ? -1 : order.ranks()[events.event(process, state)];
  }

  private boolean narrowGroup(int process) {
    if (low[process] == baseLow[process] && high[process] == baseHigh[process]) {
      return true;
    }
    // Clocks cost a pass over their cluster, which a few cases do not repay.
    if (narrowings[process] < events.countOf(process) / EVENTS_PER_NARROWING) {
      narrowings[process]++;
      return true;
    }
    GroupClocks clocks = clusters.clocksOf(process);
    if (clocks == null) {
      return true;
    }
    int member = clusters.positionOf(process);
    int[] members = clocks.members();
    for (int other = 0; other < members.length; other++) {
      int least = Math.max(low[members[other]], clocks.least(member, low[process], other));
      int greatest = Math.min(high[members[other]], clocks.greatest(member, high[process], other));
      if (least > greatest) {
        return false;
      }
      imply(members[other], least, greatest);
    }
    return true;
  }

  private boolean narrowTicks(int process) {
    if (low[process] > baseLow[process]) {
      firstTick = Math.max(firstTick, timeline().since(events.event(process, low[process])));
    }
    if (high[process] < baseHigh[process]) {
      lastTick = Math.min(lastTick, timeline().until(events.event(process, high[process] + 1)));
    }
    return firstTick <= lastTick;
  }

  private Timeline timeline() {
    if (timeline == null) {
      timeline = order.timeline();
    }
    return timeline;
  }

  /** The first state from the least on whose next event fails the test, or else the greatest. */
  private static int firstFailing(int firstEvent, int least, int greatest, IntPredicate test) {
    int from = least;
    int to = greatest;
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (test.test(firstEvent + middle)) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }

  private void imply(int process, int least, int greatest) {
    if (least != low[process] || greatest != high[process]) {
      save(process, low[process], high[process], 0);
      low[process] = least;
      high[process] = greatest;
    }
  }

  private void save(int process, int first, int second, int third) {
    if (trailSize == trail.length) {
      trail = Arrays.copyOf(trail, 2 * trailSize);
    }
    trail[trailSize] = process;
    trail[trailSize + 1] = first;
    trail[trailSize + 2] = second;
    trail[trailSize + 3] = third;
    trailSize += ENTRY;
  }
}
