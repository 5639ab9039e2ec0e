package io.cutcheck.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.io.IOException;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code highest} and {@code lowest}. For a longer search, give {@code -Druns=3000}. */
class PeakTest {
  private static final int RUNS = Integer.getInteger("runs", 100);
  private static final CheckOptions WITH_PROOFS = CheckOptions.DEFAULT.withProofs(true);

  private static final Trace EXTREMES =
      new RandomRun(
              "extremes",
              Map.of(
                  "a.jsonl",
                  """
                  {"init":{"x":-9223372036854775808,"y":9223372036854775807,"z":1}}
                  {"set":{"x":5,"y":-7,"z":40},"send":[{"id":"m","to":"b"}]}
                  {"set":{"x":9223372036854775807,"y":-9223372036854775808,"z":2}}
                  """,
                  "b.jsonl",
                  """
                  {"init":{"z":0}}
                  {"recv":["m"],"set":{"z":30}}
                  """))
          .trace();

  @Test
  void peaksOfVariablesAndMessagesAgreeWithBruteForce() throws IOException {
    for (long seed = 0; seed < RUNS; seed++) {
      Trace trace = (seed % 10 == 0 ? RandomRuns.small(seed) : RandomRuns.tiny(seed)).trace();
      RandomQueries queries = new RandomQueries(seed);
      for (int i = 0; i < 8; i++) {
        compare(trace, Question.adHoc(queries.peak()), seed);
      }
    }
  }

  @Test
  void peaksWithMapsHistoryAndSkewAgreeWithBruteForce() throws IOException {
    int underSkew = 0;
    for (long seed = 0; seed < RUNS; seed++) {
      Trace trace = RandomRuns.withHistory(seed).trace();
      RandomHistoryQueries queries = new RandomHistoryQueries(seed);
      for (int i = 0; i < 8; i++) {
        ClockSkew skew = queries.skew();
        Question question = Question.adHoc(queries.peak()).withSkew(skew);
        underSkew += compare(trace, question, seed) && skew.isBounded() ? 1 : 0;
      }
    }
    assertThat(underSkew).isGreaterThan(RUNS / 2);
  }

  /** Returns whether the question fits the run. */
  private static boolean compare(Trace trace, Question question, long seed) throws IOException {
    String what = "seed %d, skew %s: %s".formatted(seed, question.skew(), question.query().text());
    Verdict verdict = Verdict.parse(new Checker(trace).check(question, WITH_PROOFS).toBytes());
    if (verdict.status() == Status.INVALID) {
      return false;
    }
    assertThat(verdict.status()).as(what).isEqualTo(Status.MEASURED);
    Outcome.Measured peak = (Outcome.Measured) verdict.outcome();
    BruteForce truth = new BruteForce(trace, question.skew());
    assertThat(peak.value()).as(what).isEqualTo(truth.peak(question.query()));
    assertThat(truth.isWitness(question.query().reaching(peak.value()), peak.witness().cut()))
        .as(what)
        .isTrue();
    assertThat(Certification.in(verdict)).as(what).hasValue("confirmed in full");
    assertThat(new Verifier(trace).verify(verdict, true).level())
        .as(what)
        .isEqualTo(Finding.Level.IN_FULL);
    return true;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "highest proc(\"a\").x; 9223372036854775807",
        "lowest proc(\"a\").x; -9223372036854775808",
        "highest proc(\"a\").y; 9223372036854775807",
        "lowest proc(\"a\").y; -9223372036854775808",
        "highest sum(p.z for p in procs); 70",
        "lowest 7; 7"
      })
  void aPeakMayBeAnyLong(String query, long value) {
    assertThat(new Checker(EXTREMES).check(Question.adHoc(query), WITH_PROOFS).outcome())
        .isInstanceOfSatisfying(
            Outcome.Measured.class, peak -> assertThat(peak.value()).isEqualTo(value));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "\"value\":70; \"value\":71",
        "\"value\":70; \"value\":69",
        "70,\"witness\":{\"cut\":{\"a\":1,\"b\":1}; 40,\"witness\":{\"cut\":{\"a\":1,\"b\":0}",
        "{\"a\":1,\"b\":1}; {\"a\":2,\"b\":1}",
        "highest; lowest",
        "highest sum(p.z for p in procs); possibly sum(p.z for p in procs) > 3",
        "\"status\":\"measured\"; \"status\":\"held\"",
        "\"status\":\"measured\"; \"status\":\"never_held\""
      })
  void theCheckerRefusesAForgedPeak(String original, String forged) throws IOException {
    Question question = Question.adHoc("highest sum(p.z for p in procs)");
    for (CheckOptions options : new CheckOptions[] {WITH_PROOFS, CheckOptions.DEFAULT}) {
      String json = new Checker(EXTREMES).check(question, options).toJson();
      assertThat(json).contains(original);
      Verdict verdict = Verdict.parse(json.replace(original, forged).getBytes(UTF_8));
      assertThat(new Verifier(EXTREMES).verify(verdict, options.proofs()).isRefused()).isTrue();
    }
  }

  @Test
  void aPeakThatTheBudgetCannotSettleSaysWhatWasProved() {
    String product = "(sum(seq(p) * seq(p) for p in procs) * sum(seq(p) for p in procs)) % 10007";
    int bounded = 0;
    for (long seed : LongStream.range(0, 4).toArray()) {
      Trace trace = RandomRuns.of(seed, 5, 50).trace();
      for (String direction : new String[] {"highest ", "lowest -"}) {
        Question question = Question.adHoc(direction + "(" + product + ")").withBudget(0);
        Verdict verdict = new Checker(trace).check(question, CheckOptions.DEFAULT);
        if (verdict.status() == Status.INCOMPLETE) {
          long peak = new BruteForce(trace).peak(question.query());
          assertThat(verdict.text(direction.startsWith("h") ? "at_least" : "at_most")).isPresent();
          assertThat(peak)
              .isBetween(
                  verdict.text("at_least").map(Long::valueOf).orElse(Long.MIN_VALUE),
                  verdict.text("at_most").map(Long::valueOf).orElse(Long.MAX_VALUE));
          bounded++;
        }
      }
    }
    assertThat(bounded).isPositive();
  }
}
