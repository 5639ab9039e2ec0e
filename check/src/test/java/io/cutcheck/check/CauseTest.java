package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.query.Cause;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Json;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The keys of failures: those that a question states, and the defaults. */
class CauseTest {
  private static final String LINEARIZABLE =
      """
      possibly not linearizable(
        (write("k", m.value, sender(m)) for m in sent if m.kind == "put"),
        (read("k", r.value, sender(m), receiver(r)) for m in sent if m.kind != "ok"
                                                    for r in received if r.kind == "ok" and r.op == m.op))
      """;

  private static final Trace RUN =
      run(
          Map.of(
              "n1",
              """
              {'init':{'role':'follower','txn':{'t1':'open'}}}
              {'label':'elected','set':{'role':'leader'}}
              {'label':'on get','set':{'stale':true,'term':7},'send':[{'id':'a','to':'n2','data':{'kind':'ok'}}]}
              """,
              "n2",
              """
              {'init':{'role':'follower','txn':{'t2':'done'}}}
              {'label':'tick'}
              """));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          possibly any(p.stale for p in procs)                                    | label(p)                      | on get
          possibly any(p.stale for p in procs)                                    | p.term + 1                    | 8
          possibly any(p.stale for p in procs)                                    | (p.role, p.term, p.stale)     | ("leader", 7, true)
          possibly any(p.stale for p in procs)                                    | "one bug"                     | one bug
          possibly any(p.stale for p in procs)                                    | (how(p), limit)               | ("on get", 3)
          possibly is_stale                                                       | how(q)                        | on get
          possibly any(how(sent) == "elected" for sent in procs)                  | sent.role                     | leader
          possibly any(label(p) == "" for p in procs)                             | label(p)                      | '""'
          possibly ended and any(lost(m) for m in sent)                           | (m.kind, label(sender(m)))    | ("ok", "on get")
          possibly any(p.term > 9 for p in procs) or any(p.stale for p in events) | label(p)                      | on get
          possibly any(p.txn[k] == "done" for p in procs for k in p.txn)          | (name(p), k)                  | ("n2", "t2")
          possibly count(p.stale for p in procs) > 0                              | count(true for e in events)   | 2
          definitely all(p.stale for p in procs)                                  | count(true for e in events)   | 3
          for p in procs: definitely p.stale                                      | (name(p), label(p))           | ("n2", "tick")
          possibly any(p.stale for p in procs)                                    | "skew" if timed else "none"   | none
          """)
  void itsValueAtTheWitnessIsTheWholeKey(String query, String cause, String key) throws SuiteError {
    Suite suite = suite(query, cause);
    Verdict verdict = check(RUN, suite.questions().getFirst());
    assertThat(verdict.text(Cause.DETAIL)).contains(key);
    assertThat(Reason.in(verdict).map(Reason::key).orElse(key)).isEqualTo(key);
    assertThat(check(RUN, Suite.parse(suite.toToml()).questions().getFirst()).text(Cause.DETAIL))
        .contains(key);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          possibly any(p.stale for p in procs)                     | label(q)         | "q" is not bound
          possibly count(p.stale for p in procs) > 0               | label(p)         | "p" is not bound
          possibly any(any(p == q for q in procs) for p in procs)  | label(q)         | "q" is not bound
          definitely any(p.stale for p in procs)                   | label(p)         | "p" is not bound
          possibly any(p.stale for p in procs)                     | p.term, p.role   | a tuple needs parentheses
          possibly any(p.stale for p in procs)                     | (1, (2, 3))      | flat
          highest sum(p.term for p in procs)                       | 1                | a peak never fails
          """)
  void oneThatCanNeverBeEvaluatedRefusesTheSuite(String query, String cause, String message) {
    assertThatThrownBy(() -> suite(query, cause)).hasMessageContaining(message);
  }

  @Test
  void oneThatDoesNotFitHidesNoFailureAndFailsNoPass() throws SuiteError {
    Verdict failed = check(RUN, first("possibly any(p.stale for p in procs)", "p.rolle"));
    assertThat(failed.status()).isEqualTo(Status.HELD);
    assertThat(failed.warnings()).singleElement().asString().contains("cause", "rolle");
    assertThat(keyOf(failed)).isEqualTo("\"on get\" changing stale on leader");

    Verdict passed =
        check(
            RUN,
            first("possibly any(p.stale and ended for p in procs(\"n1\")) and false", "p.rolle"));
    assertThat(passed.status()).isEqualTo(Status.NEVER_HELD);
    assertThat(passed.warnings()).isEmpty();
  }

  @Test
  void noValueIsTakenForABatchsOverflow() throws SuiteError {
    String plain = keyOf(check(RUN, first("possibly ended", Json.quote(Cause.OTHER_REASONS))));
    String quoted = keyOf(check(RUN, first("possibly ended", Json.quote(plain))));
    assertThat(plain).contains(Cause.OTHER_REASONS).isNotIn(Cause.OTHER_REASONS, quoted);
  }

  @Test
  void longValuesThatBeginAlikeStayApart() throws SuiteError {
    String start = "x".repeat(300);
    String one = keyOf(check(RUN, first("possibly ended", '"' + start + "a\"")));
    String other = keyOf(check(RUN, first("possibly ended", '"' + start + "b\"")));
    assertThat(one).isNotEqualTo(other).hasSizeLessThan(200);
  }

  @Test
  void theDefaultNamesTheRoleAtTheEvent() {
    Question question =
        Question.adHoc("possibly any(p.role == \"leader\" and p.stale for p in procs)");
    assertThat(keyOf(check(RUN, question))).endsWith(" on leader");
  }

  @Test
  void theDefaultTellsAStaleReadFromALostWrite() {
    Question question = Question.adHoc(LINEARIZABLE);
    String stale = keyOf(check(register("commit", "local read"), question));
    String lost = keyOf(check(register("early ack", "read index"), question));
    assertThat(stale).contains("local read").doesNotContain("early ack");
    assertThat(lost).contains("early ack").doesNotContain("local read");
  }

  @Test
  void clientsThatNothingOrdersEarnAWarning() {
    Trace clients =
        run(
            Map.of(
                "a", "{'label':'call','ts':1}\n{'label':'put','set':{'v':1},'ts':2}\n",
                "b", "{'label':'call','ts':8}\n{'label':'get','set':{'v':0},'ts':9}\n"));
    Question question =
        Question.adHoc(
            """
            definitely not linearizable(
              (write("k", e.v, prev(e)) for e in events if label(e) == "put"),
              (read("k", e.v, prev(e), e) for e in events if label(e) != "call"))
            """);
    assertThat(check(clients, question).warnings())
        .singleElement()
        .asString()
        .contains("no other process has an event between the call at a.jsonl:1");
    Verdict timed = check(clients, question.withSkew(ClockSkew.parse("0")));
    assertThat(timed.status()).isEqualTo(Status.HELD);
    assertThat(timed.warnings()).isEmpty();
    assertThat(check(clients, question.withSkew(ClockSkew.parse("100"))).warnings()).isEmpty();
  }

  /** A client puts 1 and 2, and then gets 1. */
  private static Trace register(String secondPut, String get) {
    String send = "'send':[{'id':'%s','to':'%s','data':{'kind':'%s','op':%d,'value':%d}}]";
    String event = "{'label':'%s','recv':[%s],%s}\n";
    return run(
        Map.of(
            "c",
            event.formatted("call", "", send.formatted("a", "s", "put", 1, 1))
                + event.formatted("call", "'A'", send.formatted("b", "s", "put", 2, 2))
                + event.formatted("call", "'B'", send.formatted("g", "s", "get", 3, 0))
                + "{'recv':['G']}\n",
            "s",
            event.formatted("commit", "'a'", send.formatted("A", "c", "ok", 1, 1))
                + event.formatted(secondPut, "'b'", send.formatted("B", "c", "ok", 2, 2))
                + event.formatted(get, "'g'", send.formatted("G", "c", "ok", 3, 1))));
  }

  /** The state that "renew" makes bad lasts through "tick", which is no cause. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          possibly any(p.stale for p in procs)                           | label(p)                    | renew;restart;steal
          possibly is_stale                                              | how(q)                      | renew;restart;steal
          possibly any(p.stale for p in procs)                           | p.term                      | 1;2;3
          possibly any(p.stale for p in procs)                           | (name(p), p.term > 1)       | ("a", false);("a", true);("b", true)
          possibly any(p.stale for p in procs)                           | "one bug"                   | one bug
          possibly proc("a").stale                                       | label(proc("a"))            | renew;restart
          possibly any(p.stale and q.stale for p, q in pairs(procs))     | p.term + q.term             | 4;5
          possibly any(e.stale and not prev(e).stale for e in events)    | label(e)                    | renew;restart;steal
          possibly any(p.term > 2 for p in procs) or proc("a").term == 9 | label(p)                    | steal
          """)
  void aFailureHasEachCauseWithWhichItBegins(String query, String cause, String keys)
      throws Exception {
    Trace trace =
        run(
            Map.of(
                "a",
                """
                {'init':{'stale':false,'term':1}}
                {'label':'renew','set':{'stale':true}}
                {'label':'tick'}
                {'label':'mend','set':{'stale':false}}
                {'label':'restart','set':{'stale':true,'term':2}}
                """,
                "b",
                """
                {'init':{'stale':false,'term':1}}
                {'label':'steal','set':{'stale':true,'term':3}}
                {'label':'wait'}
                """));
    Verdict verdict = check(trace, first(query, cause));

    assertThat(Lists.concat(List.of(keyOf(verdict)), verdict.texts(Cause.FURTHER)))
        .containsExactlyInAnyOrder(keys.split(";"));
  }

  private static Suite suite(String query, String cause) throws SuiteError {
    return Suite.parse(
        """
        params.limit = 3
        define."how(s)" = 'label(s)'
        define.is_stale = 'any(q.stale for q in procs)'
        q.query = '%s'
        q.cause = '%s'
        """
            .formatted(query, cause));
  }

  private static Question first(String query, String cause) throws SuiteError {
    return suite(query, cause).questions().getFirst();
  }

  private static Verdict check(Trace trace, Question question) {
    return new Checker(trace).check(question, CheckOptions.DEFAULT);
  }

  private static String keyOf(Verdict verdict) {
    return Reason.in(verdict).orElseThrow().key();
  }

  private static Trace run(Map<String, String> logs) {
    var files = new HashMap<String, String>();
    logs.forEach((name, log) -> files.put(name + ".jsonl", log.replace('\'', '"')));
    return new RandomRun("run", files).trace();
  }
}
