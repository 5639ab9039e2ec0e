package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.diagnosis.Diagnoser;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.UnsetType;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomGraphQueries;
import io.cutcheck.testkit.RandomGraphRuns;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random questions on runs that lack some of their names, as {@code unset} allows. Each is decided
 * as brute force decides it, and is explained and diagnosed. {@code -Druns} tries more seeds.
 */
class UnsetNamesFuzzTest {
  private static final int RUNS = Integer.getInteger("runs", 150);

  @Test
  void plainQueries() {
    forEachSeed(
        seed -> {
          var queries = new RandomQueries(seed);
          ask(
              seed,
              RandomRuns.tiny(seed),
              () -> List.of(Question.adHoc(queries.next()), Question.adHoc(queries.peak())));
        });
  }

  @Test
  void mapsAndHistory() {
    forEachSeed(
        seed -> {
          var queries = new RandomHistoryQueries(seed);
          ask(
              seed,
              RandomRuns.withHistory(seed),
              () ->
                  List.of(
                      Question.adHoc(queries.next()).withSkew(queries.skew()),
                      Question.adHoc(queries.peak())));
        });
  }

  @Test
  void generators() {
    forEachSeed(
        seed -> {
          var queries = new RandomGraphQueries(seed);
          ask(seed, RandomGraphRuns.small(seed), () -> List.of(queries.next(), queries.peak()));
        });
  }

  private static void forEachSeed(LongConsumer test) {
    Seeds.inParallel(LongStream.range(0, RUNS), test);
  }

  private static void ask(long seed, RandomRun whole, Supplier<List<Question>> questions) {
    var random = new SplittableRandom(seed);
    Map<String, UnsetType> unset = typesOf(whole.trace());
    // Without these, each request meets each answer, which is too much for brute force.
    unset.keySet().removeAll(List.of("key", "op"));
    unset.keySet().removeIf(_ -> random.nextInt(3) > 0);
    Map<String, String> logs = new TreeMap<>(whole.logs());
    for (String name : unset.keySet()) {
      // A field may share a map's name, and stays.
      String place = '"' + name + (unset.get(name).hasKeys() ? "\":(?=\\{|null)" : "\":");
      logs.replaceAll((_, log) -> log.replaceAll(place, "\"other " + name + "\":"));
    }
    RandomRun run = new RandomRun(whole.recipe() + " without " + unset.keySet(), logs);
    Trace trace = run.trace();
    Checker checker = new Checker(trace);
    for (int round = 0; round < 4; round++) {
      for (Question question : questions.get()) {
        try {
          ask(trace, checker, question.withUnset(unset), round == 0);
        } catch (AssertionError | RuntimeException e) {
          throw new AssertionError(
              "%s, with skew %s, on %s".formatted(question.query().text(), question.skew(), run),
              e);
        }
      }
    }
  }

  private static void ask(Trace trace, Checker checker, Question question, boolean withMargin) {
    Verdict verdict = checker.check(question, CheckOptions.DEFAULT);
    BruteForce truth = new BruteForce(trace, question);
    if (!truth.hasSchedule()) {
      assertThat(verdict.status()).isEqualTo(Status.INVALID);
      return;
    }
    if (verdict.outcome() instanceof Outcome.Measured peak) {
      assertThat(peak.value()).isEqualTo(truth.peak(question.query()));
    } else {
      assertThat(verdict.status())
          .as("%s", verdict.outcome())
          .isEqualTo(truth.status(question.query()));
    }
    assertThat(checker.explain(question, SafePoint.ON_INTERRUPT).plan()).isNotEmpty();
    assertThat(
            new Diagnoser(trace, checker, CheckOptions.DEFAULT)
                .diagnose(question, verdict.status(), withMargin)
                .sentences())
        .noneMatch(sentence -> sentence.contains("internal error"));
  }

  private static Map<String, UnsetType> typesOf(Trace trace) {
    Map<String, UnsetType> types = new TreeMap<>();
    trace.variables().forEach((name, it) -> types.put(name, UnsetType.plain(it.type())));
    trace.fields().forEach((name, it) -> types.put(name, UnsetType.plain(it.type())));
    trace
        .maps()
        .forEach(
            (name, it) ->
                types.put(
                    name,
                    new UnsetType(
                        it.type(), it.hasIntegerKeys() ? ValueType.INTEGER : ValueType.STRING)));
    return types;
  }
}
