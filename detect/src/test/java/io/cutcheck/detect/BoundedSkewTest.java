package io.cutcheck.detect;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.search.Budget;
import io.cutcheck.detect.search.CutCount;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.fit.LeastSkew;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.math.BigDecimal;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Every rule, and the count of cuts, under a bound on clock skew, against brute force. */
class BoundedSkewTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long USUAL_RUNS = 600;
  private static final long RUNS = Long.getLong("runs", USUAL_RUNS);
  private static final int QUERIES_PER_RUN = 12;

  @Test
  void anyQueryIsDecidedRightly() {
    AtomicInteger changedBySkew = new AtomicInteger();
    Seeds.inParallel(
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS),
        seed -> {
          boolean longer = seed % 3 == 0;
          RandomRun run = longer ? longerRun(seed) : RandomRuns.withHistory(seed);
          Trace trace = run.trace();
          ClockSkew skew = allowedSkew(trace, seed);
          BruteForce truth = new BruteForce(trace, skew);
          BruteForce unbounded = new BruteForce(trace);
          SkewAwareDetector detector = new SkewAwareDetector(trace);
          RandomQueries ofCuts = new RandomQueries(seed);
          RandomHistoryQueries ofHistory = new RandomHistoryQueries(seed);
          for (int i = 0; i < QUERIES_PER_RUN; i++) {
            Query query = Queries.parse(longer || i % 3 == 0 ? ofCuts.next() : ofHistory.next());
            try {
              Budget budget = Budget.of(trace, Budget.DEFAULT_STEPS);
              DetectorTest.compare(
                  detector.decide(query, skew, budget, Workers.inline()), truth, query);
            } catch (RuntimeException | AssertionError failure) {
              throw new AssertionError(
                  run + "skew " + skew + ": " + query.text() + ": " + failure, failure);
            }
            changedBySkew.addAndGet(truth.status(query) != unbounded.status(query) ? 1 : 0);
          }
        });
    // The mean is about one in ten runs, so only the usual seeds can be held to that.
    boolean isUsual = FIRST_SEED == 0 && RUNS == USUAL_RUNS;
    assertThat(changedBySkew).hasValueGreaterThan((int) RUNS / (isUsual ? 10 : 20));
  }

  @Test
  void cutsAreCountedWithoutTheTicks() {
    for (long seed = 0; seed < 300; seed++) {
      RandomRun run = longerRun(seed);
      Trace trace = run.trace();
      ClockSkew skew = allowedSkew(trace, seed);
      assertThat(CutCount.count(trace, skew, Long.MAX_VALUE, Workers.inline()).count())
          .as("%s skew %s", run, skew)
          .isEqualTo(new BruteForce(trace, skew).cuts().size());
    }
  }

  @Test
  void theLeastSkewIsTheLeastThatLeavesASchedule() {
    for (long seed = 0; seed < 300; seed++) {
      Trace trace = longerRun(seed).trace();
      BigDecimal least = LeastSkew.of(trace).skew();
      assertThat(new BruteForce(trace, ClockSkew.of(least)).hasSchedule()).isTrue();
      if (least.signum() > 0) {
        ClockSkew less = ClockSkew.of(least.subtract(new BigDecimal("1e-20")));
        assertThat(new BruteForce(trace, less).hasSchedule()).isFalse();
      }
    }
  }

  /** Every other one has whole timestamps, which are sorted in another way. */
  private static RandomRun longerRun(long seed) {
    RandomRun run = RandomRuns.withHistory(seed, 4, 30);
    var logs = new TreeMap<>(run.logs());
    logs.replaceAll((_, log) -> seed % 2 == 0 ? log.replace(".5", "") : log);
    return new RandomRun(run.recipe(), logs);
  }

  private static ClockSkew allowedSkew(Trace trace, long seed) {
    BigDecimal slack = BigDecimal.valueOf(seed % 5 * (seed % 5) * 5, 1);
    return ClockSkew.of(LeastSkew.of(trace).skew().add(slack));
  }
}
