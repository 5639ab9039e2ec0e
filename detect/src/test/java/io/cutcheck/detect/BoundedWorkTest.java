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
import java.util.concurrent.atomic.AtomicInteger;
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

  private static Trace oneEventEach(int processes) throws Exception {
    Map<String, byte[]> logs = new HashMap<>();
    for (int process = 0; process < processes; process++) {
      logs.put("p" + process + ".jsonl", "{\"set\":{\"x\":1}}\n".getBytes(StandardCharsets.UTF_8));
    }
    return Traces.read(RunSource.ofFiles("run", logs));
  }
}
