package io.cutcheck.detect.search.boxes;

import io.cutcheck.detect.search.ledger.Outcome;
import io.cutcheck.detect.search.ledger.Path;
import io.cutcheck.detect.search.ledger.Tally;
import io.cutcheck.detect.search.ledger.Unit;
import io.cutcheck.detect.search.space.Box;
import io.cutcheck.detect.search.space.Space;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Runs one unit, depth first, so that its memory is its depth. */
public final class Explorer {
  private final Box box;
  private final Judge judge;
  private final IntArrayList splits = new IntArrayList();
  private final LongArrayList marks = new LongArrayList();

  private Explorer(Space space, Judge judge) {
    this.box = new Box(space);
    this.judge = judge;
  }

  /** The judge must be new, or the steps would depend on what it had seen before. */
  public static Outcome run(Space space, Judge judge, Unit unit, SafePoint safePoint) {
    Explorer explorer = new Explorer(space, judge);
    Outcome.End end = explorer.explore(unit, Meter.of(Long.MAX_VALUE, safePoint));
    Tally tally = new Tally(explorer.steps(), judge.dropped(), judge.cuts());
    return new Outcome(unit.serial(), tally, end);
  }

  private Outcome.End explore(Unit unit, Meter meter) {
    for (int depth = 0; depth < unit.path().depth(); depth++) {
      descend(unit.path().splitAt(depth));
    }
    long limit = steps() + unit.stepLimit();
    do {
      meter.charge(steps() - meter.used());
      int answer = judge.examine(box);
      if (answer == Judge.FOUND) {
        return new Outcome.Found(judge.witness());
      } else if (answer != Judge.COVERED) {
        descend(Path.split(answer, false));
      } else if (!moveOn(unit.floor())) {
        return new Outcome.Covered();
      }
    } while (steps() < limit);
    return new Outcome.Stopped(new Path(splits.toIntArray()));
  }

  private void descend(int split) {
    splits.push(split);
    marks.push(box.mark());
    box.narrow(Path.moveOf(split), Path.isWith(split));
  }

  private boolean moveOn(int floor) {
    while (splits.size() > floor) {
      int split = splits.popInt();
      box.undo(marks.popLong());
      if (!Path.isWith(split)) {
        descend(Path.split(Path.moveOf(split), true));
        return true;
      }
    }
    return false;
  }

  private long steps() {
    return box.work() + judge.steps();
  }
}
