package io.cutcheck.detect.pair;

import io.cutcheck.query.meter.Meter;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds two intervals that can hold at once and that a matcher accepts (Stoller and Schneider
 * 1995). Meet the intervals in the order of their starts. An earlier one can hold together with the
 * present one exactly if its end is not in the past of the present one's start.
 *
 * <p>Walks are tried first. Failing that, clocks are streamed, in shards of processes that are made
 * narrower until they fit the budget.
 */
final class IntervalSweep {
  private static final int TOO_COSTLY = -2;

  private static final long STEPS_PER_CLOCKED_EVENT = 8;
  private static final int STEPS_PER_INTERVAL = 8;

  private final IntervalMatcher matcher;
  private final Intervals intervals;
  private final int[] byStart;
  private int met;

  private final Meter meter;

  IntervalSweep(IntervalMatcher matcher, Meter meter) {
    this.meter = meter;
    this.matcher = matcher;
    this.intervals = matcher.sides().intervals;
    this.byStart = intervals.byStart();
  }

  Optional<int[]> run(PairSolver.Limits limits) {
    if (byStart.length == 0) {
      return Optional.empty();
    }
    int match = sweep(new SearchedPast(intervals, limits.walkSteps()));
    if (match == TOO_COSTLY) {
      match = byShards(limits.clockBytes());
    }
    return match == IntervalMatcher.NO_MATCH
        ? Optional.empty()
        : Optional.of(intervals.leastCutIn(match, met));
  }

  private int byShards(long budgetBytes) {
    IntervalSets sides = matcher.sides();
    int[] processes =
        IntStream.range(0, sides.count()).map(sides::process).distinct().sorted().toArray();
    int width = processes.length;
    for (int done = 0; done < processes.length; ) {
      width = Math.min(width, processes.length - done);
      int[] shard = Arrays.copyOfRange(processes, done, done + width);
      meter.charge(STEPS_PER_CLOCKED_EVENT * intervals.order.openCount());
      int match = sweep(new VectorClockPast(intervals, shard, budgetBytes));
      if (match == TOO_COSTLY) {
        width = Math.max(1, width / 3);
      } else if (match == IntervalMatcher.NO_MATCH) {
        done += width;
      } else {
        return match;
      }
    }
    return IntervalMatcher.NO_MATCH;
  }

  private int sweep(CausalPast past) {
    matcher.restart();
    for (int interval : byStart) {
      met = interval;
      meter.charge(STEPS_PER_INTERVAL);
      int match = past.moveTo(interval) ? matcher.meet(interval, past) : TOO_COSTLY;
      if (match != IntervalMatcher.NO_MATCH) {
        return match;
      }
    }
    return IntervalMatcher.NO_MATCH;
  }
}
