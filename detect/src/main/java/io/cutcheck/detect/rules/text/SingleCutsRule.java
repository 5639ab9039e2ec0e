package io.cutcheck.detect.rules.text;

import io.cutcheck.detect.join.JoinQuery;
import io.cutcheck.detect.join.JoinSolver;
import io.cutcheck.detect.join.scan.JoinResult;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.LastResortGoal;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.Modality;
import io.cutcheck.query.proof.Derivation;
import java.util.List;
import java.util.Optional;

/**
 * Before a question is given up, evaluates it at both ends of the run and at a few cuts along one
 * schedule. A join on a single cut needs nothing written out. A true cut is a witness for {@code
 * possibly}; for {@code definitely} only the ends count, since every schedule passes them.
 */
public final class SingleCutsRule implements Rule<LastResortGoal> {
  /** Where to look, in sixteenths of the schedule. The steps may run out, so the ends are first. */
  private static final List<Integer> PLACES = List.of(0, 16, 8, 4, 12, 2, 6, 10, 14, 1, 15);

  private static final int ENDS = 2;
  private static final int WHOLE = 16;

  @Override
  public Optional<Conclusion> apply(LastResortGoal goal, PlanningContext context) {
    JoinQuery query = JoinQuery.of(goal.question().predicate(), context.trace()).orElse(null);
    if (query == null) {
      return Optional.empty();
    }
    boolean possibly = goal.question().modality() == Modality.POSSIBLY;
    EventOrder order = goal.order();
    JoinSolver solver = context.joins();
    for (int place : possibly ? PLACES : PLACES.subList(0, ENDS)) {
      int[] cut = order.cutAt((int) ((long) order.openCount() * place / WHOLE));
      // Half of what is left, so that one costly cut leaves steps for the next.
      var steps = context.meter().share(context.meter().remaining() / 2);
      if (solver.solve(query, cut, cut, steps) instanceof JoinResult.Match) {
        return Optional.of(
            possibly
                ? Conclusion.witness(cut)
                : new Conclusion.Unavoidable(cut, Derivation.END_OF_RUN));
      }
    }
    return Optional.empty();
  }
}
