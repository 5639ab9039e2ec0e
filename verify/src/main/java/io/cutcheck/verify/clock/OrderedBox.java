package io.cutcheck.verify.clock;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;

/**
 * A box of cuts that is narrowed by the order of events. Every method here drops only states that
 * no consistent cut of the box has. The box starts from two consistent cuts, so only the pinned
 * processes can make it inconsistent.
 *
 * <p>On each chain, the pinned processes give a <em>window</em>: every cut of the box has the
 * position {@link #floor}, and none has the position {@link #ceiling}.
 */
public final class OrderedBox extends TrailedBox {
  private static final int MOST_CHAINS = 4;

  private final Run run;
  private final EventPrecedence precedence;
  private final Meter meter;
  private final int[] first;
  private final long[] tightenedAt;
  private final int[] floors = new int[MOST_CHAINS];
  private final int[] ceilings = new int[MOST_CHAINS];

  /** If not null, the only cuts that count are those of this schedule. */
  private final ChainLabels schedule;

  private ChainLabels[] chains;
  private long windowsAt;
  private int[] startLower;
  private int[] startUpper;
  private boolean ordered;

  /** The consistent cuts between two consistent ones. */
  public OrderedBox(
      EventPrecedence precedence, ChainLabels schedule, int[] lower, int[] upper, Meter meter) {
    super(lower, upper);
    this.run = precedence.run();
    this.precedence = precedence;
    this.schedule = schedule;
    this.meter = meter;
    this.startLower = lower;
    this.startUpper = upper;
    this.first = new int[lower.length + 1];
    this.tightenedAt = new long[lower.length];
    Arrays.setAll(first, run::first);
  }

  /** The box as it started, with nothing pinned. */
  public OrderedBox start() {
    return new OrderedBox(precedence, schedule, startLower, startUpper, meter);
  }

  public int startLower(int process) {
    return startLower[process];
  }

  public int startUpper(int process) {
    return startUpper[process];
  }

  /** Closes the box exactly, and makes the result its start. False if no cut is left. */
  public boolean restart() {
    if (!pinned.isEmpty() && !isEmpty()) {
      // The long chain would only save walking, and building it costs more than one walk.
      findWindows(
          schedule != null
              ? new ChainLabels[] {schedule}
              : precedence.skewChain().toArray(ChainLabels[]::new));
      closeWithinWindows();
      startLower = lower.clone();
      startUpper = upper.clone();
      forgetTrail();
    }
    return !isEmpty();
  }

  public boolean isOrdered() {
    return ordered;
  }

  /** Turns {@link #tighten} on or off. Most cases close without it, and faster. */
  public void setOrdered(boolean on) {
    ordered = on;
    nextVersion();
  }

  /** Drops states of the process that the clocks show to be inconsistent with the pinned ones. */
  public void tighten(int process) {
    if (ordered && tightenedAt[process] != version()) {
      tightenByClocks(process);
    }
  }

  /** The same, even if tightening is turned off. */
  public void tightenNow(int process) {
    if (tightenedAt[process] != version()) {
      int before = mark();
      tightenByClocks(process);
      if (!ordered && mark() > before) {
        // What has been worked out from the wider range must not be used again.
        nextVersion();
        tightenedAt[process] = version();
      }
    }
  }

  private void tightenByClocks(int process) {
    tightenedAt[process] = version();
    if (pinned.size() > (isPinned(process) ? 1 : 0)) {
      tightenByGroup(process);
      if (!isLocalTo(process)) {
        updateWindows();
        tightenByChains(process);
      }
    }
  }

  /**
   * Whether all pinned processes are in this one's group, whose clocks leave chains little to add.
   */
  public boolean isLocalTo(int process) {
    for (int i = 0; i < pinned.size(); i++) {
      if (!precedence.areGrouped(process, pinned.getInt(i))) {
        return false;
      }
    }
    return schedule == null && !precedence.hasSkew();
  }

  public void tightenPinned() {
    for (int i = 0; ordered && i < pinned.size(); i++) {
      tighten(pinned.getInt(i));
    }
  }

  private void tightenByGroup(int process) {
    for (int i = 0; schedule == null && i < pinned.size(); i++) {
      int other = pinned.getInt(i);
      GroupVectorClocks group = other == process ? null : precedence.clocksOf(process, other);
      if (group != null) {
        int member = precedence.memberOf(process);
        int otherMember = precedence.memberOf(other);
        int from = Math.max(lower[process], group.known(otherMember, lower[other], member));
        narrow(
            process,
            from,
            group.lastKnowingAtMost(member, from, upper[process], otherMember, upper[other]));
      }
    }
  }

  private void tightenByChains(int process) {
    int base = first[process];
    for (int chain = 0; chain < chains.length; chain++) {
      int from = base + lower[process];
      int to = base + upper[process];
      if (from < to) {
        int[] past = chains[chain].past();
        int[] future = chains[chain].future();
        from =
            future[from] > floors[chain] ? from : firstAtLeast(future, from, to, floors[chain] + 1);
        to = past[to - 1] < ceilings[chain] ? to : firstAtLeast(past, from, to, ceilings[chain]);
        narrow(process, from - base, to - base);
      }
    }
  }

  private static int firstAtLeast(int[] labels, int from, int to, int label) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (labels[middle] < label) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Works out the windows, and gives the chains that {@link #floor} and {@link #ceiling} index. */
  public ChainLabels[] updateWindows() {
    if (windowsAt != version()) {
      findWindows(schedule != null ? new ChainLabels[] {schedule} : precedence.chains());
    }
    return chains;
  }

  /** How many of the first chains stay the same for the whole question. */
  public int lastingChains() {
    return schedule != null ? 1 : precedence.sharedChains().size();
  }

  public int floor(int chain) {
    return floors[chain];
  }

  public int ceiling(int chain) {
    return ceilings[chain];
  }

  private void findWindows(ChainLabels[] labels) {
    chains = labels;
    windowsAt = version();
    for (int chain = 0; chain < chains.length; chain++) {
      int floor = 0;
      int ceiling = ChainLabels.NEVER;
      for (int i = 0; i < pinned.size(); i++) {
        int process = pinned.getInt(i);
        if (lower[process] > 0) {
          floor = Math.max(floor, chains[chain].past()[first[process] + lower[process] - 1]);
        }
        if (first[process] + upper[process] < first[process + 1]) {
          ceiling = Math.min(ceiling, chains[chain].future()[first[process] + upper[process]]);
        }
      }
      floors[chain] = floor;
      ceilings[chain] = ceiling;
      if (floor >= ceiling) {
        markEmpty();
      }
    }
  }

  /**
   * Whether the box has a consistent cut, exactly: it has unless an event that one pinned process
   * must not reach precedes one that another must.
   */
  public boolean hasCut() {
    if (pinned.size() > 1) {
      updateWindows();
    }
    for (int i = 0; schedule == null && i < pinned.size() && !isEmpty(); i++) {
      int process = pinned.getInt(i);
      for (int j = 0; j < pinned.size() && upper[process] < startUpper[process]; j++) {
        int other = pinned.getInt(j);
        if (lower[other] > startLower[other]
            && precedence.isBefore(process, upper[process] + 1, other, lower[other])) {
          return false;
        }
      }
    }
    return !isEmpty();
  }

  /** Narrows every range exactly, so that both ends are consistent cuts. False if there is none. */
  public boolean close() {
    if (!pinned.isEmpty() && !isEmpty()) {
      updateWindows();
      long events = closeWithinWindows();
      precedence.noteWalk(pinned.getInt(0), events);
      nextVersion();
    }
    return !isEmpty();
  }

  /** The least cut of a box that has just been closed. */
  public int[] leastCut() {
    return lower.clone();
  }

  private long closeWithinWindows() {
    if (isEmpty()) {
      return 0;
    }
    var closure = new MessageClosure(run, this, chains);
    long events = closure.raiseLower() + closure.dropUpper();
    for (int process = 0; process < lower.length; process++) {
      tightenByChains(process);
    }
    meter.charge(4 * events + 16L * lower.length);
    return events;
  }
}
