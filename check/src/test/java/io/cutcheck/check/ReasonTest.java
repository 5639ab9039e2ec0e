package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.Reason.Message;
import io.cutcheck.check.Reason.Place;
import io.cutcheck.check.Reason.Value;
import io.cutcheck.query.Question;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class ReasonTest {
  private static final Trace TRACE =
      new RandomRun(
              "two leases",
              Map.of(
                  "n1.jsonl",
                  """
                  {"init":{"lease":false,"term":1}}

                  {"set":{"lease":true}}
                  {"set":{"lease":true},"send":[{"id":"a","to":"n2","data":{"credits":5}}]}
                  """,
                  "n2.jsonl",
                  """
                  {"init":{"lease":false,"term":7}}
                  {"send":[{"id":"b","to":"n3","data":{"credits":40}}]}
                  {"recv":["a"]}
                  """,
                  "n3.jsonl",
                  """
                  {"init":{"lease":true,"term":1}}
                  """))
          .trace();

  private static Reason reason(String predicate) {
    return Reason.of(TRACE, Question.adHoc("possibly " + predicate), new int[] {2, 1, 0});
  }

  private static List<String> shown(String predicate) {
    return reason(predicate).values().stream()
        .map(it -> it.since().process() + " " + it.variable())
        .toList();
  }

  @Test
  void aCountNamesItsProcessesAndTheLinesThatChangedThem() {
    Reason reason = reason("count(p.lease for p in procs) >= 2");
    assertThat(reason.key()).isEqualTo("an event changing lease");
    assertThat(reason.sentences()).contains("count(p.lease for p in procs) is 2: n1 and n3.");
    assertThat(reason.sentences().getLast())
        .startsWith("The messages allow these states of n1 and n3 to be current at once");
    assertThat(reason.values())
        .containsExactly(
            new Value(new Place("n1", 1, "n1.jsonl", 3), "lease", "true", OptionalInt.empty()),
            new Value(new Place("n3", 0, "n3.jsonl", 0), "lease", "true", OptionalInt.empty()));
  }

  @Test
  void aSumGivesItsLargestTermsAndWhatIsLost() {
    Reason reason = reason("sum(m.credits for m in inflight) > 44");
    assertThat(reason.sentences())
        .containsExactly(
            "It becomes true at n1.jsonl:4, where an event on n1 sends a message from n1 to n2.",
            "That takes the comparison from 40 against 44 to 45 against 44, a difference of 1.",
            "sum(m.credits for m in inflight) is 45, over 2 messages in flight; its largest terms"
                + " are 40 and 5; lost messages make up 40 of it.");
    assertThat(reason.messages())
        .containsExactly(
            new Message(
                new Place("n2", 1, "n2.jsonl", 2), "n3", true, "credits = 40", Optional.empty()),
            new Message(
                new Place("n1", 2, "n1.jsonl", 4), "n2", false, "credits = 5", Optional.empty()));
  }

  @Test
  void onlyWhatDecidesIsShown() {
    assertThat(shown("proc(\"n2\").lease or proc(\"n3\").term == 1")).containsExactly("n3 term");
    assertThat(shown("not all(p.lease for p in procs)")).containsExactly("n2 lease");
    assertThat(shown("max(p.term for p in procs) > 5")).containsExactly("n2 term");
    assertThat(
            reason("any(p.lease and q.term > p.term for p, q in pairs(procs))").sentences().get(1))
        .endsWith("is true for (n1, n2).");
  }

  @Test
  void aReasonStaysSmallWhenManyProcessesDecide() {
    Trace wide = RandomRuns.of(1, 300, 3_000).trace();
    String predicate = "possibly all(p.up >= 0 and p.x < 1000000 for p in procs)";
    Reason reason = Reason.of(wide, Question.adHoc(predicate), wide.events().fullCut());
    assertThat(reason.toBytes()).hasSizeLessThan(2_000);
  }

  /** A coordinator commits a transaction, and then tells one of its two shards to abort. */
  private static Trace splitDecision(String coordinator, int txn) {
    String log =
        """
        {"init":{"role":"coordinator"}}
        {"label":"decide","set":{"decision":{"TXN":"commit"}},"send":[{"id":"a","to":"s1","data":{"kind":"commit","txn":TXN}}]}
        {"label":"timeout 3","set":{"decision":{"TXN":"abort"}},"send":[{"id":"b","to":"s2","data":{"kind":"abort","txn":TXN}}]}
        """;
    String shard =
        """
        {"init":{"role":"shard"}}
        {"label":"apply","recv":["%s"],"set":{"txn":{"%d":"%s"}}}
        """;
    return new RandomRun(
            "a split decision",
            Map.of(
                coordinator + ".jsonl",
                log.replace("TXN", Integer.toString(txn)),
                "s1.jsonl",
                shard.formatted("a", txn, "committed"),
                "s2.jsonl",
                shard.formatted("b", txn, "aborted")))
        .trace();
  }

  private static Reason atEnd(Trace trace, String predicate) {
    return Reason.of(trace, Question.adHoc("possibly " + predicate), trace.events().fullCut());
  }

  @Test
  void aJoinNamesItsKeyAndIsGroupedByItsCause() throws IOException {
    String atomicity =
        "any(p.txn[k] == \"committed\" and q.txn[k] == \"aborted\" for p, q in pairs(procs) for k"
            + " in p.txn)";
    Reason reason = atEnd(splitDecision("c1", 17), atomicity);
    assertThat(reason.sentences().get(1)).endsWith("is true for (p = s1, q = s2, k = 17).");
    assertThat(reason.bindings()).contains(new Reason.Binding("k", "key", "17", Optional.empty()));
    assertThat(reason.values())
        .contains(
            new Value(
                new Place("s2", 1, "s2.jsonl", 2), "txn[17]", "\"aborted\"", OptionalInt.empty()));
    assertThat(reason.leadUp().getLast().place()).isEqualTo(new Place("c1", 2, "c1.jsonl", 3));
    assertThat(reason.key())
        .isEqualTo("\"apply\" changing txn on shard")
        .isEqualTo(atEnd(splitDecision("c9", 4012), atomicity).key());
    assertThat(Reason.parse(reason.toBytes())).isEqualTo(reason);
  }

  @Test
  void earlierStatesAndReceivedMessagesHaveTheirLines() throws IOException {
    Trace trace = splitDecision("c1", 17);
    Reason reason =
        atEnd(
            trace,
            "any(s.decision[m.txn] == \"commit\" for m in received if m.kind == \"abort\""
                + " for s in history(sender(m)))");
    Place decided = new Place("c1", 1, "c1.jsonl", 2);
    assertThat(reason.bindings())
        .contains(new Reason.Binding("s", "state", "c1 #1", Optional.of(decided)));
    assertThat(reason.values())
        .containsExactly(new Value(decided, "decision[17]", "\"commit\"", OptionalInt.of(1)));
    assertThat(reason.messages().getFirst().received()).contains(new Place("s2", 1, "s2.jsonl", 2));
    assertThat(Reason.parse(reason.toBytes())).isEqualTo(reason);
  }
}
