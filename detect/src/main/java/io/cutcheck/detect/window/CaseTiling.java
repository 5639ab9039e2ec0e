package io.cutcheck.detect.window;

import java.util.BitSet;

/**
 * Chooses the windows in which the checker confirms what a sweep has shown. No choice makes a proof
 * wrong, but the checker's solver may not end on a long window in which the bound is nearly
 * reached. So a window adds fewer cases than are live in it, unless bounds alone will close it.
 */
final class CaseTiling {
  private static final int PERCENT_OF_LIVE = 70;

  /** Where cases are rare, a window is so many times as long as one of them is live. */
  private static final int MOST_LIFETIMES = 7;

  private CaseTiling() {}

  /** Marks more ticks at which windows begin, given that the function does not pass the bound. */
  static void addStarts(
      CaseTable table, TickRange ticks, long bound, TickWindows windows, BitSet starts) {
    long longest = MOST_LIFETIMES * meanLifetime(table, ticks);
    long most = Long.MIN_VALUE;
    for (int first = ticks.first(), tick = first; tick <= ticks.last(); tick++) {
      most = Math.max(most, table.most(tick));
      int begun = table.begunBefore(tick + 1) - table.begunBefore(first + 1);
      int live = Math.min(table.live(first), table.live(tick));
      double room = (double) table.countFor(bound) - most;
      boolean isLong =
          begun > 0 && tick - first > longest
              || begun > Math.max(PERCENT_OF_LIVE * live / 100, room);
      if (tick == first
          || starts.get(tick)
          || isLong && windows.passed(new TickRange(first, tick)) > windows.sizes().fewEvents()) {
        starts.set(tick);
        first = tick;
        most = table.most(tick);
      }
    }
  }

  private static long meanLifetime(CaseTable table, TickRange ticks) {
    long liveTicks = 0;
    for (int tick = ticks.first(); tick <= ticks.last(); tick++) {
      liveTicks += table.live(tick);
    }
    int later = table.begunBefore(ticks.last() + 1) - table.begunBefore(ticks.first() + 1);
    return liveTicks / Math.max(1, table.live(ticks.first()) + later);
  }
}
