package io.cutcheck.detect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.detect.search.Budget;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Queries;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Queries that once ran for minutes whatever the budget. Safe points count the work, not a clock.
 */
class BoundedWorkTest {
  /** A safe point comes every 65,536 steps, so this is about twice the free steps. */
  private static final int MOST_SAFE_POINTS = 20_000;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4096 | possibly any(p.x == 1 and any(q.x == 1 and any(r.x == 1 for r in procs) for q in procs) for p in procs)
          4096 | possibly any(any(any(p.x + q.x + r.x == 3 for r in procs) for q in procs) for p in procs)
          512  | definitely any(p.x == 0 and any(q.x == 0 and any(r.x == 0 and any(s.x == 1 for s in procs) for r in procs) for q in procs) for p in procs)
          512  | definitely any(any(any(any(p.x + q.x == 2 + r.x + s.x for s in procs) for r in procs) for q in procs) for p in procs)
          """)
  void aSmallBudgetBoundsNestedAggregates(int processes, String query) throws Exception {
    Trace trace = oneEventEach(processes);
    AtomicInteger passed = new AtomicInteger();
    SafePoint counting = () -> assertThat(passed.incrementAndGet()).isLessThan(MOST_SAFE_POINTS);
    new Detector(trace)
        .decide(Queries.parse(query), new Budget(trace, 1000, counting), Workers.inline());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "possibly sum(p.x * q.x for p, q in pairs(procs)) % 4 == 3",
        "definitely sum(p.x * q.x for p, q in pairs(procs)) % 1000 == 560"
      })
  void theSafePointCancelsAnEndlessSearch(String query) throws Exception {
    Trace trace = oneEventEach(80);
    AtomicInteger passed = new AtomicInteger();
    SafePoint cancelling =
        () -> {
          if (passed.incrementAndGet() > 5) {
            throw new CancellationException();
          }
        };
    Budget endless = new Budget(trace, Long.MAX_VALUE, cancelling);
    assertThatThrownBy(
            () -> new Detector(trace).decide(Queries.parse(query), endless, Workers.threads(2)))
        .isInstanceOf(CancellationException.class);
  }

  /** The work that hung here passed no safe point, so only a clock can see it. */
  @ParameterizedTest
  @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @ValueSource(strings = {"(%s) in [true, false]", "(1 if %s else 2) in [1, 3]"})
  void nestedListsDoNotMultiply(String level) throws Exception {
    String body = "p.x == 1";
    for (int depth = 0; depth < 40; depth++) {
      body = level.formatted(body);
    }
    Decision decision =
        new Detector(oneEventEach(2))
            .decide(
                Queries.parse("possibly any(" + body + " for p in procs)"), 0, Workers.inline());
    assertThat(decision).isInstanceOf(Decision.Held.class);
  }

  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void nestedMaximaWithSeveralClausesEnd() throws Exception {
    String term = "1";
    for (int depth = 0; depth < 20; depth++) {
      term = "max(p.x for p in procs for q in procs for r in procs if %s > 0)".formatted(term);
    }
    Decision decision =
        new Detector(oneEventEach(1))
            .decide(Queries.parse("possibly " + term + " > 5"), 0, Workers.inline());
    assertThat(decision).isNotInstanceOf(Decision.Held.class);
  }

  /** The sum is 130 cubed at the full cut, and 65 cubed half-way along any schedule. */
  @ParameterizedTest
  @CsvSource({"possibly, 2197000", "possibly, 274625", "definitely, 2197000"})
  void aQueryThatIsTooLargeToWriteOutIsStillTriedAtSingleCuts(String modality, long value)
      throws Exception {
    String query =
        "%s sum(p.x * q.x * r.x for p in procs for q in procs for r in procs) == %d"
            .formatted(modality, value);
    Decision decision =
        new Detector(oneEventEach(130)).decide(Queries.parse(query), 0, Workers.inline());
    assertThat(decision).isInstanceOf(Decision.Held.class);
  }

  private static Trace oneEventEach(int processes) throws Exception {
    Map<String, byte[]> logs = new HashMap<>();
    for (int process = 0; process < processes; process++) {
      logs.put("p" + process + ".jsonl", "{\"set\":{\"x\":1}}\n".getBytes(StandardCharsets.UTF_8));
    }
    return Traces.read(RunSource.ofFiles("run", logs));
  }
}
