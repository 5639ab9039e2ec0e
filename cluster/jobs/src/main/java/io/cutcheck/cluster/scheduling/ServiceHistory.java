package io.cutcheck.cluster.scheduling;

import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicLong;

/**
 * When a piece of work was requested, and how much core time it has had and lost. It outlives a
 * permit, so work keeps its rank when it is preempted and comes back.
 */
public final class ServiceHistory {
  private static final long YOUNG_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long KEEPS_ITS_PLACE_NANOS = Duration.ofMinutes(3).toNanos();

  /**
   * Of so many turns, one goes to whoever has waited longest, and the rest by {@link #FAVOURED}.
   */
  private static final int ROUND = 8;

  /** First come, first served. */
  public static final Comparator<ServiceHistory> OLDEST =
      Comparator.comparingLong(h -> h.requestedAtNanos);

  /**
   * The newest request first, until it has had a minute. With plain round robin, a search of
   * seconds would take an hour behind a few hundred that never end.
   */
  public static final Comparator<ServiceHistory> FAVOURED =
      Comparator.<ServiceHistory, Boolean>comparing(h -> !h.isYoung())
          .thenComparingLong(h -> h.isYoung() ? -h.requestedAtNanos : h.servedAtNanos);

  /** Round robin, which starves nobody. */
  public static final Comparator<ServiceHistory> LONGEST_WAITING =
      Comparator.comparingLong(h -> h.servedAtNanos);

  /**
   * The same for a line that may grow without end, in which a second turn would hardly ever come.
   * Work keeps its place at first. Then it moves back by the square of the further minutes that it
   * has had, and at most to the end. So all work has its next turn after a bounded number of
   * others, and endless work keeps nobody out.
   */
  public static final Comparator<ServiceHistory> SENIOR =
      Comparator.comparingLong(ServiceHistory::placeInLine);

  private final long requestedAtNanos;
  private volatile long servedAtNanos;
  private volatile long usedNanos;
  private volatile boolean readers;
  private final AtomicLong lostNanos = new AtomicLong();

  public ServiceHistory(long requestedAtNanos) {
    this.requestedAtNanos = requestedAtNanos;
    this.servedAtNanos = requestedAtNanos;
  }

  /** Whether this turn, counted from 0, goes by {@link #LONGEST_WAITING} or {@link #SENIOR}. */
  public static boolean isRoundRobin(long turn) {
    return turn % ROUND == ROUND - 1;
  }

  /** The core time that preemption and theft have cost it. Never zero once it has met either. */
  public Duration lost() {
    return Duration.ofNanos(lostNanos());
  }

  /** Takes in what it has lost, here or on other nodes. */
  public void hasLostAtLeast(Duration time) {
    lostNanos.accumulateAndGet(time.toNanos(), Math::max);
  }

  long lostNanos() {
    return lostNanos.get();
  }

  long requestedAtNanos() {
    return requestedAtNanos;
  }

  void askedAs(WorkClass workClass) {
    readers = readers || workClass.isInteractive();
  }

  /** Whether it began as an ad-hoc query or a read, whatever its class is now. */
  boolean isReaders() {
    return readers;
  }

  private long placeInLine() {
    double further = Math.max(0, usedNanos - KEEPS_ITS_PLACE_NANOS);
    double setback = further * further / Duration.ofMinutes(1).toNanos();
    return requestedAtNanos + Math.min((long) setback, servedAtNanos - requestedAtNanos);
  }

  void charge(long nanos, long now) {
    usedNanos = usedNanos + nanos;
    servedAtNanos = now;
  }

  boolean overtakes(ServiceHistory other) {
    return isYoung() && FAVOURED.compare(this, other) < 0;
  }

  private boolean isYoung() {
    return usedNanos < YOUNG_NANOS;
  }
}
