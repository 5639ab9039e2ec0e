package io.cutcheck.verify.join;

import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.interval.SplitHint;
import java.util.List;
import java.util.Set;

/**
 * Says that each process meets a condition on its own state. Unlike other aggregates, it narrows.
 */
final class EveryProcessNode extends IntervalNode {
  private final CaseContext context;
  private final QuantifiedName name;
  private final IntervalNode condition;
  private long evaluatedAt;

  EveryProcessNode(CaseContext context, QuantifiedName name, IntervalNode condition) {
    super(List.of(), Set.of(), true);
    this.context = context;
    this.name = name;
    this.condition = condition;
  }

  @Override
  protected void compute() {
    if (evaluatedAt != context.box.version()) {
      combine(false);
      evaluatedAt = context.box.version();
    }
  }

  @Override
  public void assume() {
    combine(true);
    evaluatedAt = 0;
  }

  private void combine(boolean assuming) {
    long split = SplitHint.NONE;
    int undecided = 0;
    context.charge((long) name.processes.length * condition.cost());
    for (int process : name.processes) {
      name.member = process;
      if (assuming) {
        condition.assume();
      } else {
        condition.evaluate();
      }
      if (condition.max == 0) {
        setExactly(0);
        return;
      }
      undecided += condition.min == 0 ? 1 : 0;
      split = Math.max(split, condition.hint);
    }
    context.undecidedMembers += undecided;
    setTruth(undecided == 0, true, split);
  }

  @Override
  public boolean narrows() {
    return true;
  }
}
