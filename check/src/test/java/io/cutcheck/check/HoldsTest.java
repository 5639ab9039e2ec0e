package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.diagnosis.Diagnoser;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The delays that bring a witness about, and the words for a missed deadline. */
class HoldsTest {
  private static final CheckOptions PROOFS = CheckOptions.DEFAULT.withProofs(true);
  private static final RandomRun LEASES =
      new RandomRun(
          "a lease that is revoked in time",
          Map.of(
              "a.jsonl",
                  "{'init':{'lease':true}}\n{'ts':12,'recv':['revoke'],'set':{'lease':false}}\n"
                      .replace('\'', '"'),
              "b.jsonl", "{'ts':51,'recv':['grant'],'set':{'lease':true}}\n".replace('\'', '"'),
              "idle.jsonl", "{'ts':3,'label':'tick'}\n{'ts':90}\n".replace('\'', '"'),
              "server.jsonl",
                  "{'ts':10,'send':[{'id':'revoke','to':'a','data':{'kind':'revoke'}}]}\n{'ts':50,'send':[{'id':'grant','to':'b','data':{'kind':'grant'}}]}\n"
                      .replace('\'', '"')));

  @Test
  void onlyTheMessageThatMattersIsDecisive() throws IOException {
    Trace trace = LEASES.trace();
    Question question = Question.adHoc("possibly count(p.lease for p in procs) > 1");
    var checker = new Checker(trace, MessageIds.in(LEASES.source(), Limits.DEFAULT));
    Verdict verdict = checker.check(question, PROOFS);
    assertThat(verdict.toJson())
        .contains(
            """
            "holds":[{"process":"a","event":1,"file":"a.jsonl","line":2,"by":40,"decisive":true,"description":"the revoke from server to a",\
            "message":{"process":"server","event":1,"file":"server.jsonl","line":1},"id":"revoke"},{"process":"idle","event":1,"file":"idle.jsonl","line":1,"by":49,"decisive":false,\
            """);
    assertThat(
            Verdict.parse(verdict.toBytes())
                .outcome()
                .anyWitness()
                .orElseThrow()
                .schedule()
                .orElseThrow()
                .holds())
        .isPresent();
    assertThat(
            new Diagnoser(trace, checker, CheckOptions.DEFAULT)
                .diagnose(question, verdict, false)
                .sentences())
        .contains(
            "To make it happen, hold \"revoke\", the revoke from server to a (a.jsonl:2), for 40,"
                + " in the unit of ts.");
  }

  @Test
  void theIdIsThatOfTheMessageWhichIsDescribed() {
    var run =
        new RandomRun(
            "two messages in one event",
            Map.of(
                "a.jsonl",
                "{'ts':2,'set':{'recv':1},'recv':['late','early']}\n".replace('\'', '"'),
                "b.jsonl",
                "{'ts':1,'send':[{'id':'early','to':'a','data':{'kind':'early'}},{'id':'late','to':'a','data':{'kind':'late'}}]}\n{'ts':9}\n"
                    .replace('\'', '"')));
    Trace trace = run.trace();

    Holds holds =
        Holds.of(trace, new int[] {0, 2}, _ -> false)
            .withIds(trace, MessageIds.in(run.source(), Limits.DEFAULT));

    Holds.Hold hold = holds.holds().getFirst();
    assertThat(hold.description()).isEqualTo("the " + hold.id().orElseThrow() + " from b to a");
  }

  @Test
  void withTheHoldsNoEventOutsideACutNeedComeBeforeOneInside() {
    Seeds.fresh(
        200,
        seed -> {
          Trace trace = RandomRuns.withHistory(seed).trace();
          for (int[] cut : Holds.suit(trace) ? new BruteForce(trace).cuts() : List.<int[]>of()) {
            Map<Boolean, List<Double>> byIsInside =
                IntStream.range(0, trace.events().count())
                    .boxed()
                    .collect(
                        Collectors.partitioningBy(
                            it -> trace.events().isIn(it, cut),
                            Collectors.mapping(
                                timesWith(Holds.of(trace, cut, _ -> false), trace)::get,
                                Collectors.toList())));
            double latest =
                byIsInside.get(true).stream().max(Double::compare).orElse(Double.NEGATIVE_INFINITY);
            assertThat(byIsInside.get(false)).allMatch(time -> time >= latest);
          }
        });
  }

  /** By event. One without a ts of its own comes as soon as it can. */
  private static Map<Integer, Double> timesWith(Holds holds, Trace trace) {
    Events events = trace.events();
    double start =
        IntStream.range(0, events.count())
            .filter(trace.timestamps()::has)
            .mapToDouble(it -> trace.timestamps().exact(it).doubleValue())
            .min()
            .orElseThrow();
    Map<Integer, Double> times = new HashMap<>();
    for (int event : trace.order()) {
      double ready =
          IntStream.concat(
                  trace.messages().receivedBy(event).map(trace.messages()::sendEvent),
                  events.numberOf(event) > 1 ? IntStream.of(event - 1) : IntStream.empty())
              .mapToDouble(times::get)
              .max()
              .orElse(Double.NEGATIVE_INFINITY);
      double own =
          trace.timestamps().has(event) ? trace.timestamps().exact(event).doubleValue() : ready;
      double held =
          holds.holds().stream()
              .filter(it -> it.place().equals(Reason.Place.of(trace, event)))
              .mapToDouble(it -> Math.max(own, start) + it.by().doubleValue())
              .max()
              .orElse(own);
      times.put(event, Math.max(ready, held));
    }
    return times;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          not e.lease | For the revoke from server to a (server.jsonl:1), it comes only at other times, as with a #1 (a.jsonl:2), where ts(e) - ts(sender(m)) <= 1 is 2 against 1.
          e.lease     | For the revoke from server to a (server.jsonl:1), it never comes, even without the limit on time.
          """)
  void aMissedDeadlineNamesItsRequest(String answer, String sentence) {
    String query =
        "possibly ended and any(not any(%s and name(e) == dst(m) and ts(e) - ts(sender(m)) <= 1 for"
            + " e in events) for m in sent if m.kind == \"revoke\")";
    Verdict verdict =
        new Checker(LEASES.trace()).check(Question.adHoc(query.formatted(answer)), PROOFS);
    assertThat(Reason.in(verdict).orElseThrow().sentences()).contains(sentence);
  }
}
