package io.cutcheck.detect.rules.text;

import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.search.ScheduleTrials;
import io.cutcheck.query.Modality;
import java.util.Optional;

/**
 * Follows a few schedules before a search is started: one may meet a true cut, or avoid them all.
 * Either is its own evidence. The cost is linear in the run, so it is allowed even when planning
 * has used up its steps.
 */
public final class TrialScheduleRule implements Rule<BeforeSearchGoal> {
  @Override
  public Optional<Conclusion> apply(BeforeSearchGoal goal, PlanningContext context) {
    ScheduleTrials trials =
        new ScheduleTrials(goal.order(), goal.undecided().formula(), context.meter());
    return goal.modality() == Modality.POSSIBLY
        ? trials.witness().map(Conclusion::witness)
        : trials.avoid().map(Conclusion::avoided);
  }
}
