package io.cutcheck.verify.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.StepFunctions;
import org.junit.jupiter.api.Test;

class LocalAssumptionTest {
  @Test
  void keepsALocalThatStillVariesWhereTheConditionIsTrue() {
    GroundTerm both = LocalAssumption.and(trueFrom(1), trueFrom(3), Meter.unlimited());
    assertThat(both)
        .isInstanceOfSatisfying(
            Local.class,
            local -> {
              assertThat(local.isTrueAt(2)).isFalse();
              assertThat(local.isTrueAt(3)).isTrue();
            });
  }

  private static GroundTerm trueFrom(int state) {
    var pieces = new StepFunctions();
    pieces.change(state, 1);
    return pieces.build(0);
  }
}
