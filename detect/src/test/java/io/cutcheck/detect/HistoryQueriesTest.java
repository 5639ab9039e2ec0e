package io.cutcheck.detect;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Queries about maps, earlier states and time, against brute force. */
class HistoryQueriesTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long RUNS = Long.getLong("runs", 600);
  private static final int QUERIES_PER_RUN = 12;

  private interface Check {
    void run(Trace trace, Query query, RandomHistoryQueries queries);
  }

  @Test
  void theBoundFormulaAgreesWithTheQueryAtEveryCut() {
    forEachCase(
        (trace, query, _) -> {
          BruteForce truth = new BruteForce(trace);
          Formula formula =
              new Binder(trace).bind(query.predicate(), new FormulaFactory(Meter.unlimited()));
          for (int[] cut : truth.cuts()) {
            assertThat(new FormulaEvaluator(trace, cut).isTrue(formula))
                .as(() -> Arrays.toString(cut))
                .isEqualTo(truth.isTrue(query, cut));
          }
        });
  }

  @Test
  void anyQueryIsDecidedRightlyWithJoinsAndWithout() {
    forEachCase(
        (trace, query, _) ->
            Stream.of(new Detector(trace), Detectors.withoutJoins(trace))
                .forEach(detector -> DetectorTest.compare(detector, new BruteForce(trace), query)));
  }

  private static void forEachCase(Check check) {
    Seeds.inParallel(
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS),
        seed -> {
          RandomRun run = RandomRuns.withHistory(seed);
          Trace trace = run.trace();
          RandomHistoryQueries queries = new RandomHistoryQueries(seed);
          for (int i = 0; i < QUERIES_PER_RUN; i++) {
            Query query = Queries.parse(queries.next());
            try {
              check.run(trace, query, queries);
            } catch (RuntimeException | AssertionError failure) {
              throw new AssertionError(run + ": " + query.text() + ": " + failure, failure);
            }
          }
        });
  }
}
