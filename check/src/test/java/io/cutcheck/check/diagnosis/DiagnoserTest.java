package io.cutcheck.check.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.fit.LeastSkew;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiagnoserTest {
  /** b is told to start only after a has stopped; c starts when it likes, by its clock at 7.5. */
  private static final Map<String, String> LOGS =
      Map.of(
          "a.jsonl",
          """
          {"ts":1,"set":{"on":true,"load":4}}
          {"ts":5,"set":{"on":false},"send":[{"id":"go","to":"b"}]}
          """,
          "b.jsonl",
          """
          {"ts":6,"recv":["go"],"set":{"on":true,"load":7}}
          {"ts":9,"set":{"on":false}}
          """,
          "c.jsonl",
          """
          {"ts":7.5,"set":{"on":true,"load":1}}
          {"ts":20,"set":{"on":false}}
          """);

  @Test
  void aHeldSaysWhetherItHappenedAndItsMargin() throws Exception {
    Diagnosis happened = diagnose("possibly proc(\"b\").on and proc(\"c\").on", Status.HELD);
    assertThat(happened.happened()).contains(true);
    assertThat(happened.margin()).contains(BigDecimal.ZERO);

    Diagnosis couldHave = diagnose("possibly proc(\"a\").on and proc(\"c\").on", Status.HELD);
    assertThat(couldHave.happened()).contains(false);
    assertThat(couldHave.margin()).contains(new BigDecimal("2.5"));
  }

  @Test
  void whereEqualTimestampsDecideItIsNeitherSaidToHaveHappenedNorNot() throws Exception {
    String first = "{\"ts\":5,\"set\":{\"on\":true}}\n{\"ts\":6,\"set\":{\"on\":false}}\n";
    String second = "{\"ts\":6,\"set\":{\"on\":true}}\n";
    Question question = Question.adHoc("possibly count(p.on for p in procs) == 2");
    for (Map<String, String> logs :
        List.of(
            Map.of("a.jsonl", first, "b.jsonl", second),
            Map.of("a.jsonl", second, "b.jsonl", first))) {
      Trace trace = Traces.read(RunSource.ofLogs("run", logs));
      Diagnosis diagnosis = diagnoser(trace).diagnose(question, Status.HELD, false);
      assertThat(diagnosis.happened()).isEmpty();
      assertThat(diagnosis.sentences()).singleElement().asString().contains("allow others too");
    }
  }

  @Test
  void aDiagnosisThatFailsCostsNoVerdictAndNoOtherDiagnosis() throws Exception {
    Trace trace = Traces.read(RunSource.ofLogs("run", LOGS));
    String query = ".query = 'possibly count(p.on for p in procs) == 2'\n";
    Suite suite = Suite.parse("first" + query + "second" + query);
    Checker checker = new Checker(trace);
    Report report = checker.report("run", suite, CheckOptions.DEFAULT);
    var failed = new AtomicBoolean();
    CheckOptions failingOnce =
        CheckOptions.DEFAULT.withSafePoint(
            () -> {
              if (!failed.getAndSet(true)) {
                throw new IllegalStateException("planted");
              }
            });

    List<Verdict> verdicts =
        new Diagnoser(trace, checker, failingOnce).annotate(report, suite, true).verdicts();

    assertThat(verdicts).map(Verdict::status).containsExactly(Status.HELD, Status.HELD);
    assertThat(Diagnosis.in(verdicts.getFirst()).orElseThrow().sentences())
        .singleElement()
        .asString()
        .contains("planted");
    assertThat(Diagnosis.in(verdicts.getLast()).orElseThrow().happened()).contains(true);
  }

  @Test
  void theOtherSideOfAnOrIsNotCalledTrue() throws Exception {
    assertThat(
            diagnose("possibly proc(\"a\").load > 4 or proc(\"b\").load > 9", Status.NEVER_HELD)
                .sentences())
        .containsExactly("The nearest miss found: proc(\"a\").load > 4 misses by 1.");
  }

  @Test
  void aNeverHeldSaysByHowMuchItMissed() throws Exception {
    Diagnosis sum =
        diagnose("possibly sum(p.load for p in procs if p.on) >= 20", Status.NEVER_HELD);
    assertThat(sum.sentences()).singleElement().asString().endsWith(">= 20 misses by 12.");
    assertThat(sum.nearest().orElseThrow().cut().states()).containsExactly(2, 1, 1);

    Diagnosis inner =
        diagnose("possibly any(p.on and p.load == 9 for p in procs)", Status.NEVER_HELD);
    assertThat(inner.sentences()).singleElement().asString().contains("p.load == 9 misses by 2");
    assertThat(inner.nearest().orElseThrow().facts().values())
        .allMatch(it -> it.since().process().equals("b"));
  }

  @Test
  void anAvoidableNamesThePartTheProcessAndTheStepThatSlipsPast() throws Exception {
    Diagnosis diagnosis =
        diagnose("definitely all(p.on for p in procs if name(p) != \"a\")", Status.AVOIDABLE);
    assertThat(diagnosis.sentences().getFirst()).endsWith("has one exception.");
    assertThat(diagnosis.sentences().getLast())
        .matches("It slips past when ([bc]) takes its step at \\1.jsonl:2.");
    assertThat(diagnosis.nearest().orElseThrow().facts().sentences())
        .anyMatch(it -> it.matches(".* is false for [bc]\\."));
  }

  @Test
  void theMarginAgreesWithBruteForce() {
    int compared = 0;
    for (long seed = 0; seed < 150; seed++) {
      Trace trace = RandomRuns.withHistory(seed).trace();
      Question question =
          Question.adHoc("possibly seq(proc(\"n0\")) >= 2 and seq(proc(\"n1\")) < 2");
      if (trace.timestamps().any()
          && new BruteForce(trace).status(question.query()) == Status.HELD) {
        BigDecimal margin =
            diagnoser(trace).diagnose(question, Status.HELD, true).margin().orElseThrow();
        assertThat(new BruteForce(trace, ClockSkew.of(margin)).status(question.query()))
            .as("seed %d", seed)
            .isEqualTo(Status.HELD);
        if (margin.compareTo(LeastSkew.of(trace).skew()) > 0) {
          ClockSkew less = ClockSkew.of(margin.subtract(new BigDecimal("0.01")));
          assertThat(new BruteForce(trace, less).status(question.query()))
              .as("seed %d", seed)
              .isEqualTo(Status.NEVER_HELD);
          compared++;
        }
      }
    }
    assertThat(compared).isGreaterThan(5);
  }

  @Test
  void aQueryThatBeforeHelpsHasNoMargin() throws Exception {
    String both = "possibly proc(\"a\").on and proc(\"c\").on";
    String ordered = "before(proc(\"a\"), proc(\"c\"))";
    Diagnosis helped = diagnose(both + " or " + ordered, Status.HELD);
    assertThat(helped.margin()).isEmpty();
    assertThat(helped.sentences().getLast()).startsWith("It has no margin");
    assertThat(diagnose(both + " and not " + ordered, Status.HELD).margin()).isPresent();
  }

  /** It is true in one of the two orders of the tie, whichever is tried. */
  @ParameterizedTest
  @CsvSource({"a, b", "b, a"})
  void whatATighterBoundHidesThroughBeforeMayHaveHappened(String first, String second)
      throws Exception {
    String onAndOff =
        """
        {"ts":1,"label":"w"}
        {"ts":5,"set":{"on":true}}
        {"ts":6,"set":{"on":false}}
        """;
    String lateOn = "{\"ts\":2}\n".repeat(4) + "{\"ts\":6,\"set\":{\"on\":true}}";
    var logs = Map.of(first + ".jsonl", onAndOff, second + ".jsonl", lateOn);
    Trace trace = Traces.read(RunSource.ofLogs("run", logs));
    Question question =
        Question.adHoc(
            "possibly count(p.on for p in procs) == 2 and any(label(w) == \"w\""
                + " and not before(w, proc(\"%s\")) for w in events)".formatted(second));
    assertThat(diagnoser(trace).diagnose(question, Status.HELD, false).happened()).isEmpty();
  }

  private static Diagnosis diagnose(String query, Status status) throws Exception {
    Trace trace = Traces.read(RunSource.ofLogs("run", LOGS));
    Question question = Question.adHoc(query);
    assertThat(new Checker(trace).check(question, CheckOptions.DEFAULT).status()).isEqualTo(status);
    return diagnoser(trace).diagnose(question, status, true);
  }

  private static Diagnoser diagnoser(Trace trace) {
    return new Diagnoser(trace, new Checker(trace), CheckOptions.DEFAULT);
  }
}
