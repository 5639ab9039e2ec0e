package io.cutcheck.verify.join;

import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.interval.SplitHint;
import java.util.stream.Stream;

/**
 * The loop of an aggregate inside a case. It leaves the case as it is, and splits only its names.
 */
abstract class InnerLoop extends BindingLoop {
  private final QuantifiedName[] fixedStates;

  InnerLoop(CaseContext context, BindingPlan plan) {
    super(context, plan);
    this.fixedStates =
        Stream.of(plan.steps)
            .map(step -> step.name)
            .filter(name -> name.kind == QuantifiedName.NameKind.FIXED_STATE)
            .toArray(QuantifiedName[]::new);
  }

  final void run() {
    done = false;
    long mark = mark();
    visit(0, plan.initial);
    undo(mark);
  }

  @Override
  final boolean canSplit(long split) {
    for (QuantifiedName name : fixedStates) {
      if (split != SplitHint.NONE && name == context.fixedState(SplitHint.dimension(split))) {
        return true;
      }
    }
    return false;
  }

  /** How many members the present binding stands for, not counting a name that is in a slice. */
  final long multiplicity() {
    long product = 1;
    for (QuantifiedName name : fixedStates) {
      product = name.slice != null ? product : Math.multiplyExact(product, name.to - name.from + 1);
    }
    return product;
  }
}
