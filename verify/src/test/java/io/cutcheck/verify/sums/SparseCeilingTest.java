package io.cutcheck.verify.sums;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.verify.join.JoinChecker;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.StepFunctions;
import io.cutcheck.verify.term.TermBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** The sparse total is the one that trying every state of every process gives. */
class SparseCeilingTest {
  private final Meter meter = Meter.unlimited();

  @Test
  void onRandomSumsGuardsAndBoxes() {
    for (int seed = 0; seed < 2_000; seed++) {
      var random = new Random(seed * 7919L);
      Run run = Run.audited(RandomRuns.of(seed % 100, 4, 60).trace());
      HappenedBefore order = new JoinChecker(run).clocks().order(ClockSkew.UNBOUNDED);
      int[] lower = new int[order.processes()];
      int[] upper = new int[order.processes()];
      List<Part> parts = new ArrayList<>();
      List<GroundTerm> guards = new ArrayList<>(List.of(GroundTerm.Constant.ONE));
      for (int process = 0; process < run.processes(); process++) {
        upper[process] = random.nextInt(run.length(process) + 1);
        lower[process] = random.nextInt(upper[process] + 1);
        parts.add(
            new Part(random.nextInt(-2, 3), local(run, process, random, () -> random.nextInt(9))));
        if (local(run, process, random, () -> random.nextInt(2)) instanceof Local guard) {
          guards.add(guard);
        }
      }
      GroundTerm sum = new TermBuilder(meter).sum(5, parts);
      if (sum instanceof GroundTerm.Constant) {
        continue;
      }
      var slice = new ConjunctSlice(new TermBuilder(meter).extreme(false, guards), meter);
      var ceiling = new SparseCeiling(sum, new CutInterval(order, lower, upper));
      long[] moved = new long[run.events()];
      for (int count = 0; count < 6 && moved.length > 0; count++) {
        int event = random.nextInt(moved.length);
        long amount = random.nextInt(-9, 10);
        moved[event] += amount;
        ceiling.add(event, amount);
      }
      long expected = 5;
      for (int process = 0; process < run.processes(); process++) {
        Part part = parts.get(process);
        long best = Long.MIN_VALUE;
        long extra = 0;
        for (int state = 0; state <= upper[process]; state++) {
          extra += state == 0 ? 0 : moved[run.first(process) + state - 1];
          boolean isAllowed = !(slice.guard(process) instanceof Local it) || it.isTrueAt(state);
          if (state == lower[process] || state > lower[process] && isAllowed) {
            long value = part.term() instanceof Local it ? it.valueAt(state) : part.term().min();
            best = Math.max(best, part.factor() * value + extra);
          }
        }
        expected += best;
      }
      assertThat(ceiling.value(slice, meter)).as("seed %d", seed).isEqualTo(expected);
    }
  }

  private static GroundTerm local(Run run, int process, Random random, IntSupplier values) {
    var pieces = new StepFunctions();
    for (int state = 0; state <= run.length(process); state += random.nextInt(1, 7)) {
      pieces.add(state, values.getAsInt());
    }
    return pieces.build(process);
  }
}
