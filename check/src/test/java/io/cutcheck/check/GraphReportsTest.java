package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the verdicts on the forms with generators say to people. */
class GraphReportsTest {
  private static final String WAITS = "((t, p.waits[t]) for p in procs for t in p.waits)";

  /** Each of a and b waits for a while. a writes 1 and 2, and then reads 1. */
  private static final Trace RUN =
      new RandomRun(
              "by hand",
              Map.of(
                  "a.jsonl",
                      """
                      {"label":"wait","set":{"waits":{"t1":"t2"}}}
                      {"set":{"waits":null,"op":"put","v":1}}
                      {"set":{"op":"ok"}}
                      {"set":{"op":"put","v":2}}
                      {"set":{"op":"ok"}}
                      {"set":{"op":"get"}}
                      {"set":{"op":"ok","v":1}}
                      """,
                  "b.jsonl",
                      """
                      {"label":"wait","set":{"waits":{"t2":"t1"},"op":"","v":0}}
                      {"set":{"waits":null}}
                      """))
          .trace();

  private static final String WRITES = "(write(7, e.v, e) for e in events if e.op == \"put\")";
  private static final String READS =
      "(read(7, e.v, prev(e), e) for e in events if e.op == \"ok\")";

  @Test
  void aCycleIsToldWithItsPathAndItsLines() {
    Reason reason = Reason.in(check("possibly cycle" + WAITS)).orElseThrow();
    assertThat(reason.sentences())
        .contains(
            "There is a cycle of 2 edges: \"t1\" -> \"t2\" (a.jsonl:1) -> \"t1\" (b.jsonl:1).");
    assertThat(reason.toJson()).contains("\"path\":[\"t1\",\"t2\",\"t1\"]");
    assertThat(reason.key()).isEqualTo("a cycle through \"wait\"");
  }

  @Test
  void aTupleIsAListInAPath() {
    Verdict verdict =
        check(
            "possibly reaches((\"t1\", 0), \"t2\", (((t, 0), p.waits[t]) for p in procs for t in"
                + " p.waits))");
    assertThat(Reason.in(verdict).orElseThrow().toJson())
        .contains("\"path\":[[\"t1\",\"0\"],\"t2\"]");
  }

  @Test
  void aStaleReadIsToldWithTheWriteThatItMissed() {
    Verdict verdict = check("definitely not linearizable(%s, %s)".formatted(WRITES, READS));
    assertThat(verdict.toJson()).contains("\"witness\":{\"cut\":{\"a\":7,\"b\":2},\"key\":\"7\"}");
    assertThat(Reason.in(verdict).orElseThrow().sentences())
        .contains(
            "The answer that the key holds 2 (a.jsonl:5) comes before the call of a read that finds"
                + " 1 (a.jsonl:6).");
  }

  @Test
  void aForNamesItsAvoidableBindingAndHasNoWitness() {
    assertThat(
            check("for k in keys(\"waits\"): definitely any(k in p.waits for p in procs)").toJson())
        .contains("\"held\"")
        .doesNotContain("witness");
    Verdict verdict = check("for k in keys(\"waits\"): definitely k in proc(\"a\").waits");
    assertThat(verdict.toJson())
        .contains("\"bindings\":[{\"name\":\"k\",\"kind\":\"key\",\"value\":\"\\\"t2\\\"\"}]");
    assertThat(AvoidableBinding.in(verdict).orElseThrow().inWords()).isEqualTo("k = \"t2\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          possibly reaches("t1", "t3", WAITS)                           @ ever has the node "t3"
          possibly reaches(("t1", 0), "t2", WAITS)                      @ ever has the node ("t1", 0)
          possibly any(reaches(9, p.v, ((e.v, 1) for e in history(p))) for p in procs) @ ever has the node 9
          for e in events if e.op == "ok" for k in e.waits: definitely false @ has no bindings
          possibly not linearizable(WRITES)                             @ no generator yields a read
          possibly not linearizable(WRITES, (read(7, e.v, prev(e), e) for e in events("a") if seq(e) == 7)) @ also as a read of its own value
          """)
  void aPassThatMeansLittleEarnsAWarning(String query, String warning) {
    assertThat(check(query.replace("WAITS", WAITS).replace("WRITES", WRITES)).warnings())
        .anyMatch(it -> it.contains(warning));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          for k in keys("waits"): definitely k in proc("a").waits     @ t2            @ t1
          for k in keys("waits"): definitely k in proc("a").waits     @ t2            @ t9
          for p in procs: definitely p.v == 2                         @ "process":"b" @ "process":"a"
          for e in events("b"): definitely len(e.waits) > 0 and ended @ "event":2     @ "event":1
          for p in procs: definitely p.v == 2                         @ "bindings"    @ "other"
          """)
  void aVerdictThatNamesAnotherBindingIsRefused(String query, String own, String forged)
      throws Exception {
    for (boolean proofs : new boolean[] {false, true}) {
      Verdict verdict =
          new Checker(RUN).check(Question.adHoc(query), CheckOptions.DEFAULT.withProofs(proofs));
      Verdict forgery =
          Verdict.parse(verdict.toJson().replace(own, forged).getBytes(StandardCharsets.UTF_8));
      assertThat(new Verifier(RUN).verify(verdict, proofs).level())
          .isEqualTo(Finding.Level.IN_FULL);
      assertThat(new Verifier(RUN).verify(forgery, proofs).isRefused()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "-7, -7, HELD",
    "7, 07, NEVER_HELD",
    "7, +7, NEVER_HELD",
    "0, -0, NEVER_HELD",
    "9223372036854775807, 9223372036854775807, HELD",
    "1, 18446744073709551617, NEVER_HELD"
  })
  void anIntegerIsTheSameNodeAsItsPlainDecimalText(String integer, String text, Status truth) {
    Verdict verdict = check("possibly cycle((%s, \"%s\") for p in procs)".formatted(integer, text));
    assertThat(verdict.status()).isEqualTo(truth);
    assertThat(Certification.in(verdict)).contains("confirmed in full");
  }

  @Test
  void soundQueriesEarnNone() {
    assertThat(check("possibly reaches(\"t1\", \"t2\", %s)".formatted(WAITS)).warnings()).isEmpty();
    assertThat(check("possibly not linearizable(%s, %s)".formatted(WRITES, READS)).warnings())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          write(7, 5, e) for e in events("a")   @ called at a.jsonl:1 and a.jsonl:2, both store 5 under 7
          write(7, e.v, e) for e in events("b") @ what each key starts as
          read(7, 0, e, e) for e in events("b") @ its call (b.jsonl:1) not before its answer (b.jsonl:1)
          """)
  void operationsThatBreakTheRulesAreInvalid(String generator, String message) {
    assertThat(check("possibly not linearizable(" + generator + ")").outcome())
        .isInstanceOfSatisfying(
            Outcome.Invalid.class, it -> assertThat(it.message()).contains(message));
  }

  private static Verdict check(String query) {
    return GraphFormsTest.throughJson(
        new Checker(RUN).check(Question.adHoc(query), CheckOptions.DEFAULT));
  }
}
