package io.cutcheck.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Status;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.trace.Trace;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class BruteForceTest {
  /** n0 is busy and then pays n1, which is busy once on its own. A second payment is lost. */
  private final BruteForce payment =
      new BruteForce(
          new RandomRun(
                  "by hand",
                  Map.of(
                      "n0.jsonl",
                          """
                          {"set":{"busy":true}}
                          {"set":{"busy":false},"send":[{"id":"a","to":"n1","data":{"credits":5}}]}
                          """,
                      "n1.jsonl",
                          """
                          {"set":{"busy":true}}
                          {"recv":["a"],"set":{"busy":false},"send":[{"id":"b","to":"n0","data":{"credits":-7}}]}
                          """))
              .trace());

  @Test
  void findsEachConsistentCutOnce() {
    assertThat(payment.cuts())
        .hasSize(7)
        .contains(new int[] {2, 2})
        .doesNotContain(new int[] {1, 2});
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          possibly all(p.busy for p in procs) | HELD
          definitely all(p.busy for p in procs) | AVOIDABLE
          definitely any(m.credits == 5 and dst(m) == "n1" for m in inflight) | HELD
          possibly count(true for m in inflight) > 1 | NEVER_HELD
          possibly sum(m.credits for m in inflight if lost(m)) // 2 == -4 | HELD
          possibly any(name(p) == name(q) for p, q in pairs(procs)) | NEVER_HELD
          definitely max(m.credits for m in inflight) == 0 | HELD
          """)
  void decidesAsTheContractSays(String query, Status status) throws Exception {
    assertThat(payment.status(Queries.parse(query))).isEqualTo(status);
  }

  /** n0 holds a lease from 10 to 20, and n1 from 25 to 30. Only the clocks keep them apart. */
  private final Trace leases =
      new RandomRun(
              "by hand",
              Map.of(
                  "n0.jsonl",
                      """
                      {"ts":10,"label":"grant","set":{"lease":true,"log":{"1":7}}}
                      {"ts":20,"set":{"lease":false,"log":{"1":null,"2":8}}}
                      """,
                  "n1.jsonl",
                      """
                      {"ts":25,"set":{"lease":true},"send":[{"id":"a","to":"n1"}]}
                      {"ts":30,"set":{"lease":false},"recv":["a"]}
                      {"ts":29,"recv_again":["a"]}
                      """))
          .trace();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          5   | possibly all(p.lease for p in procs) | HELD
          4.9 | possibly all(p.lease for p in procs) | NEVER_HELD
          0.9 | possibly true | INVALID
          4   | definitely count(true for e in events) == 2 and not any(p.lease for p in procs) | HELD
          inf | definitely count(true for e in events) == 2 and not any(p.lease for p in procs) | AVOIDABLE
          4   | possibly any(before(e, sender(m)) for m in sent for e in events("n0") if ts(e) == 20) | HELD
          5   | possibly any(before(e, sender(m)) for m in sent for e in events("n0") if ts(e) == 20) | NEVER_HELD
          inf | possibly any(k == "1" and k not in p.log for p in procs for k in prev(p).log) | HELD
          inf | possibly any(len(s.log) > 1 for p in procs for s in history(p)) | NEVER_HELD
          inf | possibly ended and sum(s.log[i] for s in events for i in keys("log")) == 15 | HELD
          inf | possibly any(deliveries(m) == 2 and seq(receiver(m)) == 2 for m in received) | HELD
          inf | possibly any(label(p) == "grant" and prev(prev(p)) == prev(p) for p in procs) | HELD
          """)
  void decidesMapsStatesAndSkewAsTheContractSays(String skew, String query, Status status) {
    assertThat(new BruteForce(leases, ClockSkew.parse(skew)).status(Queries.parse(query)))
        .isEqualTo(status);
  }

  @Test
  void randomHistoryQueriesFitTheirRunsAndGetEveryAnswer() {
    Set<Status> seen = EnumSet.noneOf(Status.class);
    for (long seed = 0; seed < 2_000; seed++) {
      Trace trace = RandomRuns.withHistory(seed).trace();
      RandomHistoryQueries queries = new RandomHistoryQueries(seed);
      Question question = Question.adHoc(queries.next()).withSkew(queries.skew());
      BruteForce truth = new BruteForce(trace, question.skew());
      assertThat(new Fitter(trace).fit(question).error().isEmpty())
          .as("seed %d: %s", seed, question.query().text())
          .isEqualTo(truth.hasSchedule());
      seen.add(truth.status(question.query()));
    }
    assertThat(seen).hasSize(4);
  }

  @Test
  void acceptsOnlyWholeConsistentAvoidingSchedules() throws Exception {
    Query both = Queries.parse("definitely all(p.busy for p in procs)");
    assertThat(payment.avoids(both, new Schedule.Builder().run(0, 2).run(1, 2).build())).isTrue();
    assertThat(payment.avoids(both, new Schedule.Builder().run(0, 2).run(1, 1).build())).isFalse();
    assertThat(payment.avoids(both, new Schedule.Builder().run(1, 2).run(0, 2).build())).isFalse();
    assertThat(payment.avoids(both, new Schedule.Builder().run(1, 1).run(0, 2).run(1, 1).build()))
        .isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void eachClassOfRandomQueryGetsBothAnswers(QueryClass kind) throws Exception {
    Set<Status> seen = EnumSet.noneOf(Status.class);
    for (long seed = 0; seed < 100; seed++) {
      Query query = Queries.parse(new RandomQueries(seed).next(kind));
      seen.add(new BruteForce(RandomRuns.tiny(seed).trace()).status(query));
    }
    assertThat(seen).contains(Status.HELD).hasSizeGreaterThan(1);
  }

  @Test
  void randomQueriesGetEveryAnswer() throws Exception {
    Set<Status> seen = EnumSet.noneOf(Status.class);
    for (long seed = 0; seed < 1_000; seed++) {
      Query query = Queries.parse(new RandomQueries(seed).next());
      seen.add(new BruteForce(RandomRuns.tiny(seed).trace()).status(query));
    }
    assertThat(seen).containsExactly(Status.HELD, Status.NEVER_HELD, Status.AVOIDABLE);
  }
}
