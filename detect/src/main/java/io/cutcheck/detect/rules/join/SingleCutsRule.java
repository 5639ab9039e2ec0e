package io.cutcheck.detect.rules.join;

import io.cutcheck.detect.join.JoinQuery;
import io.cutcheck.detect.join.scan.JoinResult;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.LastResortGoal;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.Modality;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import java.util.List;
import java.util.Optional;

/**
 * Evaluates a predicate at single cuts, by a join, which needs nothing written out. Every schedule
 * passes the empty cut and the full one, so a predicate that is true at either is unavoidable. That
 * settles {@code definitely} for all that stays true once it is. Cost: a join on one cut for each.
 */
public final class SingleCutsRule implements Rule<JoinGoal> {
  /** Where to look, in sixteenths of a schedule. The steps may run out, so the ends are first. */
  private static final List<Integer> PLACES = List.of(0, 16, 8, 4, 12, 2, 6, 10, 14, 1, 15);

  private static final int ENDS = 2;
  private static final int WHOLE = 16;

  @Override
  public Optional<Conclusion> apply(JoinGoal goal, PlanningContext context) {
    return goal.modality() == Modality.DEFINITELY ? evaluate(goal, 1, context) : Optional.empty();
  }

  /** Before a question is given up. For {@code possibly}, a few cuts between the ends count too. */
  public static Optional<Conclusion> asLastResort(LastResortGoal goal, PlanningContext context) {
    // Each cut gets half of what is left, so that a costly one leaves steps for the next.
    return JoinQuery.of(goal.question().predicate(), context.trace())
        .flatMap(
            query ->
                evaluate(
                    new JoinGoal(goal.question().modality(), query, goal.order()), 2, context));
  }

  private static Optional<Conclusion> evaluate(JoinGoal goal, int shares, PlanningContext context) {
    boolean possibly = goal.modality() == Modality.POSSIBLY;
    EventOrder order = goal.order();
    for (int place : possibly ? PLACES : PLACES.subList(0, ENDS)) {
      int[] cut = order.cutAt((int) ((long) order.openCount() * place / WHOLE));
      Meter steps = context.meter().share(context.meter().remaining() / shares);
      if (context.joins().solve(goal.query(), cut, cut, steps) instanceof JoinResult.Match) {
        return Optional.of(
            possibly
                ? Conclusion.witness(cut)
                : new Conclusion.Unavoidable(cut, Derivation.END_OF_RUN));
      }
    }
    return Optional.empty();
  }
}
