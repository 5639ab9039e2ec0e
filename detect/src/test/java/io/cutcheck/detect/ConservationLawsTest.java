package io.cutcheck.detect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.search.Budget;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomPipelines;
import io.cutcheck.testkit.RandomPipelines.Law;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Conservation laws in many spellings, on a small system that has them. */
class ConservationLawsTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long RUNS = Long.getLong("runs", 24);

  @Test
  void everySpellingAgreesWithBruteForceWithAndWithoutSkew() throws IOException {
    List<Query> queries = spellings();
    Seeds.inParallel(
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS),
        seed -> {
          RandomRun run = RandomPipelines.of(seed, 18, seed % 4 > 0);
          Trace trace = run.trace();
          ClockSkew skew = skewFor(seed);
          BruteForce truth = new BruteForce(trace, skew);
          SkewAwareDetector detector = new SkewAwareDetector(trace);
          for (Query query : queries) {
            try {
              Budget budget = Budget.of(trace, Budget.DEFAULT_STEPS);
              DetectorTest.compare(
                  detector.decide(query, skew, budget, Workers.inline()), truth, query);
            } catch (RuntimeException | AssertionError failure) {
              throw new AssertionError(run + "skew " + skew + ": " + query.text(), failure);
            }
          }
        });
  }

  @Test
  void everySpellingOfALawThatHoldsNeedsNoSearch() throws IOException {
    for (long seed = 0; seed < 3; seed++) {
      Trace trace = RandomPipelines.of(seed, 1_500, false).trace();
      SkewAwareDetector detector = new SkewAwareDetector(trace);
      for (Query query : spellings()) {
        Decision decision =
            detector.decide(query, skewFor(seed), Budget.of(trace, 0), Workers.inline());
        assertThat(decision.method()).as(query.text()).doesNotContain("search", "schedule", "sum");
        assertThat(decision instanceof Decision.Held)
            .as(query.text())
            .isEqualTo(query.text().matches("definitely.*> 2 and.*"));
      }
    }
  }

  @Test
  void theWitnessOfABrokenLawIsTheLeastCutOfTheFirstGuiltyEvent() {
    AtomicInteger broken = new AtomicInteger();
    for (long seed = 0; seed < 100; seed++) {
      RandomRun run = RandomPipelines.of(seed, 18, true);
      Trace trace = run.trace();
      BruteForce truth = new BruteForce(trace);
      for (Law law : RandomPipelines.LAWS) {
        Query query = spelt("possibly LEFT != RIGHT", law, 0);
        if (new Detector(trace).decide(query, 0, Workers.inline()) instanceof Decision.Held held) {
          broken.incrementAndGet();
          List<int[]> witnesses =
              truth.cuts().stream().filter(it -> truth.isTrue(query, it)).toList();
          Comparator<int[]> firstThenLeast =
              Comparator.<int[]>comparingInt(cut -> lastRank(trace, cut))
                  .thenComparingInt(cut -> IntStream.of(cut).sum());
          assertThat(held.witness())
              .as("%s on %s", query.text(), run)
              .usingComparator(firstThenLeast)
              .isEqualTo(witnesses.stream().min(firstThenLeast).orElseThrow());
        }
      }
    }
    assertThat(broken).hasValueGreaterThan(50);
  }

  private static int lastRank(Trace trace, int[] cut) {
    return IntStream.range(0, cut.length)
        .filter(process -> cut[process] > 0)
        .map(process -> trace.ranks()[trace.events().event(process, cut[process])])
        .max()
        .orElse(-1);
  }

  private static ClockSkew skewFor(long seed) {
    return seed % 3 == 1 ? ClockSkew.of(BigDecimal.valueOf(seed % 7)) : ClockSkew.UNBOUNDED;
  }

  private static List<Query> spellings() throws IOException {
    List<Query> queries = new ArrayList<>();
    try (InputStream text = ConservationLawsTest.class.getResourceAsStream("/spellings/laws.txt")) {
      for (String spelling : new String(text.readAllBytes(), UTF_8).lines().toList()) {
        for (Law law : RandomPipelines.LAWS) {
          queries.add(spelt(spelling, law, queries.size() / RandomPipelines.LAWS.size()));
        }
      }
    }
    return queries;
  }

  /** A law for each key has "for some key" around it, in one of several ways. */
  private static Query spelt(String spelling, Law law, int way) {
    String[] parts =
        spelling.replace("LEFT", law.left()).replace("RIGHT", law.right()).split(" ", 2);
    List<String> ways =
        List.of(
            "any(%s for k in keys(\"units\"))",
            "not all(not (%s) for k in keys(\"units\"))",
            "count(%s for k in keys(\"units\")) > 0",
            "any(%s for k in proc(\"sink0\").units)");
    String predicate = law.keyed() ? ways.get(way % ways.size()).formatted(parts[1]) : parts[1];
    return Queries.parse(parts[0] + " " + predicate);
  }
}
