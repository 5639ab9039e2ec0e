package io.cutcheck.detect.rules.join;

import io.cutcheck.detect.join.JoinQuery;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import io.cutcheck.query.Modality;

/** A predicate in the form that a join works on, on all cuts of the run. */
public record JoinGoal(Modality modality, JoinQuery query, EventOrder order) implements Goal {

  @Override
  public Conclusion undecided() {
    return new Conclusion.TooLarge();
  }
}
