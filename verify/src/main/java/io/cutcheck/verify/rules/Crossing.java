package io.cutcheck.verify.rules;

import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.Effort;
import io.cutcheck.verify.term.Term;
import io.cutcheck.verify.term.Term.Threshold;
import java.util.List;

/**
 * The intermediate value rule (Mittal and Garg 2001): a sum that starts below a band and ends above
 * it enters it in every schedule, if no event raises it by more than the band is wide.
 */
final class Crossing {
  private Crossing() {}

  /** Whether the term is a band, as two opposite inequalities, that every schedule enters. */
  static boolean isForced(Term term, Run run, Effort effort) {
    if (term.conjuncts() instanceof List<Term> sides
        && sides.size() == 2
        && sides.getFirst() instanceof Threshold first
        && sides.getLast() instanceof Threshold second
        && Inequality.of(first).isLinear()
        && Inequality.of(second).isLinear()) {
      Inequality.Weights a = Inequality.of(first).weigh(run, effort);
      Inequality.Weights b = Inequality.of(second).weigh(run, effort);
      return crosses(a, b) || crosses(b, a);
    }
    return false;
  }

  private static boolean crosses(Inequality.Weights floor, Inequality.Weights ceiling) {
    long width = Math.incrementExact(Math.addExact(floor.base(), ceiling.base()));
    long total = 0;
    for (int event = 0; event < floor.ofEvent().length; event++) {
      long step = floor.ofEvent()[event];
      if (step > width || step != Math.negateExact(ceiling.ofEvent()[event])) {
        return false;
      }
      total = Math.addExact(total, step);
    }
    return floor.base() < 0 && Math.addExact(floor.base(), total) >= 0;
  }
}
