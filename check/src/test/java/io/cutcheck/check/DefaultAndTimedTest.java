package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Queries;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code default=} of a {@code min} or {@code max}, {@code timed} and {@code stamped}. */
class DefaultAndTimedTest {
  private static final String DEADLINE =
      """
      [define]
      healed = 'max(ts(f) for f in events("nemesis") if label(f) == "heal")'
      elections = 'ts(e) for e in events("n1") if e.role == "leader" and ts(e) >= healed'
      [slow_election]
      query = 'possibly ended and min(elections%s) - healed > 1000'
      """;

  private static final Trace RUN = election("leader", 900);

  @ParameterizedTest
  @CsvSource({"leader, 900, NEVER_HELD", "leader, 9000, HELD", "candidate, 9000, HELD"})
  void anElectionThatNeverComesIsLate(String role, int at, Status status) throws SuiteError {
    Trace run = election(role, at);
    assertThat(check(run, first(DEADLINE.formatted(", default=1000000"))).status())
        .isEqualTo(status);
    assertThat(check(run, first(DEADLINE.formatted(""))).outcome())
        .isInstanceOfSatisfying(
            Outcome.Invalid.class, it -> assertThat(it.message()).contains("default="));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          min(ts(e) for e in events)                         | INVALID
          min(1 for m in sent)                               | INVALID
          min(1 for m in received)                           | INVALID
          min(ts(s) for p in procs for s in history(p))      | INVALID
          min((ts(e) for e in events), default="late")       | INVALID
          min(1 for m in inflight)                           | MEASURED
          min(max(ts(s) for s in history(p)) for p in procs) | MEASURED
          max(ts(e) for e in events)                         | MEASURED
          """)
  void onlyAMinWithItsOwnClauseOverThePastNeedsOne(String expression, Status status) {
    assertThat(check(RUN, Question.adHoc("highest " + expression)).status()).isEqualTo(status);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lowest min((ts(e) for e in events), default=7)                                | 7
          lowest min((ts(e) for e in events), default=700)                              | 50
          highest min([ts(e) for e in events], default=700,)                            | 700
          highest max((-ts(e) for e in events), default=-700)                           | -50
          lowest max((ts(e) for e in events), default = count(true for e in procs) - 5) | -3
          lowest min((ts(default) for default in events), default=60)                   | 50
          """)
  void itCountsOnlyOverNothing(String query, long value) {
    assertThat(((Outcome.Measured) check(RUN, Question.adHoc(query)).outcome()).value())
        .isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "min(ts(e) for e in events, default=1)",
        "min(1, 2, default=1)",
        "sum((ts(e) for e in events), default=1)",
        "min((ts(e) for e in events), default=ts(e))",
        "min((ts(e) for e in events), default=1, default=2)",
        "min((ts(e) for e in events), fallback=1)"
      })
  void anyOtherUseIsASyntaxError(String expression) {
    assertThatThrownBy(() -> Queries.parse("highest " + expression)).isInstanceOf(QueryError.class);
  }

  @Test
  void nestingCannotMakeAShortQueryHuge() {
    String deep =
        Stream.iterate("1", "min((1 for e in events if %s > 0), default=2)"::formatted)
            .skip(50)
            .findFirst()
            .orElseThrow();
    assertThatThrownBy(() -> Queries.parse("highest " + deep)).hasMessageContaining("too deep");
  }

  @Test
  void timedFollowsTheQuestionsSkew() {
    Question plain = Question.adHoc("possibly timed and any(ts(p) > 0 for p in procs)");
    Question bounded = plain.withSkew(ClockSkew.parse("5"));
    assertThat(check(RUN, plain).status()).isEqualTo(Status.NEVER_HELD);
    assertThat(check(RUN, bounded).status()).isEqualTo(Status.HELD);
    assertThat(check(RUN, bounded.withSkew(ClockSkew.UNBOUNDED)).status())
        .isEqualTo(Status.NEVER_HELD);
  }

  @Test
  void aSuitesOwnNamesHideTimedOnlyWhereTheyAreWritten() throws SuiteError {
    assertThat(check(RUN, first("params.timed = true\nq.query = 'possibly timed'")).status())
        .isEqualTo(Status.HELD);
    assertThat(
            check(RUN, Question.adHoc("possibly any(ts(timed) > 0 for timed in procs)")).status())
        .isEqualTo(Status.HELD);
    String captured =
        """
        define.bounded = 'timed'
        q.query = 'possibly any(bounded and ts(timed) > 0 for timed in procs)'
        """;
    assertThat(check(RUN, first(captured)).status()).isEqualTo(Status.NEVER_HELD);
    assertThat(check(RUN, first("skew = 5\n" + captured)).status()).isEqualTo(Status.HELD);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          highest count(stamped(e) for e in events)                      | 2
          highest sum(seq(e) for e in events if not stamped(e))          | 3
          lowest count(stamped(p) for p in procs)                        | 0
          highest max(seq(p) for p in procs if stamped(prev(p)))         | 2
          """)
  void onlyAnEventsOwnTimestampCounts(String query, long value) {
    Trace run =
        new RandomRun("run", Map.of("a.jsonl", "{\"ts\":0}\n{}\n{\"ts\":0.5}\n", "b.jsonl", "{}\n"))
            .trace();
    Verdict verdict = check(run, Question.adHoc(query));
    assertThat(((Outcome.Measured) verdict.outcome()).value()).isEqualTo(value);
    assertThat(verdict.warnings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          default=0                     | default=(-1 if timed else 2)
          \\bts(\\([a-z0-9]+\\))       | (3 if stamped$1 else 0)
          \\b([pqs]2*)\\.[ab]\\b       | stamped($1)
          """)
  void randomQueriesAreDecidedAsByBruteForce(String pattern, String replacement) {
    Seeds.inParallel(
        LongStream.range(0, Integer.getInteger("runs", 200)),
        seed -> {
          var queries = new RandomHistoryQueries(seed);
          String text =
              Stream.generate(queries::next)
                  .filter(Pattern.compile(pattern).asPredicate())
                  .findFirst()
                  .orElseThrow()
                  .replaceAll(pattern, replacement);
          Question question = Question.adHoc(text).withSkew(queries.skew());
          Trace trace = RandomRuns.withHistory(seed).trace();
          Status status = check(trace, question).status();
          if (status != Status.INVALID) {
            assertThat(status)
                .as("seed %d: %s", seed, text)
                .isEqualTo(new BruteForce(trace, question.skew()).status(question.query()));
          }
        });
  }

  private static Question first(String suite) throws SuiteError {
    return Suite.parse(suite).questions().getFirst();
  }

  /** The checker must confirm it from the verdict alone. */
  private static Verdict check(Trace trace, Question question) {
    Verdict verdict = new Checker(trace).check(question, CheckOptions.DEFAULT.withProofs(true));
    if (verdict.status().isDecided()) {
      assertThat(new Verifier(trace).verify(verdict, true).level())
          .isEqualTo(Finding.Level.IN_FULL);
    }
    return verdict;
  }

  private static Trace election(String role, int at) {
    String node =
        """
        {"set":{"role":"leader"},"ts":50}
        {"set":{"role":"follower"},"ts":200}
        {"set":{"role":"%s"},"ts":%d}
        """;
    String nemesis =
        """
        {"label":"partition","ts":100}
        {"label":"heal","ts":500}
        """;
    return new RandomRun(
            "election", Map.of("n1.jsonl", node.formatted(role, at), "nemesis.jsonl", nemesis))
        .trace();
  }
}
