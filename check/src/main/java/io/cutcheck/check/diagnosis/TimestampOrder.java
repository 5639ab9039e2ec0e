package io.cutcheck.check.diagnosis;

import io.cutcheck.detect.order.RadixSort;
import io.cutcheck.query.Schedule;
import io.cutcheck.trace.TimestampRanks;
import io.cutcheck.trace.Trace;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * A schedule that the clocks allow: the events by the greatest {@code ts} in their past, so that
 * one whose clock is behind, or that has no {@code ts}, goes as soon as it can. Ties keep the run's
 * own order. That is arbitrary, so only some of its cuts say what happened.
 *
 * @param certain the sizes of its cuts that every such schedule has
 */
record TimestampOrder(Schedule schedule, BitSet certain) {
  /** Whether the clocks allow no other schedule. */
  boolean isTheOnlyOne() {
    return certain.cardinality() == certain.length();
  }

  /** Certain are the cuts between two times, and those within a time at which one process acts. */
  static TimestampOrder of(Trace trace) {
    TimestampRanks ranks = trace.timestampRanks();
    long[] timed =
        IntStream.of(trace.order())
            .mapToLong(event -> (long) ranks.latestInPast(event) << Integer.SIZE | event)
            .toArray();
    int[] order = RadixSort.lowHalvesByHigh(timed, ranks.count());
    boolean allTimed = IntStream.range(0, order.length).allMatch(trace.timestamps()::has);
    Schedule.Builder schedule = new Schedule.Builder();
    BitSet certain = new BitSet();
    certain.set(0);
    certain.set(order.length);
    for (int start = 0, end; start < order.length; start = end) {
      int time = ranks.latestInPast(order[start]);
      boolean alone = true;
      for (end = start; end < order.length && ranks.latestInPast(order[end]) == time; end++) {
        int process = trace.events().processOf(order[end]);
        schedule.run(process, 1);
        alone &= process == trace.events().processOf(order[start]);
      }
      if (allTimed) {
        certain.set(alone ? start : end, end + 1);
      }
    }
    return new TimestampOrder(schedule.build(), certain);
  }
}
