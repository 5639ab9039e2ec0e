package io.cutcheck.cluster.night;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The summary figures of a load test. {@code seconds} run from the first upload to the last
 * verdict. A run counts as decided only if all its verdicts are final and true; {@code wrong} and
 * {@code incomplete} count verdicts, the others runs.
 */
public record NightScore(
    long runs,
    long decided,
    long wrong,
    long incomplete,
    long failed,
    long storedBefore,
    long events,
    int cores,
    double seconds,
    double decidedAnHourACore,
    double medianWaitSeconds,
    double slowestPercentWaitSeconds,
    double longestWaitSeconds) {
  private static final double SECONDS_AN_HOUR = 3600;

  static NightScore of(List<RunScore> runs, int cores) {
    long first = runs.stream().mapToLong(RunScore::dueAt).min().orElse(0);
    long last = runs.stream().mapToLong(RunScore::finishedAt).max().orElse(0);
    double seconds = Math.max(1, last - first) / 1000.0;
    double[] waits = runs.stream().mapToDouble(RunScore::waitSeconds).sorted().toArray();
    long decided = count(runs, RunScore::decided);
    return new NightScore(
        runs.size(),
        decided,
        sum(runs, run -> run.wrong().size()),
        sum(runs, run -> run.incomplete().size()),
        count(runs, run -> run.failure() != null),
        count(runs, run -> !run.fresh()),
        sum(runs, RunScore::events),
        cores,
        seconds,
        decided * SECONDS_AN_HOUR / seconds / cores,
        percentile(waits, 50),
        percentile(waits, 99),
        percentile(waits, 100));
  }

  private static long count(List<RunScore> runs, Predicate<RunScore> test) {
    return runs.stream().filter(test).count();
  }

  private static long sum(List<RunScore> runs, ToLongFunction<RunScore> part) {
    return runs.stream().mapToLong(part).sum();
  }

  private static double percentile(double[] sorted, int percent) {
    return sorted.length == 0 ? 0 : sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
  }
}
