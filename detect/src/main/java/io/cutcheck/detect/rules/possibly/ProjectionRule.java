package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.MovingCut;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Decides the disjuncts about a small group of processes, such as a shard, on that group's own
 * events and messages. The projection has all the real order's cuts and perhaps more, so a
 * refutation is sound. A witness is only a suspect, and is tested on the real order. Groups that
 * this leaves undecided are then solved together on the real order.
 *
 * <p>Cost: in proportion to the groups' events, where other rules pay for the whole run once for
 * each conjunction, or for each few processes of a pair sweep.
 */
public final class ProjectionRule implements Rule<PossiblyGoal> {
  /** Each suspect that fails costs a pass over the run, and the next is likely to fail too. */
  private static final int MOST_FAILED_SUSPECTS = 4;

  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    List<ProcessGroups.Group> groups =
        goal.order().canProject() ? ProcessGroups.of(goal, context) : List.of();
    List<Derivation.Case> refuted = new ArrayList<>();
    List<Formula> undecided = new ArrayList<>();
    int failures = 0;
    for (ProcessGroups.Group group : groups) {
      Conclusion conclusion =
          failures < MOST_FAILED_SUSPECTS ? onItsOwn(group, goal, context) : null;
      if (conclusion instanceof Conclusion.Refuted(Derivation derivation)) {
        int[] processes = group.processes();
        refuted.add(
            new Derivation.Case(processes, new Derivation.Projected(processes, derivation)));
        continue;
      }
      if (conclusion instanceof Conclusion.Witness(int[] suspect)) {
        int[] cut = leastRealCut(goal.order(), suspect, context);
        if (context.isTrue(goal.formula(), cut)) {
          return Optional.of(Conclusion.witness(cut));
        }
      }
      failures++;
      undecided.addAll(group.disjuncts());
    }
    if (refuted.isEmpty()) {
      return Optional.empty();
    }
    if (groups.size() == 1) {
      return Optional.of(Conclusion.refuted(refuted.getFirst().refutation()));
    }
    Conclusion rest =
        undecided.isEmpty()
            ? Conclusion.refuted(Derivation.BOUNDS)
            : DisjunctionRule.solve(goal.about(context.formulas().any(undecided)), context);
    return Optional.of(rest.under(others -> new Derivation.Cases(refuted, others)));
  }

  private static Conclusion onItsOwn(
      ProcessGroups.Group group, PossiblyGoal goal, PlanningContext context) {
    EventOrder projection = goal.order().projectOn(group.processes());
    context.chargePasses(projection, 4);
    Formula formula = context.formulas().any(group.disjuncts());
    return context.solve(
        new PossiblyGoal(projection, formula, goal.mayPivot(), new PossiblyGoal.Memo()));
  }

  private static int[] leastRealCut(EventOrder order, int[] states, PlanningContext context) {
    context.chargePasses(order, 1);
    MovingCut cut = order.rising();
    for (int process = 0; process < states.length; process++) {
      cut.moveTo(process, states[process]);
    }
    cut.settle();
    return cut.cut();
  }
}
