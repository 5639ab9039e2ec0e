package io.cutcheck.detect.bind;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.query.Queries;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What reads one process becomes one step function, in steps that follow the changes. */
class LocalBindingCostTest {
  private static final int EVENTS = 20_000;
  private static final Trace TRACE = trace();

  /** Each event opens one transaction, closes the one before, and appends to a log. */
  private static Trace trace() {
    StringBuilder log = new StringBuilder();
    for (int n = 1; n <= EVENTS; n++) {
      log.append(
          "{\"ts\":%d,\"set\":{\"x\":%d,\"txn\":{\"t%1$d\":\"open\",\"t%d\":\"done\"},\"log\":{\"%1$d\":%2$d}}}\n"
              .formatted(n, n * 7919 % EVENTS, n - 1));
    }
    return new RandomRun("by hand", Map.of("n0.jsonl", log.toString())).trace();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "any(s.x > p.x + 19000 for s in history(p))",
        "all(ts(p) - ts(s) <= 500 for s in history(prev(p)) if s.x > 19900)",
        "p.x < max(s.x for s in history(p)) - min((s.x for s in history(p) if seq(s) > 5),"
            + " default=0)",
        "count(p.txn[k] == \"done\" for k in p.txn) > p.x",
        "sum(p.log[i] for i in p.log) % 7 == 1",
        "any(p.log[i] > 100 and i > p.x for i in p.log)",
        "p.log[p.x] > prev(p).log[p.x + 1]",
        "any(prev(p).txn[k] != p.txn[k] and k == \"t77\" for k in keys(\"txn\"))",
        "count(any(s.txn[k] == \"open\" for s in history(p)) for k in p.txn) > p.x",
        "count(e.x > prev(e).x for e in events) > p.x"
      })
  void aQuestionAboutOneProcessIsBoundInLinearSteps(String condition) {
    Meter meter = Meter.unlimited();
    String query = "possibly any(%s for p in procs)".formatted(condition);
    Formula formula =
        new Binder(TRACE).bind(Queries.parse(query).predicate(), new FormulaFactory(meter));
    assertThat(formula).isInstanceOf(Formula.Local.class);
    assertThat(meter.used()).isLessThan(500L * EVENTS);
  }
}
