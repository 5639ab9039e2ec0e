package io.cutcheck.verify.join;

import io.cutcheck.verify.clock.OrderedBox;
import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.SplitHint;
import java.util.Optional;

/**
 * The outermost loop: looks for a consistent cut and a binding at which all conjuncts are true. A
 * case is closed when a conjunct is surely false or the box has no consistent cut, and is bisected
 * otherwise. The order of events is brought in by stages, cheapest first, and only where needed.
 */
final class CounterexampleSearch extends BindingLoop {
  /** With more pinned processes than this, one walk costs less than testing each pair. */
  private static final int MOST_PAIRED = 6;

  /** With more undecided members than this, the box is closed exactly before it is bisected. */
  private static final int MOST_UNDECIDED = 8;

  private final OrderedBox box;
  private final int namedProcesses;
  private int[] found;

  CounterexampleSearch(CaseContext context, BindingPlan plan) {
    super(context, plan);
    this.box = context.box;
    this.namedProcesses = Math.max(2, plan.steps.length);
  }

  Optional<int[]> run() {
    long open = check(plan.initial, true);
    if (open != CLOSED && (box.pinnedCount() <= MOST_PAIRED || box.restart())) {
      visit(0, open);
    }
    return Optional.ofNullable(found);
  }

  @Override
  long check(long open, boolean narrowing) {
    context.undecidedMembers = 0;
    box.tightenPinned();
    long still = box.isEmpty() ? CLOSED : super.check(open, narrowing);
    return box.isEmpty() ? CLOSED : still;
  }

  @Override
  long finish(long conjuncts) {
    long open = conjuncts;
    if (open != 0 && !box.isOrdered()) {
      box.setOrdered(true);
      open = check(open, true);
    }
    if (open == CLOSED) {
      return SplitHint.NONE;
    }
    if (box.pinnedCount() > MOST_PAIRED || open != 0 && context.undecidedMembers > MOST_UNDECIDED) {
      open = box.close() ? check(open, true) : CLOSED;
    } else if (open == 0 || box.pinnedCount() > namedProcesses || SplitHint.isLastResort(hint)) {
      open = box.hasCut() ? open : CLOSED;
    }
    if (open == 0 && box.close()) {
      found = box.leastCut();
      done = true;
    }
    return open == 0 || open == CLOSED ? SplitHint.NONE : required(hint);
  }

  @Override
  long candidatesVary(long split) {
    return required(split);
  }

  /** No hint would mean that the case is closed. */
  private static long required(long split) {
    if (split == SplitHint.NONE) {
      throw new IllegalStateException("a value varies, but nothing that it reads does");
    }
    return split;
  }

  @Override
  boolean finishSlice(long open, SlicedBucket slice) {
    return false;
  }

  @Override
  boolean canSplit(long split) {
    return true;
  }

  @Override
  long mark() {
    return (long) box.mark() << 33 | (box.isOrdered() ? 1L << 32 : 0) | context.mark();
  }

  @Override
  void undo(long mark) {
    context.undo((int) mark);
    box.undo((int) (mark >>> 33));
    if (box.isOrdered() && (mark & 1L << 32) == 0) {
      box.setOrdered(false);
    }
  }
}
