package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.query.Cause;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomMachines;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Derived variables, {@code finally}, {@code distinct}, {@code percentile}, {@code sends} and
 * {@code receives}.
 */
class MachinesTest {
  private static final CheckOptions PROOFS =
      CheckOptions.DEFAULT.withProofs(true).withCertify(true);
  private static final String DOWN =
      """
      [derive.down]
      init = false
      step = 'true if label(e) == "crash" else false if label(e) == "restart" else prev(e).down'
      """;
  private static final RandomRun RUN =
      new RandomRun(
          "a send while down",
          Map.of(
              "a.jsonl",
              """
              {"init": {"x": 1, "big": 4611686018427387904}}
              {"label": "crash"}
              {"send": [{"id": "m1", "to": "b", "data": {"n": 7, "word": "\uff5e"}}, {"id": "m2", "to": "b", "data": {"n": 3, "word": "\ud83d\ude00"}}]}
              {"label": "restart", "set": {"x": 2}}
              {"end": 3}
              """,
              "b.jsonl",
              """
              {"recv": ["m1", "m2"]}
              {"end": 1}
              """));

  /** A verdict's status, and its value if it has one. */
  static String answerOf(Verdict verdict) {
    return verdict.outcome() instanceof Outcome.Measured it
        ? "" + it.value()
        : verdict.status().word();
  }

  static String truthOf(Trace trace, Question question) {
    var reference = new BruteForce(trace, question);
    return question.query().modality().isMeasured()
        ? "" + reference.peak(question.query())
        : reference.status(question.query()).word();
  }

  @Test
  void verdictsAgreeWithBruteForceAndAreConfirmedWithoutTheSuite() {
    Seeds.fresh(
        Integer.getInteger("runs", 60),
        seed -> {
          RandomRun run = RandomRuns.withHistory(seed);
          Trace trace = run.trace();
          var checker = new Checker(trace);
          var verifier = new Verifier(trace);
          for (Question question : new RandomMachines(seed).suite(20).questions()) {
            Verdict verdict = checker.check(question, PROOFS);
            String about = question.query().text() + "\n" + verdict.outcome() + "\n" + run;
            assertThat(answerOf(verdict)).as(about).isEqualTo(truthOf(trace, question));
            Finding finding = verifier.verify(reread(verdict, "", ""), true);
            assertThat(finding.level())
                .as(finding.note() + "\n" + about)
                .isEqualTo(Finding.Level.IN_FULL);
          }
        });
  }

  private static Verdict reread(Verdict verdict, String old, String replacement) {
    try {
      return Verdict.parse(
          verdict.toJson().replace(old, replacement).getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Question ask(String preamble, String query) throws SuiteError {
    return Suite.parse(preamble.replace(";", "\n") + "\n[q]\nquery = '" + query + "'\n")
        .questions()
        .getFirst();
  }

  private static Verdict check(String preamble, String query) throws SuiteError {
    return new Checker(RUN.trace()).check(ask(preamble, query), PROOFS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          `` | finally percentile(50, (m.n for m in sent)) | 3
          `` | finally percentile(51, (m.n for m in sent)) | 7
          `` | finally percentile(51, (m.n for m in inflight)) | 0
          `` | finally min(m.n for m in receives(proc("b"))) | 3
          `` | finally count(distinct.x > 0 for distinct in procs for sends in sends(prev(distinct))) | 2
          [define];"sends(s)" = 's.x';distinct = '5' | finally sends(proc("a")) + distinct | 7
          [params];percentile = 90;receives = 1 | finally percentile + receives | 91
          [derive.w];init = { 0 = "" };put = '(0, m.word) for m in sends(e)' | finally count(proc("a").w[0] == m.word and m.n == 3 for m in sent) | 1
          [derive.x];init = 0;step = '1' | finally proc("a").x | invalid
          [derive.x];init = 0;step = '1' | finally count(true for e in events) | 4
          [derive.v];init = 0;step = 'e.big * 2';[derive.w];init = 0;step = '0 * prev(e).v' | finally proc("b").w | invalid
          [derive.v];init = 0;step = 'e.y' | finally proc("a").v | invalid
          [derive.v];init = 0;step = 'e.x > 1' | finally proc("a").v | invalid
          [derive.v];init = { 0 = 0 };put = '(m.word, 1) for m in sends(e)' | finally len(proc("a").v) | invalid
          """)
  void edgeCases(String preamble, String query, String answer) throws SuiteError {
    Question question = ask(preamble, query);
    assertThat(answerOf(check(preamble, query))).isEqualTo(answer);
    assertThat(Suite.parse(new Suite(List.of(question)).toToml()).questions())
        .containsExactly(question);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [derive.v];init = 0;step = 'e.v' | finally 1 | has no "v" yet
          [derive.v];init = 0;step = 'len(e.w)';[derive.w];init = { 0 = 0 };remove = 'k for k in prev(e).w' | finally 1 | has no "w" yet
          [derive.v];init = 0;step = 'proc("a").x' | finally 1 | reads only e
          [derive.v];init = 0;step = 'prev(prev(e)).x' | finally 1 | reads only e
          [derive.v];init = 0;step = 'count(true for m in sent)' | finally 1 | reads only e
          [derive.v];init = 0;step = 'count(lost(m) for m in sends(e))' | finally 1 | reads only e
          [derive.v];init = 0;step = 'sum(sender(m).x for m in receives(e))' | finally 1 | reads only e
          [derive.v];init = true;step = 'timed' | finally 1 | reads only e
          [derive.v];init = 0 | finally 1 | has no step
          [derive.v];step = '1' | finally 1 | init is
          [derive.v];init = 0;put = '1' | finally 1 | unknown key "put"
          [derive.v];init = { 0 = 0 };put = 'm.n for m in sends(e)' | finally 1 | a generator of pairs
          `` | finally percentile(0, (p.x for p in procs)) | from 1 to 100
          `` | finally percentile(50, p.x for p in procs) | in parentheses
          `` | for e in events: definitely any(true for m in sends(e)) | before the colon
          `` | possibly any(any(true for m in sends(sender(m))) for m in sent) | bind another name
          """)
  void whatHasNoMeaningRefusesTheSuite(String preamble, String query, String message) {
    assertThatThrownBy(() -> ask(preamble, query))
        .isInstanceOf(SuiteError.class)
        .hasMessageContaining(message);
  }

  @Test
  void aQuestionHasJustTheDerivedVariablesThatItOrItsCauseReads() throws SuiteError {
    String query = "possibly any(true for e in events for m in sends(e))";
    assertThat(ask(DOWN, query).query().text()).isEqualTo(query);
    Question withCause =
        Suite.parse(DOWN + "[q]\nquery = '" + query + "'\ncause = 'e.down'").questions().getFirst();
    assertThat(new Checker(RUN.trace()).check(withCause, PROOFS).text(Cause.DETAIL))
        .contains("true");
  }

  @Test
  void aKeyOfTheWrongTypeIsToldWhichSampleWouldDo() throws SuiteError {
    String map = "[derive.v];init = { 0 = 0 };put = '(m.word, 1) for m in sends(e)'";
    assertThat(check(map, "finally len(proc(\"a\").v)").toBytes())
        .asString()
        .contains("for keys that are strings write a sample such as { t0 = 0 }");
  }

  @Test
  void aTypoInADerivationEarnsAWarning() throws SuiteError {
    Verdict verdict = check(DOWN.replace("crash", "crsh"), "possibly any(p.down for p in procs)");
    assertThat(verdict.status()).isEqualTo(Status.NEVER_HELD);
    assertThat(verdict.warnings()).singleElement().asString().contains("is never \"crsh\"");
  }

  @Test
  void theCheckerDerivesByItself() throws SuiteError {
    var verifier = new Verifier(RUN.trace());
    Verdict held =
        check(DOWN, "possibly any(e.down and prev(e).down for e in events for m in sends(e))");
    assertThat(verifier.verify(reread(held, "", ""), true).level())
        .isEqualTo(Finding.Level.IN_FULL);
    assertThat(verifier.verify(reread(held, "step (true if", "step (false if"), true).isRefused())
        .isTrue();
    Verdict never = check(DOWN, "possibly proc(\"b\").down");
    assertThat(verifier.verify(reread(never, "(false) step", "(true) step"), true).isRefused())
        .isTrue();
  }

  @Test
  void aFinallyMustHaveItsValueAtTheFullCut() throws SuiteError {
    var verifier = new Verifier(RUN.trace());
    Verdict verdict = check("", "finally distinct(m.n for m in sent)");
    var measured = (Outcome.Measured) verdict.outcome();
    assertThat(measured.witness().schedule()).isEmpty();
    var earlier = Outcome.Witness.of(List.of("a", "b"), new int[] {2, 0});
    for (Outcome forged :
        List.of(
            new Outcome.Measured("", 1, measured.witness()),
            new Outcome.Measured("", 2, earlier))) {
      assertThat(verifier.verify(verdict.withOutcome(forged), true).isRefused()).isTrue();
    }
  }

  @Test
  void aLoopOverAGrowingMapEndsAsIncomplete() throws SuiteError {
    Question question =
        ask(
            "[derive.all];init = { 0 = 0 };put = '(seq(e), 1) for m in sends(e)';[derive.n];init ="
                + " 0;step = 'count(i < j for i in e.all for j in e.all)'",
            "finally proc(\"n0\").n");
    assertThat(new Checker(RandomRuns.of(1, 2, 20_000).trace()).check(question, PROOFS).status())
        .isEqualTo(Status.INCOMPLETE);
  }
}
