package io.cutcheck.detect.rules.text;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.rules.possibly.BoxRule;
import io.cutcheck.query.Modality;
import java.util.Optional;

/** A formula that the rules have left open, and that would go to the search next. */
public record BeforeSearchGoal(Modality modality, Conclusion.Open undecided) implements Goal {
  @Override
  public EventOrder order() {
    return undecided.order();
  }

  /** The boxes are of the whole run, so they can't take what is left on a slice. */
  public Optional<Conclusion> byBoxes(PlanningContext context) {
    return modality == Modality.POSSIBLY && order() == context.wholeRun()
        ? BoxRule.patiently(undecided.formula(), context)
            .map(it -> it.under(undecided.completion()))
        : Optional.empty();
  }
}
