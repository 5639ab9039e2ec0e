package io.cutcheck.detect;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.rules.laws.LawRule;
import io.cutcheck.detect.rules.laws.WrittenGoal;
import io.cutcheck.detect.search.Budget;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.fit.LeastSkew;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Maps, earlier states and skew on runs with too many cuts for brute force. The written-out formula
 * is compared with the reference evaluator at some cuts, and then serves to check each decision
 * along random schedules.
 */
class LongHistoriesTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long RUNS = Long.getLong("runs", 120);
  private static final long BUDGET = 20_000_000;
  private static final int QUERIES_PER_RUN = 10;
  private static final int SCHEDULES = 6;

  @Test
  void noScheduleContradictsADecision() {
    Map<String, Integer> counts = new ConcurrentHashMap<>();
    Seeds.inParallel(
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS), seed -> checkRun(seed, counts));
    assertThat(counts).containsKeys("Held", "NeverHeld", "Avoidable");
    assertThat(counts.getOrDefault("Incomplete", 0)).isLessThan((int) RUNS);
  }

  private static void checkRun(long seed, Map<String, Integer> counts) {
    RandomRun run = RandomRuns.withHistory(seed, 5 + (int) (seed % 4), 200);
    Trace trace = run.trace();
    BigDecimal bound = LeastSkew.of(trace).skew().add(BigDecimal.valueOf(seed % 20));
    ClockSkew skew = seed % 3 == 0 ? ClockSkew.of(bound) : ClockSkew.UNBOUNDED;
    Trace ordered = skew.bound().map(trace::withSkew).orElse(trace);
    BruteForce truth = new BruteForce(trace, skew);
    Random random = new Random(seed);
    List<List<int[]>> schedules = new ArrayList<>();
    while (schedules.size() < SCHEDULES) {
      schedules.add(randomSchedule(trace, truth, random));
    }
    SkewAwareDetector detector = new SkewAwareDetector(trace);
    RandomHistoryQueries queries = new RandomHistoryQueries(seed);
    for (int i = 0; i < QUERIES_PER_RUN; i++) {
      String predicate =
          "(%s) and (%s)".formatted(queries.invariant(), i % 2 == 0 ? "true" : queries.invariant());
      Query query = Queries.parse((i % 3 == 0 ? "definitely " : "possibly ") + predicate);
      String what = run + " skew " + skew + ": " + query.text();
      Formula formula = bound(ordered, query);
      int[] sample = schedules.getFirst().get(random.nextInt(trace.events().count()));
      assertThat(isTrue(formula, trace, sample)).as(what).isEqualTo(truth.isTrue(query, sample));
      long passing =
          schedules.stream()
              .filter(cuts -> cuts.stream().anyMatch(cut -> isTrue(formula, trace, cut)))
              .count();
      Decision decision = detector.decide(query, skew, Budget.of(trace, BUDGET), Workers.inline());
      switch (decision) {
        case Decision.Held held -> {
          assertThat(truth.isWitness(query, held.witness())).as(what).isTrue();
          assertThat(i % 3 != 0 || passing == SCHEDULES).as(what).isTrue();
        }
        case Decision.NeverHeld _ -> assertThat(passing).as(what).isZero();
        case Decision.Avoidable avoidable ->
            assertThat(cutsOf(avoidable.schedule().get(), trace))
                .as(what)
                .hasSize(trace.events().count() + 1)
                .allMatch(cut -> truth.isConsistent(cut) && !isTrue(formula, trace, cut));
        case Decision.Incomplete _ -> {}
      }
      counts.merge(decision.getClass().getSimpleName(), 1, Integer::sum);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(m.credits for m in sent if not any(n == m for n in received))",
        "count(any(n == m for n in received) or lost(m) for m in sent) - count(true for e in"
            + " events)",
        "sum(seq(e) - seq(f) for e in events(\"n0\") if e.a for f in events(\"n1\") if f.a and"
            + " seq(f) < seq(e) + 3 and seq(e) < seq(f) + 3) + sum(seq(f) - seq(e) for f in"
            + " events(\"n1\") if f.a for e in events(\"n0\") if e.a and seq(f) < seq(e) + 3 and"
            + " seq(e) < seq(f) + 3)"
      })
  void productsThatCancelOrAreOrderedLeaveALinearSum(String sum) {
    int linear = 0;
    for (long seed = 0; seed < 12; seed++) {
      Trace trace = RandomRuns.withHistory(seed, 3, 240).trace();
      BruteForce truth = new BruteForce(trace);
      List<int[]> cuts = randomSchedule(trace, truth, new Random(seed));
      for (int bound = -3; bound <= 9; bound += 4) {
        Query query = Queries.parse("definitely " + sum + " == " + bound);
        FormulaFactory formulas = new FormulaFactory(Meter.unlimited());
        Formula formula = afterInduction(trace, query);
        for (int at = 0; at < cuts.size(); at += 17) {
          assertThat(isTrue(formula, trace, cuts.get(at)))
              .isEqualTo(truth.isTrue(query, cuts.get(at)));
        }
        linear +=
            formula instanceof Formula.Truth
                    || new Linearizer(trace, formulas).of(formula).isPresent()
                ? 1
                : 0;
      }
    }
    assertThat(linear).isGreaterThan(30);
  }

  /** What the rule for laws leaves to the others. */
  private static Formula afterInduction(Trace trace, Query query) {
    Formula[] left = {Formula.FALSE};
    EventInductionTest.withContext(
        trace,
        context -> {
          Formula bound = new Binder(trace).bind(query.predicate(), context.formulas());
          var goal =
              new WrittenGoal(
                  query.modality(),
                  context.wholeRun(),
                  bound,
                  rest -> Conclusion.open(context.wholeRun(), rest, ""));
          if (new LawRule().apply(goal, context).orElseGet(goal::undecided)
              instanceof Conclusion.Open open) {
            left[0] = open.formula();
          }
        });
    return left[0];
  }

  private static Formula bound(Trace trace, Query query) {
    return new Binder(trace).bind(query.predicate(), new FormulaFactory(Meter.unlimited()));
  }

  private static boolean isTrue(Formula formula, Trace trace, int[] cut) {
    return new FormulaEvaluator(trace, cut).isTrue(formula);
  }

  /** The cuts of a schedule in which processes run in bursts, so that they drift apart. */
  private static List<int[]> randomSchedule(Trace trace, BruteForce truth, Random random) {
    List<int[]> cuts = new ArrayList<>(List.of(new int[trace.processNames().size()]));
    for (int process = 0; cuts.size() <= trace.events().count(); ) {
      int[] next = cuts.getLast().clone();
      next[process]++;
      if (!(truth.isConsistent(next) && cuts.add(next)) || random.nextInt(8) == 0) {
        process = random.nextInt(next.length);
      }
    }
    return cuts;
  }

  private static List<int[]> cutsOf(Schedule schedule, Trace trace) {
    List<int[]> cuts = new ArrayList<>(List.of(new int[trace.processNames().size()]));
    for (int turn = 0; turn < schedule.turns(); turn++) {
      for (int step = 0; step < schedule.length(turn); step++) {
        cuts.add(cuts.getLast().clone());
        cuts.getLast()[schedule.process(turn)]++;
      }
    }
    return cuts;
  }
}
