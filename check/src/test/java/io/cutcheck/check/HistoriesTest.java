package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomServices;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Histories of any register, queue or model, against brute force and against the checker. */
class HistoriesTest {
  private static final int RUNS = Integer.getInteger("runs", 80);
  private static final int FIRST_SEED = Integer.getInteger("seed", 0);
  private static final CheckOptions PROOFS = CheckOptions.DEFAULT.withProofs(true);

  private final Set<String> seen = ConcurrentHashMap.newKeySet();

  private interface Judge {
    void judge(Trace trace, Question question, Checker checker);
  }

  @Test
  void verdictsAndTheirEvidenceAgreeWithBruteForce() {
    forEachQuestion(
        RandomServices::small,
        RUNS,
        (trace, question, checker) -> {
          Verdict verdict = checker.check(question, PROOFS);
          BruteForce truth = new BruteForce(trace, question);
          assertThat(verdict.status()).isEqualTo(truth.status(question.query()));
          requireConfirmed(trace, question, verdict);
          verdict
              .outcome()
              .anyWitness()
              .ifPresent(
                  it ->
                      assertThat(
                              truth.fails(
                                  question.query(),
                                  it.key().orElseThrow(),
                                  it.schedule().map(Outcome.NamedSchedule::turns)))
                          .isTrue());
          Verdict bare = GraphFormsTest.throughJson(checker.check(question, CheckOptions.DEFAULT));
          assertThat(new Verifier(trace).verify(bare, false).isRefused()).isFalse();
        });
    assertThat(seen).contains("timestamps possibly", "timestamps definitely");
    for (String kind : Set.of("register", "queue", "model")) {
      assertThat(seen)
          .contains(
              kind + " possibly held",
              kind + " possibly never_held",
              kind + " definitely held",
              kind + " definitely avoidable");
    }
  }

  /** Here the engine skips to the last few operations, and the checker must agree with that. */
  @Test
  void longerHistoriesAreConfirmedInFull() {
    forEachQuestion(
        seed -> RandomServices.run(seed, 4, 70),
        RUNS / 2,
        (trace, question, checker) -> {
          if (question.skew().isBounded()) {
            Verdict verdict = checker.check(question, PROOFS);
            // A key that has no one order for all schedules may have too many of those.
            if (verdict.status() != Status.INCOMPLETE
                || question.query().modality() != Modality.POSSIBLY) {
              requireConfirmed(trace, question, verdict);
            }
            if (verdict.toJson().matches("(?s).*\"anchor\":[0-9].*")) {
              seen.add("an anchor");
            }
            if (verdict.toJson().contains("\"repeating\":\"all\"")) {
              seen.add("a sweep");
            }
          }
        });
    assertThat(seen).contains("an anchor", "a sweep");
  }

  @Test
  void aValueThatLeaves64BitsMakesTheQueryInvalid() throws Exception {
    String suite =
        """
        [model.tally]
        init = { n = 3 }
        "square()" = { set = { n = 'n * n' } }
        [q]
        query = 'definitely not linearizable(tally.square(0, prev(e), e) for e in events)'
        """;
    Trace trace = Traces.read(RunSource.ofLogs("run", Map.of("a.jsonl", "{}\n".repeat(9))));
    Verdict verdict = new Checker(trace).check(Suite.parse(suite).questions().getFirst(), PROOFS);
    assertThat(verdict.status()).isEqualTo(Status.INVALID);
    assertThat(verdict.toJson())
        .contains("leaves 64 bits, in the step that is called at a.jsonl:5");
  }

  /** Only the order with both additions first leaves 64 bits, and the search has no need of it. */
  @ParameterizedTest
  @CsvSource({"4, INVALID", "0, AVOIDABLE"})
  void soDoesOneInAnOrderThatIsNotNeeded(int skew, Status status) throws Exception {
    String suite =
        """
        [model.tally]
        init = { n = 0 }
        "add(x)" = { set = { n = 'n + x' } }
        [q]
        query = 'definitely not linearizable(tally.add(0, e.x, prev(e), e) for e in events if e.x != 0)'
        """;
    String log = "{\"ts\":%d}\n{\"ts\":%<d,\"set\":{\"x\":%d}}\n";
    long half = 1L << 62;
    Map<String, String> logs =
        Map.of(
            "a.jsonl", log.formatted(1, half),
            "b.jsonl", log.formatted(2, -half),
            "c.jsonl", log.formatted(3, half));
    Question question =
        Suite.parse(suite).questions().getFirst().withSkew(ClockSkew.parse("" + skew));
    Verdict verdict =
        new Checker(Traces.read(RunSource.ofLogs("run", logs))).check(question, PROOFS);
    assertThat(verdict.status()).isEqualTo(status);
  }

  private void requireConfirmed(Trace trace, Question question, Verdict verdict) {
    if (verdict.status() != Status.INVALID) {
      assertThat(Certification.in(verdict)).as(verdict.toJson()).contains("confirmed in full");
      assertThat(new Verifier(trace).verify(GraphFormsTest.throughJson(verdict), true).level())
          .isEqualTo(Finding.Level.IN_FULL);
      Tabular.RowKind first =
          ((Tabular.NotLinearizable) question.query().predicate()).operations().getFirst().kind();
      String kind =
          first == Tabular.RowKind.STEP ? "model" : first.isOfQueue() ? "queue" : "register";
      seen.add(verdict.outcome().method() + " " + question.query().modality().word());
      seen.add(String.join(" ", kind, question.query().modality().word(), verdict.status().word()));
    }
  }

  private static void forEachQuestion(LongFunction<RandomRun> runs, int count, Judge judge) {
    Seeds.inParallel(
        LongStream.range(FIRST_SEED, FIRST_SEED + count),
        seed -> {
          RandomRun run = runs.apply(seed);
          Trace trace = run.trace();
          Checker checker = new Checker(trace);
          RandomServices questions = new RandomServices(~seed);
          for (int asked = 0; asked < 12; asked++) {
            Question question = questions.next();
            try {
              judge.judge(trace, question, checker);
            } catch (RuntimeException | AssertionError e) {
              throw new AssertionError(
                  "%s within %s on %s".formatted(question.query().text(), question.skew(), run), e);
            }
          }
        });
  }
}
