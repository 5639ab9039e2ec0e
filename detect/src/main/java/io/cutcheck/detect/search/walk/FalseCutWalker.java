package io.cutcheck.detect.search.walk;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.LazyScheduler;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.space.SearchSpace;
import io.cutcheck.query.Schedule;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Walks through false cuts only, one risky move at a time, and after each makes every harmless move
 * that it can. The space must have no cycles.
 */
public final class FalseCutWalker {
  private final SearchSpace space;

  private final BitSet risky;
  private final int[] greatest;
  private final CutWalker walker;
  private final IntConsumer onMove;
  private final IntArrayList woken = new IntArrayList();
  private Edges neededBy;

  /**
   * @param risky the moves that may make the formula true
   */
  public FalseCutWalker(Program program, BitSet risky) {
    this(program, risky, _ -> {});
  }

  FalseCutWalker(Program program, BitSet risky, IntConsumer onMove) {
    this.space = program.space();

    this.risky = risky;
    this.greatest = space.greatest();
    this.walker = new CutWalker(program);
    this.onMove = onMove;
  }

  /** The whole run's schedule in which such a walker steps these lanes in turn. */
  public static Schedule replay(Program program, BitSet risky, int[] lanes) {
    SearchSpace space = program.space();
    LazyScheduler lazy = new LazyScheduler(space.order());
    FalseCutWalker stepper =
        new FalseCutWalker(program, risky, move -> lazy.runThrough(space.eventOf(move), _ -> {}));
    boolean avoids = stepper.start();
    for (int lane : lanes) {
      avoids &= stepper.step(lane);
      stepper.walker().forget();
    }
    if (!avoids) {
      throw new IllegalStateException("an avoiding schedule could not be repeated");
    }
    return space.order().schedule(lazy.finish());
  }

  public CutWalker walker() {
    return walker;
  }

  /** Makes the first harmless moves, unless the least cut is true. */
  public boolean start() {
    if (walker.isTrue()) {
      return false;
    }
    for (int lane = 0; lane < greatest.length; lane++) {
      woken.push(lane);
    }
    runHarmless();
    return true;
  }

  /** Makes the lane's next move, unless that is not allowed yet or leads to a true cut. */
  public boolean step(int lane) {
    int move = walker.position(lane);
    if (!tryMove(lane)) {
      return false;
    }
    made(move, move + 1);
    woken.push(lane);
    runHarmless();
    return true;
  }

  /** Whether no lane can step. */
  boolean isAtDeadEnd() {
    int mark = walker.mark();
    boolean stuck = IntStream.range(0, greatest.length).noneMatch(this::tryMove);
    walker.undo(mark);
    return stuck;
  }

  private boolean tryMove(int lane) {
    int move = walker.position(lane);
    if (move == greatest[lane] || !walker.allows(move)) {
      return false;
    }
    int mark = walker.mark();
    walker.place(lane, move + 1);
    if (walker.isTrue()) {
      walker.undo(mark);
      return false;
    }
    return true;
  }

  private void runHarmless() {
    while (!woken.isEmpty()) {
      int lane = woken.popInt();
      int from = walker.position(lane);
      int to = from;
      while (to < greatest[lane] && !risky.get(to) && walker.allows(to)) {
        to++;
      }
      if (to > from) {
        walker.place(lane, to);
        made(from, to);
      }
    }
  }

  private void made(int from, int to) {
    for (int move = from; move < to; move++) {
      onMove.accept(move);
    }
    if (neededBy == null) {
      neededBy = space.neededBy();
    }
    for (int edge = neededBy.first(from), end = neededBy.first(to); edge < end; edge++) {
      int waiting = neededBy.target(edge);
      if (walker.position(space.laneOf(waiting)) == waiting) {
        woken.push(space.laneOf(waiting));
      }
    }
  }
}
