package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.Reason.Message;
import io.cutcheck.check.Reason.Place;
import io.cutcheck.check.Reason.Value;
import io.cutcheck.query.Queries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import java.util.Map;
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
    return Reason.of(TRACE, Queries.parse("possibly " + predicate), new int[] {2, 1, 0});
  }

  @Test
  void aCountNamesItsProcessesAndTheLinesThatChangedThem() {
    Reason reason = reason("count(p.lease for p in procs) >= 2");
    assertThat(reason.key()).isEqualTo("lease on n1, n3");
    assertThat(reason.sentences().getFirst())
        .isEqualTo("count(p.lease for p in procs) is 2: n1 and n3.");
    assertThat(reason.sentences().getLast())
        .startsWith("No message orders these states of n1 and n3");
    assertThat(reason.values())
        .containsExactly(
            new Value(new Place("n1", 1, "n1.jsonl", 3), "lease", "true"),
            new Value(new Place("n3", 0, "n3.jsonl", 0), "lease", "true"));
  }

  @Test
  void aSumGivesItsLargestTermsAndWhatIsLost() {
    Reason reason = reason("sum(m.credits for m in inflight) > 44");
    assertThat(reason.sentences())
        .containsExactly(
            "sum(m.credits for m in inflight) is 45, over 2 messages in flight; its largest terms"
                + " are 40 and 5; lost messages make up 40 of it.");
    assertThat(reason.messages())
        .containsExactly(
            new Message(new Place("n2", 1, "n2.jsonl", 2), "n3", true, "credits = 40"),
            new Message(new Place("n1", 2, "n1.jsonl", 4), "n2", false, "credits = 5"));
  }

  @Test
  void onlyWhatDecidesIsShown() {
    assertThat(reason("proc(\"n2\").lease or proc(\"n3\").term == 1").key())
        .isEqualTo("term on n3");
    assertThat(reason("not all(p.lease for p in procs)").key()).isEqualTo("lease on n2");
    assertThat(reason("max(p.term for p in procs) > 5").key()).isEqualTo("term on n2");
    assertThat(
            reason("any(p.lease and q.term > p.term for p, q in pairs(procs))")
                .sentences()
                .getFirst())
        .endsWith("is true for (n1, n2).");
  }

  @Test
  void aReasonStaysSmallWhenManyProcessesDecide() {
    Trace wide = RandomRuns.of(1, 300, 3_000).trace();
    String predicate = "possibly all(p.up >= 0 and p.x < 1000000 for p in procs)";
    Reason reason = Reason.of(wide, Queries.parse(predicate), wide.events().fullCut());
    assertThat(reason.key()).isEqualTo("up, x on many processes");
    assertThat(reason.toBytes()).hasSizeLessThan(2_000);
  }
}
