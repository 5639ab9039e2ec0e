package io.cutcheck.importer;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;

/**
 * When one process has counted its spans. If a span began at another time, then the numbers may
 * agree although one is lost.
 */
final class CountedPeriods {
  private static final long MILLISECOND = 1_000_000;

  /** Some SDKs date a count from when they first raise it, which is after that span's start. */
  private static final long LATE_START = 1000 * MILLISECOND;

  /**
   * In nanoseconds.
   *
   * @param isDelta whether the next count goes on from this one's end, and does not repeat it
   */
  record CountedPeriod(long from, long until, boolean isDelta) {
    /** A clock that counts milliseconds rounds down. */
    long latestEnd() {
      return until % MILLISECOND == 0 ? until + MILLISECOND - 1 : until;
    }
  }

  private CountedPeriods() {}

  /** Whether each span began within a period, and no delta is missing between two others. */
  static boolean cover(Collection<CountedPeriod> periods, NavigableSet<Long> starts) {
    List<CountedPeriod> sorted =
        periods.stream().sorted(Comparator.comparingLong(CountedPeriod::from)).toList();
    if (sorted.isEmpty() || starts.first() < sorted.getFirst().from - LATE_START) {
      return false;
    }
    long counted = sorted.getFirst().latestEnd();
    for (CountedPeriod next : sorted) {
      if (next.from > counted
          && (next.isDelta
              || starts.higher(counted) instanceof Long start && start < next.from - LATE_START)) {
        return false;
      }
      counted = Math.max(counted, next.latestEnd());
    }
    return starts.last() <= counted;
  }
}
