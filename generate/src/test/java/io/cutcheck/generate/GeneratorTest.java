package io.cutcheck.generate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Execution(ExecutionMode.CONCURRENT)
class GeneratorTest {
  private static final Pattern TIMESTAMP = Pattern.compile("\"ts\":(\\d+)");

  /**
   * Joins that stay true once they are true. Trying every cut is slow, and the last one decides.
   */
  private static final Set<String> STAY_TRUE =
      Set.of("applied_twice", "abort_before_prepare", "late_decision", "unanswered_prepare");

  @Test
  void plantedTruthIsWhatBruteForceFinds() throws Exception {
    Set<String> seen = new HashSet<>();
    for (long seed = 0; seed < 150; seed++) {
      SplittableRandom size = new SplittableRandom(seed);
      int processes = size.nextInt(2, 5);
      GeneratedRun run =
          agreeWithBruteForce(Recipe.of(seed, processes, size.nextInt(1, 300 / processes)));
      run.queries().forEach(query -> seen.add(query.name() + "=" + query.held()));
    }
    for (String planted :
        List.of(
            "two_leases",
            "two_leases_one_term",
            "stale_holder",
            "credits_over_limit",
            "credits_at_limit",
            "batch_7",
            "replica_lag",
            "channel_backlog",
            "mostly_busy",
            "everyone_backed_up",
            "zone_a_stalled",
            "paused_and_quiet",
            "barrier_while_idle")) {
      assertThat(seen).contains(planted + "=true", planted + "=false");
    }
  }

  @Test
  void shardedTruthIsWhatBruteForceFinds() throws Exception {
    Set<String> seen = new HashSet<>();
    for (int seed = 0; seed < 12; seed++) {
      int events = seed % 3 == 0 ? 11 + 2 * seed : 70 + seed;
      GeneratedRun run =
          agreeWithBruteForce(
              Recipe.of(seed, seed % 10 == 0 ? 7 : 5, events).shaped(Shape.SHARDED));
      run.queries().forEach(query -> seen.add(query.name() + "=" + query.held()));
    }
    // Of the eleven queries, only "decision_changes" and "all_resolved" always have one answer.
    assertThat(seen).hasSize(2 * 11 - 2);
  }

  @Test
  void longRunsOfTwoProcessesKeepTheirInvariants() throws Exception {
    for (long seed = 0; seed < 4; seed++) {
      agreeWithBruteForce(Recipe.of(seed, 2, 900));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOPSIDED", "CHAIN", "SILENT", "FLOOD"})
  void extremeShapesHaveTheirTruthToo(Shape shape) throws Exception {
    for (int seed = 0; seed < 12; seed++) {
      agreeWithBruteForce(Recipe.of(seed, 2 + seed % 3, 1 + 2 * seed).shaped(shape));
    }
  }

  @Test
  void aChainHasOneCutAnEventAndAFloodHasHalfItsEventsInFlight() throws Exception {
    assertThat(
            new BruteForce(read(Generator.generate(Recipe.of(1, 9, 200).shaped(Shape.CHAIN))))
                .cuts())
        .hasSize(201);
    GeneratedRun flood = Generator.generate(Recipe.of(1, 9, 200).shaped(Shape.FLOOD));
    assertThat(showsInTimestampOrder(flood, "possibly count(true for m in inflight) == 100"))
        .isTrue();
  }

  @Test
  void timestampOrderHidesEveryViolation() throws Exception {
    for (long seed = 0; seed < 20; seed++) {
      GeneratedRun run = Generator.generate(Recipe.of(seed, 12, 1_000));
      for (GeneratedQuery query : run.queries()) {
        if (Set.of("two_leases", "credits_over_limit", "batch_7").contains(query.name())) {
          assertThat(showsInTimestampOrder(run, query.query()))
              .as("%s in %s", query.name(), run.recipe())
              .isEqualTo(query.heldWhenHealthy());
        }
      }
    }
  }

  @Test
  void hotRunsHaveTheCutsAndTheNeedleThatTheyClaim() throws Exception {
    for (int seed = 0; seed < 16; seed++) {
      GeneratedRun run =
          agreeWithBruteForce(Recipe.of(seed, 2 + seed % 14, 120 + seed).hot(2_000, seed % 2 == 0));
      BruteForce lattice = new BruteForce(read(run));
      Query exact = Queries.parse(run.queries().getFirst().query());
      assertThat(lattice.cuts()).hasSize((int) run.cuts().orElseThrow());
      assertThat(lattice.cuts().stream().filter(cut -> lattice.isTrue(exact, cut)))
          .hasSize(1 - seed % 2);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aBrokenRunIsRejectedWithItsCode(Damage damage) {
    GeneratedRun run = Generator.generate(Recipe.of(3, 4, 100).broken(damage));
    assertThatThrownBy(() -> read(run))
        .isInstanceOfSatisfying(
            RejectedRun.class,
            rejected ->
                assertThat(rejected.problems().getFirst().code().toString())
                    .isEqualToIgnoringCase(damage.code()));
  }

  @Test
  void largeRunsShareOneSuiteAndReadBackFromFolderAndTar(@TempDir Path scratch) throws Exception {
    GeneratedRun run = Generator.generate(Recipe.of(5, 40, 200_000));
    assertThat(run.queries()).hasSize(32);
    assertThat(run.suite()).isEqualTo(Generator.generate(Recipe.of(6, 4, 10)).suite());
    assertThat(Generator.generate(run.recipe()).logs())
        .usingRecursiveComparison()
        .isEqualTo(run.logs());
    for (Path path :
        List.of(run.writeTo(scratch.resolve("run")), run.writeTar(scratch.resolve("run.tar")))) {
      Trace trace = Traces.read(RunSource.of(path));
      assertThat(trace.events().count()).isEqualTo(200_000);
      assertThat(trace.sealed()).isTrue();
      assertThat(trace.warnings()).isEmpty();
    }
  }

  private static GeneratedRun agreeWithBruteForce(Recipe recipe) throws Exception {
    GeneratedRun run = Generator.generate(recipe);
    Trace trace = read(run);
    assertThat(trace.processNames()).as("%s", recipe).hasSize(recipe.processes());
    assertThat(trace.events().count()).as("%s", recipe).isEqualTo(recipe.events());
    BruteForce unbounded = new BruteForce(trace);
    for (GeneratedQuery query : run.queries()) {
      ClockSkew skew = Suite.parse(query.toml()).questions().getFirst().skew();
      BruteForce bruteForce = query.skew().isEmpty() ? unbounded : new BruteForce(trace, skew);
      Query parsed = Queries.parse(query.query());
      Status found =
          !STAY_TRUE.contains(query.name())
              ? bruteForce.status(parsed)
              : bruteForce.isTrue(parsed, trace.events().fullCut())
                  ? Status.HELD
                  : Status.NEVER_HELD;
      assertThat(query.truth()).as("%s in %s", query.name(), recipe).isEqualTo(found);
    }
    return run;
  }

  private static boolean showsInTimestampOrder(GeneratedRun run, String text) throws Exception {
    Map<Long, Integer> processAt = new TreeMap<>();
    Trace trace = read(run);
    texts(run)
        .forEach(
            (file, log) ->
                TIMESTAMP
                    .matcher(log)
                    .results()
                    .forEach(
                        found ->
                            processAt.put(
                                Long.valueOf(found.group(1)),
                                trace.processNamed(file.replace(".jsonl", "")))));
    List<int[]> cuts = new ArrayList<>(List.of(new int[trace.processNames().size()]));
    for (int process : processAt.values()) {
      cuts.add(cuts.getLast().clone());
      cuts.getLast()[process]++;
    }
    Query query = Queries.parse(text);
    BruteForce bruteForce = new BruteForce(trace);
    return cuts.stream().anyMatch(cut -> bruteForce.isTrue(query, cut));
  }

  private static Trace read(GeneratedRun run) throws Exception {
    return Traces.read(RunSource.ofLogs("generated", texts(run)));
  }

  private static Map<String, String> texts(GeneratedRun run) {
    Map<String, String> texts = new TreeMap<>();
    run.logs().forEach((file, bytes) -> texts.put(file, new String(bytes, UTF_8)));
    return texts;
  }

  @ParameterizedTest
  @EnumSource(from = "ORDERED")
  void servicesHaveTheirTruthToo(Shape shape) throws Exception {
    Set<Boolean> truths = new HashSet<>();
    for (int seed = 0; seed < 12; seed++) {
      Recipe tiny =
          shape == Shape.PIGEONS ? Recipe.of(seed, 3, 6 + seed) : Recipe.of(seed, 5, 20 + 3 * seed);
      agreeWithBruteForce(tiny.service(shape, 2, seed % 4 > 0))
          .queries()
          .forEach(query -> truths.add(query.held()));
    }
    assertThat(truths).contains(false);
  }
}
