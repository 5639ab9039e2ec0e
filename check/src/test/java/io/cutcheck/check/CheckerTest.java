package io.cutcheck.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.search.Budget;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** From logs and query text to verdicts. A random test that fails prints its seed. */
class CheckerTest {
  private static final CheckOptions WITH_PROOFS = CheckOptions.DEFAULT.withProofs(true);

  private static final Trace PING =
      new RandomRun(
              "a ping",
              Map.of(
                  "a.jsonl", "{\"send\":[{\"id\":\"m\",\"to\":\"b\"}],\"set\":{\"x\":true}}",
                  "b.jsonl", "{\"recv\":[\"m\"],\"set\":{\"x\":true}}"))
          .trace();

  @Test
  void aWitnessThatTheBudgetCannotConfirmIsNotPublished() {
    Trace trace = RandomRuns.of(1, 4, 2_000).trace();
    Question question =
        Question.adHoc(
            "possibly sum((seq(a) * seq(b) + seq(c)) % 7 for a in events for b in events for c in"
                + " events) >= 0");
    Decision found = new Decision.Held("guess", trace.events().fullCut());
    Verdict verdict =
        new Checker(trace)
            .publish(question, found, List.of(), Budget.of(trace, 1000), CheckOptions.DEFAULT);
    assertThat(verdict.status()).isEqualTo(Status.INCOMPLETE);
  }

  /** These fit, since b's huge value is never multiplied by itself. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "possibly not any(p.x * q.x < 0 for p, q in pairs(procs)); HELD",
        "possibly count(p.x * q.x > 5 for p, q in pairs(procs)) == 4; HELD"
      })
  void theCheckerDoesNotOverflowOnAProcessPairedWithItself(String query, Status status) {
    String log = "{\"init\":{\"x\":%d}}";
    Trace trace =
        new RandomRun(
                "one huge value",
                Map.of(
                    "a.jsonl", log.formatted(1),
                    "b.jsonl", log.formatted(1L << 40),
                    "c.jsonl", log.formatted(1)))
            .trace();
    Verdict verdict = new Checker(trace).check(Question.adHoc(query), CheckOptions.DEFAULT);
    assertThat(verdict.status()).isEqualTo(status);
    assertThat(new String(verdict.toBytes(), UTF_8)).contains("confirmed in full");
  }

  @Test
  void tinyRunsGetTheVerdictsOfBruteForce() {
    forRandomSeeds(400, seed -> compareWithBruteForce(RandomRuns.tiny(seed), questions(seed, 40)));
  }

  @Test
  void smallRunsGetTheVerdictsOfBruteForce() {
    forRandomSeeds(30, seed -> compareWithBruteForce(RandomRuns.small(seed), questions(seed, 20)));
  }

  @Test
  void aDefinitelyWarnsExactlyIfItIsTrueAtTheEmptyCut() {
    forRandomSeeds(
        300,
        seed -> {
          Trace trace = RandomRuns.tiny(seed).trace();
          Checker checker = new Checker(trace);
          RandomQueries queries = new RandomQueries(seed);
          for (int i = 0; i < 10; i++) {
            Question question = Question.adHoc("definitely " + queries.predicate());
            boolean atStart =
                new BruteForce(trace)
                    .isTrue(question.query(), new int[trace.processNames().size()]);
            assertThat(
                    checker
                        .check(question, CheckOptions.DEFAULT)
                        .warnings()
                        .toString()
                        .contains("empty cut"))
                .as(question.query().text())
                .isEqualTo(atStart);
            assertThat(checker.explain(question, SafePoint.ON_INTERRUPT).warnings())
                .isEqualTo(checker.check(question, CheckOptions.DEFAULT).warnings());
          }
        });
  }

  @ParameterizedTest
  @CsvSource({
    "p.both[p.s] == 1 and p.both[p.n] == 2, HELD",
    "p.both[p.s] == 2 or p.s in p.log, NEVER_HELD",
    "any(k == p.s for k in p.log), NEVER_HELD"
  })
  void anUnsetStringIsTheEmptyKeyAndAnUnsetIntegerIsTheKeyZero(String condition, Status status)
      throws Exception {
    String log = "{\"set\":{\"both\":{\"\":1,\"0\":2},\"log\":{\"0\":1}}}";
    Trace trace = new RandomRun("two keys", Map.of("a.jsonl", log)).trace();
    Checker checker = new Checker(trace);
    String table = "[q]\nunset = { s = '', n = 0 }\nquery = 'possibly any(%s for p in procs)'";
    Question question = Suite.parse(table.formatted(condition)).questions().getFirst();
    assertThat(checker.check(question, WITH_PROOFS).status()).isEqualTo(status);
    assertThat(new BruteForce(trace, question).status(question.query())).isEqualTo(status);
  }

  @Test
  void aReasonThatIsAskedForLaterReadsAnUnsetStringAsTheEmptyKey() throws Exception {
    String log = "{\"set\":{\"both\":{\"\":1,\"0\":2}}}";
    Trace trace = new RandomRun("two keys", Map.of("a.jsonl", log)).trace();
    String table =
        "[q]\nunset = { s = '' }\nquery = 'possibly proc(\"a\").both[proc(\"a\").s] > 0'";
    Question question = Suite.parse(table).questions().getFirst();
    assertThat(Reason.of(trace, question, new int[] {1}).values())
        .extracting(Reason.Value::variable)
        .containsExactly("both[\"\"]");
  }

  @Test
  void aWitnessIsShrunkWithAnUnsetStringAsTheEmptyKey() throws Exception {
    String log = "{\"init\":{\"log\":{\"0\":1}}}\n{\"set\":{\"log\":{\"\":1}}}";
    Checker checker = new Checker(new RandomRun("two keys", Map.of("a.jsonl", log)).trace());
    String table = "[q]\nunset = { s = '' }\nquery = 'possibly any(p.s in p.log for p in procs)'";
    Verdict verdict = checker.check(Suite.parse(table).questions().getFirst(), WITH_PROOFS);
    assertThat(((Outcome.Held) verdict.outcome()).witness().cut()).containsExactly(1);
  }

  private static void compareWithBruteForce(RandomRun run, List<Question> questions)
      throws IOException {
    Trace trace = run.trace();
    Checker checker = new Checker(trace);
    BruteForce truth = new BruteForce(trace);
    for (Question question : questions) {
      String what = question.query().text() + " on " + run;
      Verdict verdict = checker.check(question, WITH_PROOFS);
      assertThat(verdict.status()).as(what).isEqualTo(truth.status(question.query()));
      if (verdict.outcome() instanceof Outcome.Held held) {
        int[] cut = held.witness().cut();
        assertThat(truth.isWitness(question.query(), cut)).as(what).isTrue();
        assertThat(Reason.of(trace, question, cut).sentences()).as(what).isNotEmpty();
      }
      if (verdict.outcome() instanceof Outcome.Avoidable avoidable) {
        var schedule = avoidable.schedule().orElseThrow().turns();
        assertThat(truth.avoids(question.query(), schedule)).as(what).isTrue();
      }
      Verdict read = Verdict.parse(verdict.toBytes());
      assertThat(read.toJson()).as(what).isEqualTo(verdict.toJson());
      assertThat(Reason.in(read)).as(what).isEqualTo(Reason.in(verdict));
    }
  }

  @Test
  void aVerdictDependsNeitherOnThreadsNorOnWhatWasAskedBefore() {
    forRandomSeeds(
        30,
        seed -> {
          Trace trace = RandomRuns.medium(seed).trace();
          CheckOptions options = CheckOptions.DEFAULT.withBudget(300_000);
          CheckOptions parallel = options.withWorkers(Workers.threads(4));
          Checker shared = new Checker(trace);
          for (Question question : questions(seed, 30)) {
            assertThat(shared.check(question, parallel).withoutStats().toJson())
                .isEqualTo(new Checker(trace).check(question, options).withoutStats().toJson());
          }
        });
  }

  /** On all cores. */
  private static void forRandomSeeds(int count, ThrowingConsumer<Long> test) {
    Seeds.inParallel(
        new Random().longs(count),
        seed -> {
          try {
            test.accept(seed);
          } catch (Throwable failure) {
            throw new AssertionError("with the seed " + seed + ": " + failure, failure);
          }
        });
  }

  private static List<Question> questions(long seed, int count) {
    return Stream.generate(new RandomQueries(seed)::next)
        .limit(count)
        .map(Question::adHoc)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anErrorOnOneQuestionLeavesTheOthersTheirVerdicts(int threads) throws Exception {
    Suite suite =
        Suite.parse(
            """
            a.query = 'possibly proc("a").x'
            b.query = 'possibly proc("b").x'
            c.query = 'possibly proc("b").x and not proc("a").x'
            """);
    Consumer<Question> failingAtB =
        question -> {
          if (question.name().equals("b")) {
            throw new StackOverflowError();
          }
        };
    Report report = new Checker(PING).report("r", suite, CheckOptions.DEFAULT, threads, failingAtB);
    assertThat(report.verdicts())
        .extracting(Verdict::status)
        .containsExactly(Status.HELD, Status.FAILED, Status.NEVER_HELD);
    assertThat(report.isFinal()).isFalse();
    assertThat(Report.parse(report.toBytes()).verdicts().get(1).outcome())
        .isEqualTo(new Outcome.Failed("internal error: java.lang.StackOverflowError"));
  }

  @Test
  void aWrongWitnessIsNeverAVerdict() {
    Question question = Question.adHoc("possibly proc(\"b\").x");
    for (int[] cut : new int[][] {{0, 1}, {1, 0}, {1, 2}, {1}}) {
      Decision forged = new Decision.Held("forgery", cut);
      assertThatThrownBy(
              () ->
                  new Checker(PING)
                      .publish(
                          question, forged, List.of(), Budget.of(PING, 0), CheckOptions.DEFAULT))
          .isInstanceOf(Unconfirmed.class);
    }
  }

  @Test
  void whatIsDeclaredUnsetReadsAsZeroAndTheRestIsInvalid() throws SuiteError {
    Suite suite =
        Suite.parse(
            """
            [declared]
            query = 'possibly any(p.n != 0 or p.b or p.s != "" for p in procs) or any(m.b for m in inflight)'
            unset = { n = 0, b = false, s = "" }
            [zero]
            query = 'definitely any(m.n == 0 and m.s == "" and not m.b for m in inflight)'
            unset = { n = 0, b = false, s = "" }
            [typo]
            query = 'possibly any(p.b for p in procs)'
            """);
    assertThat(new Checker(PING).report("run", suite, WITH_PROOFS).verdicts())
        .map(Verdict::status)
        .containsExactly(Status.NEVER_HELD, Status.HELD, Status.INVALID);
  }

  @Test
  void theLongestAndDeepestQueriesAreDecided() {
    String one = "(1 if proc(\"a\").x else 0)";
    List<String> held =
        List.of(
            (one + " + ").repeat(4_000) + "0 == 4000",
            "proc(\"a\").x and ".repeat(4_000) + "not proc(\"b\").x",
            "(proc(\"a\").x and (false or ".repeat(95) + "proc(\"b\").x" + "))".repeat(95),
            "abs(-".repeat(95) + one + ")".repeat(95) + " == 1");
    for (String predicate : held) {
      Verdict verdict =
          new Checker(PING).check(Question.adHoc("possibly " + predicate), WITH_PROOFS);
      assertThat(verdict.status()).isEqualTo(Status.HELD);
    }
  }
}
