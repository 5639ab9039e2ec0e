package io.cutcheck.verify.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Status;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomNestedQueries;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The join rule agrees with brute force, on every form of the language. */
class JoinCheckerTest {
  private static final int SEED = Integer.getInteger("seed", 0);
  private static final int RUNS = Integer.getInteger("runs", 150);
  private static final int QUERIES = 30;

  private record Trial(
      JoinChecker checker,
      BruteForce truth,
      Query query,
      ClockSkew skew,
      RandomPlans plans,
      Random random) {
    boolean isTrue(int[] cut) {
      return truth.isTrue(query, cut);
    }

    Optional<int[]> trueCut(int[] lower, int[] upper) {
      JoinPlan plan = plans.plan(query.predicate(), lower.length);
      CutInterval box =
          checker.allCuts(skew).between(lower, upper, Meter.unlimited()).orElseThrow();
      return checker.trueCut(query.predicate(), box, plan, Meter.unlimited());
    }

    int[] anyCut() {
      return truth.cuts().get(random.nextInt(truth.cuts().size()));
    }

    /** The checker must find a true one of these cuts exactly when there is one. */
    void expect(List<int[]> cuts, Optional<int[]> found) {
      assertThat(found.isPresent()).isEqualTo(cuts.stream().anyMatch(this::isTrue));
      found.ifPresent(
          cut ->
              assertThat(isTrue(cut) && cuts.stream().anyMatch(it -> Arrays.equals(it, cut)))
                  .isTrue());
    }
  }

  private interface Check {
    void on(Trial trial);
  }

  @Test
  void findsATrueCutExactlyWhenThereIsOneWhateverThePlan() throws Exception {
    forAll(
        trial -> {
          List<int[]> cuts = trial.truth.cuts();
          for (int plan = 0; plan < 2; plan++) {
            trial.expect(cuts, trial.trueCut(cuts.getFirst(), cuts.getLast()));
          }
        });
  }

  @Test
  void settlesABox() throws Exception {
    forAll(
        trial -> {
          int[] one = trial.anyCut();
          int[] other = trial.anyCut();
          int[] lower =
              IntStream.range(0, one.length).map(p -> Math.min(one[p], other[p])).toArray();
          int[] upper =
              IntStream.range(0, one.length).map(p -> Math.max(one[p], other[p])).toArray();
          trial.expect(
              trial.truth.cuts().stream()
                  .filter(cut -> isWithin(lower, cut) && isWithin(cut, upper))
                  .toList(),
              trial.trueCut(lower, upper));
        });
  }

  @Test
  void settlesASchedule() throws Exception {
    forAll(
        trial -> {
          List<int[]> cuts = new ArrayList<>(List.of(trial.truth.cuts().getFirst()));
          Schedule.Builder schedule = new Schedule.Builder();
          while (!Arrays.equals(cuts.getLast(), trial.truth.cuts().getLast())) {
            int[] next = cuts.getLast().clone();
            int process = trial.random.nextInt(next.length);
            next[process]++;
            if (trial.truth.isConsistent(next)) {
              cuts.add(next);
              schedule.run(process, 1);
            }
          }
          trial.expect(
              cuts,
              trial.checker.trueCutOn(
                  trial.query.predicate(), trial.skew, schedule.build(), Meter.unlimited()));
        });
  }

  @Test
  void foldsThePastOfOneProcess() throws Exception {
    forShape(RUNS, RandomRuns::withHistory, RandomNestedQueries::overOnePast);
  }

  @Test
  void looksAheadToPartners() {
    forShape(RUNS / 10, seed -> RandomRuns.withHistory(seed, 2, 30), RandomNestedQueries::twoPairs);
  }

  @Test
  void findsAllRowsOfABand() {
    forShape(
        RUNS / 4,
        seed ->
            seed % 4 == 0
                ? RandomRuns.withHistory(seed, 2, 70)
                : RandomRuns.withHistory(seed, 3, 26),
        RandomNestedQueries::band);
  }

  @Test
  void looksNoFurtherThanTheNearestMember() {
    forShape(
        RUNS / 75,
        seed -> RandomRuns.withHistory(seed, 2, 160),
        RandomNestedQueries::nothingBetween);
  }

  @Test
  void ranksTheMembersOfAnInnerJoin() {
    forShape(
        RUNS / 4, seed -> RandomRuns.withHistory(seed, 2, 16), RandomNestedQueries::rankAmongPairs);
  }

  @Test
  void dropsOnlyCasesThatNoPieceMatches() {
    forShape(RUNS / 15, seed -> RandomRuns.withHistory(seed, 3, 45), RandomNestedQueries::deadline);
  }

  @Test
  void boundsACounterAtItsSend() {
    forShape(
        RUNS / 2,
        seed -> RandomRuns.withHistory(seed, 3, 16),
        RandomNestedQueries::messageAndItsEnd);
  }

  @Test
  void remembersExtremesOfHistories() {
    forShape(
        RUNS / 4,
        seed -> RandomRuns.withHistory(seed, 2, 90),
        RandomNestedQueries::extremeOfHistories);
  }

  @Test
  void triesTwoPastStatesBeforeThree() {
    forShape(RUNS / 4, RandomRuns::withHistory, RandomNestedQueries::threePasts);
  }

  @Test
  void followsHandovers() {
    forShape(RUNS / 2, seed -> RandomRuns.withHistory(seed, 2, 30), RandomNestedQueries::exclusion);
  }

  private static void forShape(
      int runs, LongFunction<RandomRun> source, Function<RandomNestedQueries, String> shape) {
    Set<Boolean> answers = new HashSet<>();
    for (int seed = SEED; seed < SEED + runs; seed++) {
      RandomRun run = source.apply(seed);
      Trace trace = run.trace();
      var truth = new BruteForce(trace);
      var usual = new JoinChecker(new Run(trace));
      var queries = new RandomNestedQueries(seed);
      var plans = new RandomPlans(new Random(seed));
      for (int i = 0; i < QUERIES; i++) {
        Query query = Queries.parse("possibly " + shape.apply(queries));
        JoinChecker checker = plans.checker(usual);
        JoinPlan plan =
            i % 2 == 0
                ? JoinPlan.AS_WRITTEN
                : plans.plan(query.predicate(), trace.processNames().size());
        Optional<int[]> cut =
            checker.trueCut(
                query.predicate(), checker.allCuts(ClockSkew.UNBOUNDED), plan, Meter.unlimited());
        boolean isRight =
            cut.map(it -> truth.isWitness(query, it))
                .orElseGet(() -> truth.status(query) == Status.NEVER_HELD);
        assertThat(isRight).as("%s on %s", query.text(), run).isTrue();
        answers.add(cut.isPresent());
      }
    }
    assertThat(answers).hasSize(2);
  }

  private static boolean isWithin(int[] cut, int[] greater) {
    return IntStream.range(0, cut.length).allMatch(process -> cut[process] <= greater[process]);
  }

  /** Some runs are long enough for trees of zones. Half are read by the checker's own reader. */
  private void forAll(Check check) throws Exception {
    for (int seed = SEED; seed < SEED + RUNS; seed++) {
      RandomRun run =
          seed % 15 == 0 ? RandomRuns.withHistory(seed, 2, 50) : RandomRuns.withHistory(seed);
      Trace trace = run.trace();
      Run view = new Run(trace);
      var usual = new JoinChecker(view);
      var fitter = new Fitter(trace);
      var queries = new RandomHistoryQueries(seed);
      var older = new RandomQueries(seed);
      var random = new Random(seed);
      for (int i = 0; i < QUERIES; i++) {
        String text = i % 4 == 0 ? older.predicate() : queries.predicate();
        Query query =
            Queries.parse(
                random.nextBoolean() ? "possibly " + text : "possibly not (" + text + ")");
        ClockSkew skew = queries.skew();
        if (fitter.fit(query, Map.of(), skew).error().isEmpty()) {
          var plans = new RandomPlans(random);
          JoinChecker checker = plans.checker(usual);

          try {
            check.on(new Trial(checker, new BruteForce(trace, skew), query, skew, plans, random));
          } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                "%s, with skew %s, on %s".formatted(query.text(), skew, run), e);
          }
        }
      }
    }
  }
}
