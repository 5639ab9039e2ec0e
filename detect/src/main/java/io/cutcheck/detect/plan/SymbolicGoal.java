package io.cutcheck.detect.plan;

import io.cutcheck.detect.normal.NormalForm;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Modality;

/**
 * A predicate with its aggregates intact, on all cuts of the run.
 *
 * @param predicate the normal form of what was written
 * @param climbs whether it asks if a peak passes a value, so that the best witness is the highest
 */
public record SymbolicGoal(
    Modality modality, Expr written, Expr predicate, EventOrder order, boolean climbs)
    implements Goal {
  public SymbolicGoal(Modality modality, Expr written, EventOrder order) {
    this(modality, written, NormalForm.of(written), order, false);
  }

  /** The same question about another predicate. */
  public SymbolicGoal about(Expr other) {
    return new SymbolicGoal(modality, other, order);
  }

  @Override
  public Conclusion undecided() {
    return new Conclusion.TooLarge();
  }
}
