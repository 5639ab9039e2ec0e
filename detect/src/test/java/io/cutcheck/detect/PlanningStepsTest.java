package io.cutcheck.detect;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.search.Budget;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Queries;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How the steps of planning are shared among the rules. */
class PlanningStepsTest {
  @Test
  void aJoinThatRunsOutOfItsShareLeavesTheOtherRulesTheirTurn() throws Exception {
    String sends =
        IntStream.range(0, 40)
            .mapToObj("{'send':[{'id':'m%d','to':'n1','data':{'kind':'k'}}]}\n"::formatted)
            .collect(Collectors.joining());
    String downAndUp = "{'set':{'up':false}}\n{'set':{'up':true}}";
    Trace trace =
        run("{'init':{'up':true}}\n" + sends + downAndUp, "{'init':{'up':true}}\n" + downAndUp);
    String query =
        "definitely "
            + "any(m.kind == \"k\" for m in sent) and ".repeat(6)
            + "count(not p.up for p in procs) >= 2";

    Decision decision = new Detector(trace).decide(Queries.parse(query), 0, Workers.inline());

    assertThat(decision).isInstanceOf(Decision.Avoidable.class);
  }

  @Test
  void planningForAFewCutsIsShort() throws Exception {
    Trace trace =
        run(
            """
            {'recv':['m1']}
            {'set':{'a':true,'b':true},'send':[{'id':'m3','to':'n0','data':{'kind':'A'}}]}
            {'send':[{'id':'m4','to':'n2'},{'id':'m41','to':'n2'}]}
            {'recv':['m5','m7']}
            {'send':[{'id':'m9','to':'n4'}]}\
            """,
            "{'send':[{'id':'m0','to':'n5'},{'id':'m01','to':'n2'}]}",
            """
            {'send':[{'id':'m5','to':'n0'}],'recv':['m01','m4','m41']}
            {'send':[{'id':'m6','to':'n2'},{'id':'m61','to':'n1'},{'id':'m62','to':'n4'}]}
            {'set':{'b':true},'send':[{'id':'m7','to':'n0'},{'id':'m71','to':'n2'}],'recv':['m6']}\
            """,
            "",
            "",
            """
            {'init':{'b':true}}
            {'set':{'a':true},'send':[{'id':'m1','to':'n0','data':{'kind':'A'}}],'recv':['m0']}\
            """);
    String query =
        "possibly abs(sum(seq(p) for p in procs if not p.b) - min(count(m.kind != \"n3\" for e in"
            + " events) for m in received for q in procs if not q.a)) == 5";
    Budget budget = Budget.of(trace, Budget.DEFAULT_STEPS);

    Decision decision = new Detector(trace).decide(Queries.parse(query), budget, Workers.inline());

    assertThat(decision).isNotInstanceOf(Decision.Incomplete.class);
    assertThat(budget.planning().used()).isLessThan(10_000_000);
  }

  private static Trace run(String... logs) throws Exception {
    Map<String, byte[]> files = new HashMap<>();
    for (String log : logs) {
      files.put(
          "n" + files.size() + ".jsonl", log.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
    return Traces.read(RunSource.ofFiles("run", files));
  }
}
