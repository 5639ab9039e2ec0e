package io.cutcheck.view.diagram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.check.Reason;
import io.cutcheck.check.diagnosis.Diagnoser;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.Variable;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The views that show only some events: the causes, one transaction, a past and a future. */
class CausalViewsTest {
  private static final String NOISE = "{\"label\":\"tick\"}\n".repeat(300);
  private static final String CANDIDATE =
      """
      {"label":"timeout","send":[{"id":"ask%1$d","to":"voter","data":{"kind":"ask","ballot":%1$d}}]}
      %2$s{"label":"elected","recv":["vote%1$d"],"set":{"leads":true}}
      """;
  private static final String VOTE =
      """
      {"label":"grant","recv":["ask%1$d"],"set":{"voted":%1$d,"ballot":{"%1$d":true}},\
      "send":[{"id":"vote%1$d","to":"c%1$d","data":{"kind":"vote","ballot":%1$d}}]}
      """;
  private static final String UNRELATED_VARIABLES =
      IntStream.range(0, 30)
          .mapToObj("\"a%d\":0"::formatted)
          .collect(Collectors.joining(",", "{\"init\":{", "}}\n"));
  private static final RunSource ELECTION =
      RunSource.ofLogs(
          "election",
          Map.of(
              "c1.jsonl", NOISE + CANDIDATE.formatted(1, NOISE),
              "c2.jsonl", NOISE + CANDIDATE.formatted(2, NOISE),
              "idle.jsonl", NOISE,
              "voter.jsonl",
                  UNRELATED_VARIABLES
                      + VOTE.formatted(1)
                      + NOISE
                      + "{\"label\":\"crash\"}\n"
                      + NOISE
                      + VOTE.formatted(2)));

  @Test
  void theOpeningWindowHasTheVoterBothVotesAndTheCrashAndNothingElse() throws Exception {
    DiagramWindow window = election(DiagramRequest.OPENING);
    assertThat(window.lanes())
        .extracting(DiagramWindow.Lane::process)
        .containsExactly("c1", "c2", "voter");
    assertThat(labels(window, 0)).containsExactly("timeout", "elected");
    assertThat(labels(window, 2)).containsExactly("grant", "crash", "grant");
    assertThat(window.lanes().get(2).bands().getFirst().segments())
        .extracting(DiagramWindow.Segment::value)
        .containsExactly("0", "1", "2");
    assertThat(window.messages()).hasSize(4);
  }

  @Test
  void aProcessThatIsBoundOnlyThroughItsKeysHasALane() throws Exception {
    String owner = "{\"set\":{\"owns\":{\"k\":1}}}\n";
    DiagramWindow window =
        opening(
            Map.of("a.jsonl", owner, "b.jsonl", owner),
            "possibly any(k in q.owns for p, q in pairs(procs) for k in p.owns)");
    assertThat(window.lanes())
        .hasSize(2)
        .allMatch(lane -> lane.deciding() && lane.events().size() == 1 && lane.bands().size() == 1);
  }

  @Test
  void theRestartThatErasedAnEntryIsDrawn() throws Exception {
    String log =
        """
        {"label":"append","set":{"log":{"7":1}}}
        %s{"label":"restart","set":{"log":null}}
        %1$s{"label":"append","set":{"log":{"7":2}}}
        """
            .formatted("{\"label\":\"restart\"}\n".repeat(30));
    DiagramWindow window =
        opening(Map.of("a.jsonl", log), "possibly any(p.log[7] == 2 for p in procs)");
    assertThat(window.lanes().getFirst().events())
        .extracting(DiagramWindow.Event::number)
        .containsExactly(1, 32, 63);
    assertThat(window.marks())
        .filteredOn(DiagramWindow.Mark::culprit)
        .extracting(DiagramWindow.Mark::event)
        .containsExactly(63);
  }

  @Test
  void aRequestIsFollowedToWhereItIsDropped() throws Exception {
    DiagramWindow window =
        opening(
            Map.of(
                "client.jsonl",
                    "{\"send\":[{\"id\":\"1\",\"to\":\"proxy\",\"data\":{\"kind\":\"pay\"}}]}\n",
                "proxy.jsonl",
                    "{\"recv\":[\"1\"],\"send\":[{\"id\":\"2\",\"to\":\"shard\",\"data\":{\"kind\":\"forward\"}}]}\n",
                "shard.jsonl", NOISE + "{\"label\":\"drop\",\"recv\":[\"2\"]}\n" + NOISE),
            "possibly ended and any(not any(dst(r) == src(m) for r in received) for m in sent if"
                + " m.kind == \"pay\")");
    assertThat(labels(window, 2)).containsExactly("drop");
  }

  @Test
  void anotherShardThatUsesTheSameIndexIsNotDrawn() throws Exception {
    String replica =
        """
        {"init":{"shard":%d}}
        {"set":{"log":{"7":%d}},"send":[{"id":"%2$d","to":"c","data":{"index":7}}]}
        """;
    DiagramWindow window =
        opening(
            Map.of(
                "a.jsonl",
                replica.formatted(1, 1),
                "b.jsonl",
                replica.formatted(1, 2),
                "c.jsonl",
                replica.formatted(2, 3)),
            "possibly any(p.shard == q.shard and i in q.log and p.log[i] != q.log[i] for p, q in"
                + " pairs(procs) for i in p.log)");
    assertThat(window.lanes())
        .extracting(DiagramWindow.Lane::process)
        .containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void aDuplicateDeliveryHasAnArrowOfItsOwn() throws Exception {
    DiagramWindow window =
        opening(
            Map.of(
                "a.jsonl",
                "{\"send\":[{\"id\":\"m\",\"to\":\"b\"}]}\n",
                "b.jsonl",
                "{\"recv\":[\"m\"],\"set\":{\"n\":1}}\n"
                    + "{\"recv_again\":[\"m\"],\"set\":{\"n\":2}}\n"),
            "possibly proc(\"b\").n > 1");
    assertThat(window.messages())
        .extracting(DiagramWindow.Arrow::deciding)
        .containsExactly("duplicate delivery", null);
  }

  @Test
  void aNearMissHasTheProcessThatSlipsPast() throws Exception {
    String blink = "{\"set\":{\"on\":true}}\n{\"set\":{\"on\":false}}\n";
    RunSource run = RunSource.ofLogs("run", Map.of("a.jsonl", blink, "b.jsonl", blink));
    Trace trace = Traces.read(run);
    Question question = Question.adHoc("definitely all(p.on for p in procs)");
    var diagnoser = new Diagnoser(trace, new Checker(trace), CheckOptions.DEFAULT);
    var miss = diagnoser.diagnose(question, Status.AVOIDABLE, false).nearest().orElseThrow();

    DiagramWindow window =
        SpaceTimeDiagram.ofNearMiss(trace, question.query(), miss)
            .window(DiagramRequest.OPENING, run, Limits.DEFAULT);

    assertThat(window.lanes()).hasSize(2);
    assertThat(window.marks())
        .filteredOn(DiagramWindow.Mark::culprit)
        .extracting(DiagramWindow.Mark::event)
        .containsExactly(2);
  }

  private static DiagramWindow opening(Map<String, String> logs, String query) throws Exception {
    RunSource run = RunSource.ofLogs("run", logs);
    return diagram(Traces.read(run), query).window(DiagramRequest.OPENING, run, Limits.DEFAULT);
  }

  @Test
  void aTransactionShowsItsOwnEventsMessagesAndKey() throws Exception {
    DiagramWindow window = election(request("ballot = 2", "", List.of(), ""));
    assertThat(window.lanes())
        .extracting(DiagramWindow.Lane::process)
        .containsExactly("c2", "voter");
    assertThat(labels(window, 1)).containsExactly("grant");
    assertThat(window.lanes().get(1).bands())
        .extracting(DiagramWindow.Band::variable)
        .containsExactly("ballot[2]");
    assertThat(window.messages()).hasSize(2).allMatch(it -> it.fields().contains("ballot = 2"));
  }

  @Test
  void messagesAreFilteredAndWhatTheRunLacksIsRefused() throws Exception {
    assertThat(election(request("", "vote", List.of("len(ballot)"), "")).messages())
        .hasSize(2)
        .allMatch(message -> message.from().equals("voter"));
    for (DiagramRequest bad :
        List.of(
            request("ballot = 3", "", List.of(), ""),
            request("", "ballot = x", List.of(), ""),
            request("", "nonsense", List.of(), ""),
            request("", "", List.of("ballot[9]"), ""),
            request("", "", List.of(), "voter:0"))) {
      assertThatIllegalArgumentException().as("%s", bad).isThrownBy(() -> election(bad));
    }
  }

  @Test
  void hiddenEventsNeverMakeABandWrongAtTheCutOrAtAnEvent() throws Exception {
    int checked = 0;
    for (int seed = 0; seed < 200; seed++) {
      RandomRun run = RandomRuns.small(seed);
      Trace trace = run.trace();
      DiagramWindow window =
          diagram(trace, new RandomQueries(seed).next())
              .window(DiagramRequest.OPENING, run.source(), Limits.DEFAULT);
      for (DiagramWindow.Lane lane :
          window.scope().equals("causes") ? window.lanes() : List.<DiagramWindow.Lane>of()) {
        int process = trace.processNamed(lane.process());
        for (DiagramWindow.Band band : lane.bands()) {
          Variable variable = trace.variables().get(band.variable());
          assertThat(valueAt(band, -0.5))
              .as("%s", run)
              .isEqualTo(spell(trace, variable, process, lane.state()));
          for (DiagramWindow.Event event : lane.events()) {
            assertThat(valueAt(band, event.column()))
                .as("%s", run)
                .isEqualTo(spell(trace, variable, process, event.number()));
          }
          checked++;
        }
      }
    }
    assertThat(checked).isGreaterThan(20);
  }

  @Test
  void theConeIsWhatMessagesAndProcessOrderReach() throws Exception {
    for (int seed = 0; seed < 100; seed++) {
      Trace trace = RandomRuns.small(seed).trace();
      var events = trace.events();
      for (int one = 0; one < events.count(); one++) {
        String process = trace.processNames().get(events.processOf(one));
        var cone = new CausalCone(trace, process + ":" + events.numberOf(one));
        for (int other = 0; other < events.count(); other++) {
          DiagramWindow.ConeBounds bounds = cone.on(events.processOf(other));
          assertThat(events.numberOf(other) <= bounds.past())
              .isEqualTo(reaches(trace, other, one, new boolean[events.count()]));
          assertThat(events.numberOf(other) >= bounds.future())
              .isEqualTo(reaches(trace, one, other, new boolean[events.count()]));
        }
      }
    }
  }

  private static boolean reaches(Trace trace, int from, int to, boolean[] seen) {
    if (from == to || seen[from]) {
      return from == to;
    }
    seen[from] = true;
    Messages messages = trace.messages();
    boolean isLast = from + 1 == trace.events().first(trace.events().processOf(from) + 1);
    return !isLast && reaches(trace, from + 1, to, seen)
        || IntStream.range(messages.firstSent(from), messages.firstSent(from + 1))
            .map(messages::receiveEvent)
            .anyMatch(receive -> receive != Messages.LOST && reaches(trace, receive, to, seen));
  }

  private static String spell(Trace trace, Variable variable, int process, int state) {
    return Reason.spell(trace, variable.valueAt(process, state), variable.type());
  }

  private static String valueAt(DiagramWindow.Band band, double column) {
    return band.segments().stream().filter(it -> it.column() <= column).toList().getLast().value();
  }

  private static List<String> labels(DiagramWindow window, int lane) {
    return window.lanes().get(lane).events().stream().map(DiagramWindow.Event::label).toList();
  }

  private static DiagramRequest request(
      String follow, String messages, List<String> variables, String event) {
    return new DiagramRequest(List.of(), null, 120, false, follow, messages, variables, event);
  }

  private static DiagramWindow election(DiagramRequest request) throws Exception {
    return diagram(Traces.read(ELECTION), "possibly count(p.leads for p in procs) >= 2")
        .window(request, ELECTION, Limits.DEFAULT);
  }

  private static SpaceTimeDiagram diagram(Trace trace, String query) {
    Question question = Question.adHoc(query);
    return SpaceTimeDiagram.of(
        trace, question, new Checker(trace).check(question, CheckOptions.DEFAULT));
  }
}
