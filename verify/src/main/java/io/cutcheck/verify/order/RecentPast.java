package io.cutcheck.verify.order;

import io.cutcheck.verify.run.Run;

/**
 * What a state has lately heard of another process. It looks at the last few messages that the
 * state has received, then <em>hops</em> to the send of the last one, and so on, as a request came.
 * A chain knows least of that recent past, where the reason for an invariant mostly lies. Whatever
 * it finds is in the state's past. For one question, on one thread.
 */
public final class RecentPast {
  private static final int FEW_RECEIPTS = 8;
  private static final int MOST_HOPS = 6;

  /** Hops become usual once they have found what the quick tests missed, this often. */
  private static final int FEW_FINDS = 16;

  /** One find pays for a hop in so many quick tests. */
  private static final int PAYOFF = 512;

  private final Run run;
  private final int[] firstSlot;

  /** By the hops that they took. */
  private final int[] finds = new int[MOST_HOPS + 1];

  private long quickTests;
  private long misses;
  private int usualHops;
  private int hopsTaken;

  RecentPast(Run run) {
    this.run = run;
    this.firstSlot = new int[run.processes()];
    for (int process = 0; process < firstSlot.length; process++) {
      firstSlot[process] = run.firstReceipts()[run.first(process)];
    }
  }

  /** Whether so many quick tests should follow the trail. */
  public boolean paysFor(int tests) {
    quickTests += tests;
    return usualHops > 0;
  }

  /**
   * A state of the other process that this one needs, or else 0 or less. It stops at one that is
   * enough.
   */
  public int heardOf(int process, int state, int other, int enough) {
    return follow(process, state, other, enough, usualHops);
  }

  /** Whether a longer trail than usual shows that the first state needs the second. */
  boolean leadsTo(int process, int state, int other, int otherState) {
    // After many misses in a row, it is tried only now and then.
    boolean leads =
        (++misses < FEW_FINDS || misses % FEW_FINDS == 0)
            && follow(process, state, other, otherState, MOST_HOPS) >= otherState;
    misses = leads ? 0 : misses;
    if (leads && ++finds[hopsTaken] >= FEW_FINDS + quickTests * hopsTaken / PAYOFF) {
      usualHops = Math.max(usualHops, hopsTaken);
    }
    return leads;
  }

  private int follow(int process, int state, int other, int enough, int hops) {
    int[] sends = run.sendsReceived();
    int before = run.first(other) - 1;
    int lastEvent = run.first(other + 1) - 1;
    int last = -1;
    int hop = 0;
    for (int at = process, event = run.first(at) + state - 1;
        hop < hops && at != other && last - before < enough;
        hop++) {
      int end = run.firstReceipts()[event + 1];
      if (end == firstSlot[at]) {
        break;
      }
      for (int slot = Math.max(end - FEW_RECEIPTS, firstSlot[at]); slot != end; slot++) {
        // The send of a later process becomes -1.
        last = Math.max(last, sends[slot] | lastEvent - sends[slot] >> 31);
      }
      event = sends[end - 1];
      at = run.processOf(event);
    }
    hopsTaken = hop;
    return last - before;
  }
}
