package io.cutcheck.verify.term;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import java.util.List;
import org.junit.jupiter.api.Test;

class TermBuilderTest {
  /** Both sides of y - x >= y + x fit 64 bits. Their difference does not, at x's third value. */
  @Test
  void anOverflowThatIsCaughtLeavesNothingInTheNextTerm() {
    TermBuilder builder = new TermBuilder(Meter.unlimited());
    GroundTerm x = local(0, 1, -1, 3L << 61);
    GroundTerm y = local(1, 0, 1);
    builder.atLeast(
        builder.difference(y, x), builder.sum(0, List.of(new Part(1, y), new Part(1, x))));

    Local next = (Local) builder.atLeast(y, new Constant(1));
    assertThat(next.states()).containsExactly(0, 1);
    assertThat(next.values()).containsExactly(0, 1);
  }

  private static GroundTerm local(int process, long... values) {
    StepFunctions function = new StepFunctions();
    for (int state = 0; state < values.length; state++) {
      function.add(state, values[state]);
    }
    return function.build(process);
  }
}
