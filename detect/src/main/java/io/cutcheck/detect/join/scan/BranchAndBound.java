package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.detect.join.interval.SplitCandidates;
import io.cutcheck.detect.order.CutBounds;
import io.cutcheck.query.Modality;
import java.util.ArrayList;
import java.util.List;

/**
 * The last stage of a join. With all names bound, it halves the case until the conditions are false
 * throughout or true throughout. A case of the second kind that has a consistent cut is a match.
 * For {@code definitely}, every schedule must also pass through it.
 */
final class BranchAndBound implements Stage {
  private final CutBounds bounds;
  private final StepAccount steps;
  private final ScalarNode[] conditions;
  private final int[] costs;
  private final CaseSplitter splitter;
  private final Modality modality;
  private final Stage onMatch;
  private SplitCandidates best = new SplitCandidates(0);
  private SplitCandidates proposed = new SplitCandidates(0);

  BranchAndBound(ScalarCompiler scope, List<Scalar> all, Modality modality, Stage onMatch) {
    List<Scalar> atMost64 = new ArrayList<>(all.subList(0, Math.min(all.size(), Long.SIZE - 2)));
    atMost64.add(Scalars.and(all.subList(atMost64.size(), all.size())));
    this.bounds = scope.context().bounds();
    this.steps = scope.context().steps();
    this.conditions = scope.compile(atMost64).toArray(ScalarNode[]::new);
    this.costs = atMost64.stream().mapToInt(it -> ScalarCompiler.costOf(List.of(it))).toArray();
    this.splitter = new CaseSplitter(scope);
    this.onMatch = onMatch;
    this.modality = modality;
  }

  @Override
  public boolean run() {
    int mark = bounds.mark();
    boolean stop = settle((1L << conditions.length) - 1);
    bounds.undoTo(mark);
    return stop;
  }

  /** Each bit is a condition that is not yet known to be true. */
  private boolean settle(long undecided) {
    if (!bounds.propagate() || bounds.isTooLate()) {
      return false;
    }
    long open = undecided;
    for (long rest = undecided; rest != 0; rest &= rest - 1) {
      int index = Long.numberOfTrailingZeros(rest);
      steps.charge(costs[index]);
      conditions[index].evaluate();
      if (conditions[index].isFalse()) {
        return false;
      }
      open &= conditions[index].isTrue() ? ~(1L << index) : -1L;
    }
    if (modality == Modality.DEFINITELY && !bounds.isUnavoidable()) {
      return false;
    }
    if (open == 0) {
      return bounds.hasConsistentCut() && onMatch.run();
    }
    chooseSplit(open);
    long stillOpen = open;
    return splitter.inHalves(best, () -> settle(stillOpen));
  }

  /** Takes the condition that the fewest splits would decide, as it may close the case soonest. */
  private void chooseSplit(long open) {
    best.clear();
    for (long rest = open; rest != 0; rest &= rest - 1) {
      proposed.clear();
      conditions[Long.numberOfTrailingZeros(rest)].proposeSplits(proposed);
      if (best.weight(0) == 0 || proposed.weight(0) < best.weight(0)) {
        SplitCandidates spare = best;
        best = proposed;
        proposed = spare;
      }
    }
  }
}
