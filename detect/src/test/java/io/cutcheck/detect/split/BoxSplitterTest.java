package io.cutcheck.detect.split;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Status;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class BoxSplitterTest {
  private static final int RUNS = Integer.getInteger("runs", 150);
  private static final int QUERIES = 20;

  @Test
  void agreesWithBruteForceWithAndWithoutSkew() {
    for (int seed = 0; seed < RUNS; seed++) {
      boolean plain = seed % 2 == 0;
      RandomRun run = plain ? RandomRuns.small(seed) : RandomRuns.withHistory(seed);
      Trace trace = run.trace();
      RandomHistoryQueries history = new RandomHistoryQueries(seed);
      Supplier<String> predicates = plain ? new RandomQueries(seed)::predicate : history::predicate;
      ClockSkew skew = plain || !trace.timestamps().any() ? ClockSkew.UNBOUNDED : history.skew();
      BruteForce truth = new BruteForce(trace, skew);
      for (int number = 0; number < QUERIES && truth.hasSchedule(); number++) {
        Trace ordered = skew.bound().map(trace::withSkew).orElse(trace);
        Query query = Queries.parse("possibly " + predicates.get());
        Meter meter = Meter.unlimited();
        Formula formula = new Binder(ordered).bind(query.predicate(), new FormulaFactory(meter));
        Optional<int[]> cut =
            BoxSplitter.trueCut(EventOrder.of(ordered), formula, Integer.MAX_VALUE, meter);
        assertThat(
                cut.map(
                        it ->
                            truth.isWitness(query, Arrays.copyOf(it, trace.processNames().size())))
                    .orElseGet(() -> truth.status(query) == Status.NEVER_HELD))
            .as("%s within %s on %s", query.text(), skew, run)
            .isTrue();
      }
    }
  }
}
