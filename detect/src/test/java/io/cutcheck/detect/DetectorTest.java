package io.cutcheck.detect;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.plan.RuleEntry;
import io.cutcheck.detect.rules.RuleTable;
import io.cutcheck.detect.search.Budget;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Status;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.QueryClass;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every method against brute force, with counts that show it was the one that answered. */
class DetectorTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long RUNS = Long.getLong("runs", 900);
  private static final int QUERIES_PER_RUN = 12;
  private static final int OFTEN = 10;

  @ParameterizedTest
  @CsvSource({
    "LOCAL, local held; bounds never_held",
    "CONJUNCTIVE, linear held; linear never_held",
    "LINEAR, linear held; linear never_held",
    "DISJUNCTIVE, linear held; linear never_held",
    "TWO_INTERVALS, sum held; sum never_held",
    "PAIR, join held; join never_held",
    "SUM, sum held; sum never_held",
    "SUM_EQUALS, sum held; sum never_held",
    "SLICED, slice held; slice never_held; sum held; sum never_held",
    "DEFINITELY_CONJUNCTIVE, interval held; interval avoidable",
    "DEFINITELY_DISJUNCTIVE, interval held; ends held",
    "DEFINITELY_STABLE, ends held; bounds avoidable",
    "DEFINITELY_SUM, gate held; schedule avoidable",
    "DEFINITELY_BAND, first held; gate held",
    "DEFINITELY_PAIR, few held; gate held",
    "PIVOTED, pivot held; pivot never_held",
    "SPANNED, span never_held",
    "SEARCH, search never_held; schedule held; schedule avoidable"
  })
  void eachClassIsDecidedRightlyByItsMethod(QueryClass kind, String answers) {
    Map<String, Integer> counts =
        compareWithBruteForce(
            answers.startsWith("join") ? Detector::new : Detectors::withoutJoins,
            queries -> queries.next(kind));
    if (Boolean.getBoolean("counts")) {
      System.out.println(kind + " " + counts);
    }
    for (String answer : answers.split("; ")) {
      assertThat(counts.getOrDefault(answer, 0))
          .as("%s in %s", answer, counts)
          .isGreaterThan(OFTEN);
    }
  }

  @Test
  void anyQueryIsDecidedRightly() {
    assertThat(compareWithBruteForce(Detector::new, RandomQueries::next)).hasSizeGreaterThan(15);
  }

  @Test
  void noRuleCountsOnItsPlaceInTheTable() {
    Function<Trace, Detector> shuffled =
        trace -> {
          List<RuleEntry<?>> rules = new ArrayList<>(RuleTable.RULES);
          Collections.shuffle(rules, new Random(Arrays.hashCode(trace.order())));
          return new Detector(trace, rules);
        };
    assertThat(compareWithBruteForce(shuffled, RandomQueries::next)).hasSizeGreaterThan(15);
  }

  private static Map<String, Integer> compareWithBruteForce(
      Function<Trace, Detector> detectors, Function<RandomQueries, String> next) {
    Map<String, Integer> counts = new ConcurrentSkipListMap<>();
    Seeds.inParallel(
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS),
        seed -> {
          RandomRun run = seed % 3 == 0 ? RandomRuns.small(seed) : RandomRuns.tiny(seed);
          Trace trace = run.trace();
          BruteForce truth = new BruteForce(trace);
          Detector detector = detectors.apply(trace);
          RandomQueries queries = new RandomQueries(seed);
          for (int i = 0; i < QUERIES_PER_RUN; i++) {
            Query query = Queries.parse(next.apply(queries));
            try {
              count(compare(detector, truth, query), counts);
            } catch (RuntimeException | AssertionError failure) {
              throw new AssertionError(run + ": " + query.text() + ": " + failure, failure);
            }
          }
        });
    return counts;
  }

  /** Counts an answer of {@link #compare} once for each of its rules. */
  static void count(String answer, Map<String, Integer> counts) {
    String[] words = answer.split(" ");
    for (String rule : words[0].split("\\+")) {
      counts.merge(rule + " " + words[1], 1, Integer::sum);
    }
  }

  /** Returns the method and the status. */
  static String compare(Detector detector, BruteForce truth, Query query) {
    return compare(detector.decide(query, Budget.DEFAULT_STEPS, Workers.inline()), truth, query);
  }

  static String compare(Decision decision, BruteForce truth, Query query) {
    Status status = truth.status(query);
    switch (decision) {
      case Decision.Held held -> {
        assertThat(status).as(held.method()).isEqualTo(Status.HELD);
        assertThat(truth.isWitness(query, held.witness())).as(held.method()).isTrue();
      }
      case Decision.NeverHeld never ->
          assertThat(status).as(never.method()).isEqualTo(Status.NEVER_HELD);
      case Decision.Avoidable avoidable -> {
        assertThat(query.modality()).isEqualTo(Modality.DEFINITELY);
        assertThat(truth.avoids(query, avoidable.schedule().get())).as(avoidable.method()).isTrue();
      }
      case Decision.Incomplete incomplete -> throw new AssertionError(incomplete);
    }
    return decision.method() + " " + status.name().toLowerCase(Locale.ROOT);
  }
}
