package io.cutcheck.view.diagram;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.check.Reason;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A picture must not say what the run does not. */
class SpaceTimeDiagramTest {
  @Test
  void everyVerticalLineIsAConsistentCutAndTheMarkedOneIsTheWitness() throws Exception {
    Set<String> kinds = new HashSet<>();
    for (int seed = 0; seed < 400; seed++) {
      RandomRun run = RandomRuns.small(seed);
      Trace trace = run.trace();
      Question question = Question.adHoc(new RandomQueries(seed).next());
      Verdict verdict = new Checker(trace).check(question, CheckOptions.DEFAULT.withProofs(true));
      var all = DiagramRequest.everything(trace.processNames(), 0, DiagramWindow.MOST_COLUMNS);
      DiagramWindow window =
          SpaceTimeDiagram.of(trace, question, verdict).window(all, run.source(), Limits.DEFAULT);
      String repeat = run + ", " + question.query().text();
      kinds.add(window.kind());

      BruteForce truth = new BruteForce(trace);
      for (int column = window.first(); column <= window.end(); column++) {
        int[] cut = cutBefore(column, window);
        assertThat(truth.isConsistent(cut)).as(repeat).isTrue();
        if (verdict.status() == Status.AVOIDABLE) {
          assertThat(truth.isTrue(question.query(), cut)).as(repeat).isFalse();
        }
      }
      assertThat(cutBefore(window.end(), window)).as(repeat).isEqualTo(trace.events().fullCut());
      if (verdict.outcome() instanceof Outcome.Held held) {
        assertThat(cutBefore(0, window)).as(repeat).isEqualTo(held.witness().cut());
      }
      assertThat(window.messages()).as(repeat).hasSize(trace.messages().count());
      assertMessagesGoForward(window, repeat);
    }
    assertThat(kinds).containsExactlyInAnyOrder("witness", "schedule", "run");
  }

  @Test
  void windowsOfSomeLanesFitTogetherAndHaveTheRunsValues() throws Exception {
    for (int seed = 0; seed < 10; seed++) {
      RandomRun run = RandomRuns.of(seed, 12, 600);
      Trace trace = run.trace();
      SpaceTimeDiagram diagram = diagram(trace, "possibly count(true for m in inflight) > 2");
      List<String> lanes = trace.processNames().subList(0, 3);
      DiagramWindow whole =
          diagram.window(DiagramRequest.everything(lanes, 0, 2), run.source(), Limits.DEFAULT);
      List<Integer> numbers = new ArrayList<>();
      for (int at = whole.first(); at - 5 < whole.end(); at += 10) {
        var request = DiagramRequest.everything(lanes, at, 10);
        DiagramWindow window = diagram.window(request, run.source(), Limits.DEFAULT);
        assertMessagesGoForward(window, run.toString());
        DiagramWindow.Lane lane = window.lanes().getFirst();
        Map<String, String> values = new HashMap<>(lane.values());
        for (DiagramWindow.Event event : lane.events()) {
          values.putAll(event.set());
          values.forEach(
              (name, value) -> {
                Variable variable = trace.variables().get(name);
                long stored = variable.valueAt(0, event.number());
                assertThat(value)
                    .as("%s", run)
                    .isEqualTo(Reason.spell(trace, stored, variable.type()));
              });
          if (event.column() >= at - 5) {
            numbers.add(event.number());
          }
        }
      }
      assertThat(numbers)
          .as("%s", run)
          .isEqualTo(IntStream.rangeClosed(1, trace.events().countOf(0)).boxed().toList());
    }
  }

  @Test
  void aCrowdedWindowIsNarrowedAndLongTextIsCut() throws Exception {
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < DiagramWindow.MOST_LANES; process++) {
      String prefix = "{\"id\":\"" + process + "-";
      logs.put(
          "p" + process + ".jsonl",
          IntStream.range(0, 1000)
              .mapToObj(
                  event ->
                      "{\"label\":\"%s\",\"send\":[%s%d\",\"to\":\"p0\"},%2$s%3$db\",\"to\":\"p1\"}]}\n"
                          .formatted("x".repeat(300), prefix, event))
              .collect(Collectors.joining()));
    }
    RunSource source = RunSource.ofLogs("crowd", logs);
    Trace trace = Traces.read(source);
    DiagramWindow window =
        diagram(trace, "possibly count(true for m in inflight) > 30000")
            .window(
                DiagramRequest.everything(trace.processNames(), 0, 1 << 30),
                source,
                Limits.DEFAULT);
    assertThat(window.lanes().stream().flatMap(lane -> lane.events().stream()))
        .hasSizeBetween(DiagramWindow.MOST_EVENTS / 2, DiagramWindow.MOST_EVENTS)
        .allMatch(event -> event.text().length() + event.label().length() < 330);
    assertThat(window.messages())
        .hasSizeLessThanOrEqualTo(1500)
        .anyMatch(m -> m.deciding() != null);
  }

  @Test
  void ofTwoMessagesSentTogetherOnlyTheDecidingOneIsMarked() throws Exception {
    String sends =
        """
        {"send":[{"id":"1","to":"b","data":{"n":1}},{"id":"2","to":"b","data":{"n":10}}]}
        """;
    RunSource source = RunSource.ofLogs("twins", Map.of("a.jsonl", sends, "b.jsonl", "{}\n"));
    Trace trace = Traces.read(source);
    DiagramWindow window =
        diagram(trace, "possibly any(m.n == 10 for m in inflight)")
            .window(DiagramRequest.OPENING, source, Limits.DEFAULT);
    assertThat(window.messages())
        .filteredOn(message -> message.deciding() != null)
        .extracting(DiagramWindow.Arrow::fields)
        .containsExactly("n = 10");
  }

  private static SpaceTimeDiagram diagram(Trace trace, String query) {
    Question question = Question.adHoc(query);
    return SpaceTimeDiagram.of(
        trace, question, new Checker(trace).check(question, CheckOptions.DEFAULT));
  }

  private static int[] cutBefore(int column, DiagramWindow window) {
    return window.lanes().stream()
        .mapToInt(lane -> (int) lane.events().stream().filter(e -> e.column() < column).count())
        .toArray();
  }

  /** And those in flight, and no others, cross the cut. */
  private static void assertMessagesGoForward(DiagramWindow window, String repeat) {
    for (DiagramWindow.Arrow message : window.messages()) {
      double received = message.received() == null ? Double.MAX_VALUE : message.received();
      assertThat(received).as(repeat).isGreaterThanOrEqualTo(message.sent());
      assertThat(message.inFlight()).as(repeat).isEqualTo(message.sent() < -0.5 && received > -0.5);
    }
  }
}
