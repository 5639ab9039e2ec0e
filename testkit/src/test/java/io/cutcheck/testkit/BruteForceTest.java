package io.cutcheck.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Status;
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
