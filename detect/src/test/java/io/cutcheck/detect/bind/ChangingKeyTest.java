package io.cutcheck.detect.bind;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.normal.NormalForm;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients read the maps of servers at keys that change. */
class ChangingKeyTest {
  private static final int EVENTS = 400;

  @ParameterizedTest
  @ValueSource(ints = {5, 200})
  void theWrittenTermHasTheValueOfEachCut(int keys) {
    var random = new Random(keys);
    Map<String, String> logs = new TreeMap<>();
    for (int event = 0; event < EVENTS; event++) {
      for (int process = 0; process < 3; process++) {
        // Even keys have one holder, and odd ones any.
        int key = random.nextInt(keys);
        int held = key % 2 == 1 ? key : key / 6 * 6 + 2 * process;
        String value = random.nextInt(5) == 0 ? "null" : String.valueOf(random.nextInt(9));
        logs.merge(
            "s" + process + ".jsonl",
            "{\"set\":{\"stock\":{\"k%s\":%s}}}\n".formatted(held, value),
            String::concat);
        logs.merge(
            "c" + process + ".jsonl",
            "{\"set\":{\"item\":\"k%s\"}}\n".formatted(random.nextInt(keys + 3)),
            String::concat);
      }
    }
    Trace trace = new RandomRun("shards", logs).trace();
    String text =
        "highest sum(s.stock[c.item] + (100 if c.item in s.stock else 0)"
            + " for c in procs(\"c*\") for s in procs(\"s*\"))";
    Query query = new Fitter(trace).fit(Question.adHoc(text)).query();
    var formulas = new FormulaFactory(Meter.unlimited(), trace.events().count());
    Term term = new Binder(trace).bindTerm(NormalForm.of(query.predicate()), formulas);
    var truth = new BruteForce(trace);
    for (int tries = 0; tries < 500; tries++) {
      int[] cut = random.ints(logs.size(), 0, EVENTS + 1).toArray();
      long value = new FormulaEvaluator(trace, cut).valueOf(term);
      assertThat(truth.isTrue(query.reaching(value), cut)).isTrue();
      assertThat(truth.isTrue(query.passing(value), cut)).isFalse();
    }
  }
}
