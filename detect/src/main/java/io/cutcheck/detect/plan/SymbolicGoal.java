package io.cutcheck.detect.plan;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Modality;

/** A predicate as it was written, with its aggregates intact, on all cuts of the run. */
public record SymbolicGoal(Modality modality, Expr predicate, EventOrder order) implements Goal {
  /** The same question about another predicate. */
  public SymbolicGoal about(Expr other) {
    return new SymbolicGoal(modality, other, order);
  }

  @Override
  public Conclusion undecided() {
    return new Conclusion.TooLarge();
  }
}
