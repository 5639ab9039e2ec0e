package io.cutcheck.detect.search;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.order.Order;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.walk.Steering;
import io.cutcheck.detect.search.walk.Sweeps;
import java.util.Optional;

/** Tries a few schedules, in time linear in the run. Finding nothing proves nothing. */
public final class Trials {
  private static final String METHOD = "schedule";

  private final Program program;

  public Trials(Order order, Formula formula) {
    this.program = Program.compile(order, formula);
  }

  /** Decides {@code possibly}, if one of the schedules meets a true cut. */
  public Optional<Decision.Held> witness() {
    return Sweeps.several(program).map(cut -> new Decision.Held(METHOD, cut));
  }

  /** Decides {@code definitely}, if greedy steering avoids the formula. Not for a slice. */
  public Optional<Decision.Avoidable> avoid() {
    return Steering.avoid(program).map(schedule -> new Decision.Avoidable(METHOD, schedule));
  }
}
