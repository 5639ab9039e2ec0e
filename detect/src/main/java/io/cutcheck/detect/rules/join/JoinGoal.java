package io.cutcheck.detect.rules.join;

import io.cutcheck.detect.join.JoinQuery;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import io.cutcheck.query.Modality;

/**
 * A predicate in the form that a join works on, on all cuts of the run.
 *
 * @param isShortTurn whether the join gets a longer turn if the other rules fail
 */
public record JoinGoal(
    Modality modality, JoinQuery query, EventOrder order, boolean anyMatchDoes, boolean isShortTurn)
    implements Goal {
  /** With an early witness, which is the one that a user wants to see. */
  public JoinGoal(Modality modality, JoinQuery query, EventOrder order) {
    this(modality, query, order, false, false);
  }

  @Override
  public Conclusion undecided() {
    return new Conclusion.TooLarge();
  }
}
