package io.cutcheck.verify.join;

import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Before;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Reached;
import io.cutcheck.verify.formula.JoinFormula.Read;
import java.util.List;
import java.util.Optional;

/**
 * A condition that a nest's bindings must meet. Each row has a mask of the conjuncts that are
 * <em>open</em> in it: not yet known to be true throughout its case.
 *
 * @param bit its place in that mask; or 0, if it may only be used to drop rows
 */
record Conjunct(JoinFormula formula, int bit) {
  static int mask(List<Conjunct> conjuncts) {
    int mask = 0;
    for (Conjunct conjunct : conjuncts) {
      mask |= conjunct.bit;
    }
    return mask;
  }

  /** Whether it asks about the order of events, for which the run's clocks must be built. */
  boolean needsOrder() {
    return formula.contains(it -> it instanceof Reached || it instanceof Before);
  }

  /** The read that it is, or is the opposite of. */
  Optional<Read> soleRead() {
    JoinFormula positive =
        formula instanceof Operation it && it.operator() == Operator.NOT
            ? it.operands().getFirst()
            : formula;
    return positive instanceof Read read ? Optional.of(read) : Optional.empty();
  }
}
