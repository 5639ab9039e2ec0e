package io.cutcheck.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.trace.Problem;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportTest {
  private static final List<String> PROCESSES = List.of("n1", "n2");
  private static final Question QUESTION = Question.adHoc("possibly \"é\" == \"\\n\"");

  private static Report report() {
    List<Verdict> verdicts =
        Stream.<Outcome>of(
                new Outcome.Held("pair", Outcome.Witness.of(PROCESSES, new int[] {12, 0})),
                new Outcome.NeverHeld("sum", "by a flow"),
                new Outcome.Avoidable("interval", Optional.empty()),
                new Outcome.Incomplete("search", "a third", 5_000_000_000L),
                new Outcome.Invalid("no such thing", new Span(9, 12)),
                new Outcome.Running("queued"))
            .map(outcome -> Verdict.of(QUESTION, outcome, List.of("careful")))
            .map(verdict -> verdict.withDetail("more", new Json.Raw("{\"a\":[1,true]}")))
            .map(verdict -> verdict.withStats(Map.of("millis", 9L)))
            .toList();
    return new Report(
        "r17", "1.0", 2, 14, true, true, List.of("w"), verdicts, Map.of("millis", 3L));
  }

  @Test
  void aReportSurvivesItsJson() throws IOException {
    assertThat(Report.parse(report().toBytes())).isEqualTo(report());
  }

  @Test
  void whatVariesIsUnderStatsAlone() {
    assertThat(report().toJson())
        .contains("\"stats\":{\"millis\":9}", "\"cut\":{\"n1\":12,\"n2\":0}");
    assertThat(report().withoutStats().toJson()).doesNotContain("stats", "millis");
  }

  @Test
  void aScheduleSurvivesItsJson() throws IOException {
    Schedule turns = new Schedule.Builder().run(1, 5).run(0, 3).run(1, 1).build();
    Outcome outcome =
        new Outcome.Avoidable("m", Optional.of(new Outcome.NamedSchedule(PROCESSES, turns)));
    Verdict verdict = Verdict.of(QUESTION, outcome, List.of());
    assertThat(Verdict.parse(verdict.toBytes()).toJson())
        .isEqualTo(verdict.toJson())
        .contains("\"schedule\":[[\"n2\",5],[\"n1\",3],[\"n2\",1]]");
  }

  @Test
  void aRejectionSurvivesItsJson() throws IOException {
    List<Problem.Event> cycle = List.of(new Problem.Event("n1", 1, "n1.jsonl", 2));
    Rejection rejection =
        new Rejection(
            "r18",
            List.of(
                new Problem(Problem.Code.EMPTY_RUN, "no logs", null, 0),
                new Problem(Problem.Code.CAUSAL_CYCLE, "a cycle", "n1.jsonl", 2, cycle)));
    assertThat(rejection.toJson()).contains("{\"code\":\"empty_run\",\"message\":\"no logs\"}");
    assertThat(RunResult.parse(rejection.toBytes())).isEqualTo(rejection);
  }

  @Test
  void noTruncatedReportIsRead() {
    byte[] whole = report().toBytes();
    for (int length = 0; length < whole.length; length++) {
      byte[] part = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> Report.parse(part)).isInstanceOf(IOException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[]",
        "{'query':'q'}",
        "{'query':'q','status':'fine'}",
        "{'query':'q','status':'held'}",
        "{'query':'q','status':'held','witness':{'cut':{'a':1,'a':2}}}",
        "{'query':'q','status':'held','witness':{'cut':{'a':4294967296}}}",
        "{'query':'q','status':'avoidable','schedule':[['a',1,2]]}",
        "{'query':'q','status':'running'} {}"
      })
  void otherShapesAreRefused(String json) {
    assertThatThrownBy(() -> Verdict.parse(json.replace('\'', '"').getBytes(UTF_8)))
        .isInstanceOf(IOException.class);
  }
}
