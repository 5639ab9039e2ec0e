package io.cutcheck.cluster.queue;

import java.time.Duration;

/**
 * How the queue's traffic slows down as a cluster grows. A request costs a one-core keeper about 2
 * ms, whatever it carries. So all nodes together send at most 250 a second, and each keeper sends
 * the leader ten. Every other time follows from that.
 */
public final class QueuePace {
  private static final long MILLIS_A_MEMBER = 4;
  private static final long KEEPERS_LONGEST_MILLIS = 100;
  private static final long LEAST_PERIOD_MILLIS = 500;
  private static final long MILLIS_A_TAKER = 2;
  private static final long TAKERS_LONGEST_MILLIS = 2000;
  private static final long LEAST_POLL_MILLIS = 2500;

  /** With that, a machine of a small cluster keeps its jobs through any pause of 1.5 s. */
  private static final long PAUSE_BORNE_MILLIS = 600;

  /** A poll that took longer would have its peer knocked on. */
  private static final long POLL_MILLIS_A_MEMBER = 9;

  private QueuePace() {}

  /**
   * Between two requests of one node, on average.
   *
   * @param openCalls of the workers and nodes behind it
   */
  static Duration betweenRequests(int members, int openCalls, boolean isKeeper) {
    long millis = MILLIS_A_MEMBER * members + Math.min(openCalls, KEEPERS_LONGEST_MILLIS);
    return Duration.ofMillis(isKeeper ? Math.min(millis, KEEPERS_LONGEST_MILLIS) : millis);
  }

  /** What a call, or its answer, may wait on its way. */
  public static Duration oneWay(int members) {
    return Duration.ofMillis(MILLIS_A_MEMBER * members + KEEPERS_LONGEST_MILLIS);
  }

  /** How often a busy machine calls. */
  static Duration period(int members, int takers) {
    long forTakers =
        Math.clamp(MILLIS_A_TAKER * takers, LEAST_PERIOD_MILLIS, TAKERS_LONGEST_MILLIS);
    return Duration.ofMillis(Math.max(forTakers, oneWay(members).toMillis() * 3 / 2));
  }

  /** After a call that may wait so long, a machine that has made no other loses its leases. */
  static Duration silence(Duration period, long waitMillis) {
    return period.multipliedBy(2).plusMillis(waitMillis + PAUSE_BORNE_MILLIS);
  }

  /** For how long a request waits for answers. */
  static Duration poll(int members) {
    return Duration.ofMillis(LEAST_POLL_MILLIS + POLL_MILLIS_A_MEMBER * members);
  }
}
