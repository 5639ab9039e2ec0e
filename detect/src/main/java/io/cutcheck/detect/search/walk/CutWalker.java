package io.cutcheck.detect.search.walk;

import io.cutcheck.detect.search.program.DistanceToTrue;
import io.cutcheck.detect.search.program.IncrementalEvaluator;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.space.CutCursor;
import io.cutcheck.query.meter.Meter;
import java.util.function.IntUnaryOperator;

/** A movable cut, starting at the least one, that keeps track of the formula's value. */
public final class CutWalker {
  private final CutCursor cursor;
  private final IncrementalEvaluator evaluator;
  private final int[] evaluated;

  private final Meter meter;

  public CutWalker(Program program) {
    meter = Meter.of(Long.MAX_VALUE, program.safePoint());
    cursor = CutCursor.atLeast(program.space());
    evaluator = new IncrementalEvaluator(program);
    evaluated = cursor.positions();
  }

  public int position(int lane) {
    return cursor.position(lane);
  }

  public int[] positions() {
    return cursor.positions();
  }

  /** Also passes the safe point, so every walk can be paused or cancelled. */
  public boolean isTrue() {
    meter.charge(work() - meter.used());
    return evaluator.isTrue();
  }

  /** See {@link CutCursor#place}. */
  public void place(int lane, int position) {
    cursor.place(lane, position);
    follow(lane);
  }

  /** Makes the lane's next move, which has no effect, for good. */
  void skip(int lane) {
    cursor.settleAt(lane, ++evaluated[lane]);
  }

  /** Goes to any cut, for good, and settles the formula there. */
  public void jumpTo(IntUnaryOperator positionOfLane) {
    for (int lane = 0; lane < evaluated.length; lane++) {
      int position = positionOfLane.applyAsInt(lane);
      if (position != position(lane)) {
        place(lane, position);
      }
    }
    forget();
    isTrue();
  }

  public int mark() {
    return cursor.mark();
  }

  public void undo(int mark) {
    for (int change = mark() - 1; change >= mark; change--) {
      int lane = cursor.laneOfChange(change);
      cursor.undo(change);
      follow(lane);
    }
  }

  public void forget() {
    cursor.forget();
  }

  public long work() {
    return cursor.work() + evaluator.work();
  }

  DistanceToTrue distance(Program program) {
    return new DistanceToTrue(program, evaluator);
  }

  boolean has(int move) {
    return cursor.has(move);
  }

  boolean allows(int move) {
    return cursor.allows(move);
  }

  /** Goes to the nearest cut that has the move, or to the nearest that lacks it. */
  void reach(int move, boolean with) {
    int mark = mark();
    if (with) {
      cursor.include(move);
    } else {
      cursor.exclude(move);
    }
    for (int change = mark; change < mark(); change++) {
      follow(cursor.laneOfChange(change));
    }
  }

  private void follow(int lane) {
    evaluator.shift(evaluated[lane], cursor.position(lane));
    evaluated[lane] = cursor.position(lane);
  }
}
