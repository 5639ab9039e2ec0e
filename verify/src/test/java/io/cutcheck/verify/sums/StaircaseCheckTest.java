package io.cutcheck.verify.sums;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Queries;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Staircase;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.ground.Grounding;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.RunClocks;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StaircaseCheckTest {
  @Test
  void ofSeveralStaircasesThatBoundAPartTheLowestIsTaken() {
    Map<String, String> logs =
        Map.of(
            "a.jsonl", "{\"set\":{\"x\":1},\"send\":[{\"id\":\"m\",\"to\":\"b\"}]}",
            "b.jsonl", "{\"recv\":[\"m\"],\"set\":{\"x\":2}}");
    var run = new Run(new RandomRun("two steps", logs).trace());
    var order = new RunClocks(run).order(ClockSkew.UNBOUNDED);
    Meter meter = Meter.unlimited();
    Expr greatest = Queries.parse("highest max(p.x for p in procs)").predicate();
    var part = new Part(1, Grounding.of(greatest, false, order, new RunColumns(run), meter));
    int[] both = {0, 1};
    List<Staircase> staircases =
        List.of(
            new Staircase(both, true, new long[] {0, 5, 9}, both),
            new Staircase(both, true, new long[] {0, 1, 2}, both));

    Part raised = new StaircaseCheck(staircases, CutInterval.whole(order), meter).raise(part);

    assertThat(raised.term()).isInstanceOf(Sum.class);
    assertThat(raised.max()).isEqualTo(2);
  }
}
