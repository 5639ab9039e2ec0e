package io.cutcheck.detect.rules.text;

import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.SymbolicGoal.Climb;
import io.cutcheck.detect.rules.possibly.BoxRule;
import io.cutcheck.query.Modality;
import java.util.Optional;

/** A formula that the rules have left open, and that would go to the search next. */
public record BeforeSearchGoal(Modality modality, Conclusion.Open undecided, Climb climb)
    implements Goal {
  @Override
  public EventOrder order() {
    return undecided.order();
  }

  /**
   * The boxes are of the whole run, so they can't take what is left on a slice. Windows that come
   * next do the same, and more.
   */
  public Optional<Conclusion> byBoxes(PlanningContext context) {
    return modality == Modality.POSSIBLY
            && order() == context.wholeRun()
            && !(climb == Climb.BEFORE_WINDOWS
                && Subformulas.isWide(undecided.formula(), context.trace()))
        ? BoxRule.patiently(undecided.formula(), context)
            .map(it -> it.under(undecided.completion()))
        : Optional.empty();
  }
}
