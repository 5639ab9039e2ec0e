package io.cutcheck.detect.search.boxes;

import io.cutcheck.detect.search.ledger.SearchUnit;
import io.cutcheck.detect.search.ledger.SplitPath;
import io.cutcheck.detect.search.ledger.UnitResult;
import io.cutcheck.detect.search.ledger.WorkTotals;
import io.cutcheck.detect.search.space.SearchBox;
import io.cutcheck.detect.search.space.SearchSpace;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Runs one unit, depth first, so that its memory is its depth. */
public final class UnitRunner {
  private final SearchBox box;
  private final BoxExaminer examiner;
  private final IntArrayList splits = new IntArrayList();
  private final LongArrayList marks = new LongArrayList();

  private UnitRunner(SearchSpace space, BoxExaminer examiner) {
    this.box = new SearchBox(space);
    this.examiner = examiner;
  }

  /** The examiner must be new, or the steps would depend on what it had seen before. */
  public static UnitResult run(
      SearchSpace space, BoxExaminer examiner, SearchUnit unit, SafePoint safePoint) {
    UnitRunner explorer = new UnitRunner(space, examiner);
    UnitResult.End end = explorer.explore(unit, Meter.of(Long.MAX_VALUE, safePoint));
    WorkTotals tally = new WorkTotals(explorer.steps(), examiner.dropped(), examiner.cuts());
    return new UnitResult(unit.serial(), tally, end);
  }

  private UnitResult.End explore(SearchUnit unit, Meter meter) {
    for (int depth = 0; depth < unit.path().depth(); depth++) {
      descend(unit.path().splitAt(depth));
    }
    long limit = steps() + unit.stepLimit();
    do {
      meter.charge(steps() - meter.used());
      int answer = examiner.examine(box);
      if (answer == BoxExaminer.FOUND) {
        return new UnitResult.Found(examiner.witness());
      } else if (answer != BoxExaminer.COVERED) {
        descend(SplitPath.split(answer, false));
      } else if (!moveOn(unit.floor())) {
        return new UnitResult.Covered();
      }
    } while (steps() < limit);
    return new UnitResult.Stopped(new SplitPath(splits.toIntArray()));
  }

  private void descend(int split) {
    splits.push(split);
    marks.push(box.mark());
    box.narrow(SplitPath.moveOf(split), SplitPath.isWith(split));
  }

  private boolean moveOn(int floor) {
    while (splits.size() > floor) {
      int split = splits.popInt();
      box.undo(marks.popLong());
      if (!SplitPath.isWith(split)) {
        descend(SplitPath.split(SplitPath.moveOf(split), true));
        return true;
      }
    }
    return false;
  }

  private long steps() {
    return box.work() + examiner.steps();
  }
}
