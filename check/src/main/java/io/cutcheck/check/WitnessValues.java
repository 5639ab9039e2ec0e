package io.cutcheck.check;

import io.cutcheck.query.Expr;
import io.cutcheck.query.UnboundNames;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.JoinedValues;
import io.cutcheck.verify.witness.CutEvaluator;
import io.cutcheck.verify.witness.CutEvaluator.BoundMember;
import java.util.List;
import java.util.OptionalLong;

/**
 * The values of a predicate's parts at its witness: by a join where that suits, or else by loops.
 */
record WitnessValues(CutEvaluator evaluator, JoinedValues joined, int[] cut, Meter meter) {
  long of(Expr expr, List<BoundMember> around) {
    return (around.isEmpty() ? joined.at(cut, expr, meter) : OptionalLong.empty())
        .orElseGet(() -> evaluator.value(expr, around));
  }

  /** The branch that a choice comes to, as far as its conditions read no name from outside. */
  Expr branchOf(Expr expr) {
    return expr instanceof Expr.Conditional it
            && !it.condition().hasTabularForm()
            && UnboundNames.of(it.condition()).isEmpty()
        ? branchOf(
            joined.isTrue(cut, it.condition(), List.of(), meter) ? it.then() : it.otherwise())
        : expr;
  }
}
