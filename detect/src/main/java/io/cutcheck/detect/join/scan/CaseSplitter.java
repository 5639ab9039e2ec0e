package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.interval.NameCursor;
import io.cutcheck.detect.join.interval.SplitCandidates;
import io.cutcheck.detect.order.CutBounds;

/** Runs a stage on part of the present case, or on both its halves, the earlier first. */
final class CaseSplitter {
  /** Deeper than this, a case depends on too much of the cut for splitting to end soon. */
  private static final int MOST_DEPTH = 300;

  private static final int MOST_PROCESSES = 20;
  private static final int SPLIT_COST = 12;

  private final ScalarCompiler scope;
  private final CutBounds bounds;
  private final StepAccount steps;
  private int depth;

  CaseSplitter(ScalarCompiler scope) {
    this.scope = scope;
    this.bounds = scope.context().bounds();
    this.steps = scope.context().steps();
  }

  /** Splits at the best candidate of this scope's level, which must exist. */
  boolean inHalves(SplitCandidates candidates, Stage stage) {
    int level = scope.level();
    if (candidates.weight(level) == 0
        || depth > MOST_DEPTH
        || bounds.assumedProcesses() > MOST_PROCESSES) {
      throw new JoinAbandoned();
    }
    NameCursor cursor = candidates.cursor(level);
    int process = candidates.process(level);
    int state = candidates.state(level);
    steps.charge(SPLIT_COST);
    depth++;
    boolean stop =
        within(cursor, process, 0, state - 1, stage)
            || within(cursor, process, state, Integer.MAX_VALUE, stage);
    depth--;
    return stop;
  }

  /** Narrows a past state's range, or with no cursor the cut, to these states of the process. */
  boolean within(NameCursor cursor, int process, int from, int to, Stage stage) {
    steps.charge(2);
    int mark = bounds.mark();
    boolean stop;
    if (cursor == null) {
      stop = bounds.assume(process, from, to) && stage.run();
    } else {
      int oldFrom = cursor.from();
      int oldTo = cursor.to();
      cursor.setRange(Math.max(from, oldFrom), Math.min(to, oldTo));
      // The join needs only some state of the range to be in the cut, and the first asks least.
      stop =
          cursor.from() <= cursor.to()
              && (!scope.isOutermost() || bounds.assume(process, cursor.from(), Integer.MAX_VALUE))
              && stage.run();
      cursor.setRange(oldFrom, oldTo);
    }
    bounds.undoTo(mark);
    return stop;
  }
}
