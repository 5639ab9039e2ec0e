package io.cutcheck.detect.search.walk;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.LazyScheduler;
import io.cutcheck.detect.search.program.Monotonicity;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.space.SearchSpace;
import io.cutcheck.query.Schedule;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Looks greedily for a schedule that avoids a formula. Harmless events run at once, risky ones in a
 * planned order, and one that would make the formula true waits until others have made it safe.
 *
 * <p>Running harmless events ahead is dear, and only helps where the plan itself would turn true.
 * So until then, and again once nothing has waited for a while, it just follows the plan.
 */
public final class GreedyScheduler {
  private static final long WORK_PER_EVENT = 64;
  private static final long LEAST_WORK = 1 << 22;

  /**
   * Starting to run ahead visits each lane, so it goes on for so many places of the plan for each.
   */
  private static final int PLACES_AHEAD = 2;

  private static final int PLACES_PER_LOOK = 64;

  private final SearchSpace space;
  private final BitSet effective;
  private final FalseCutWalker stepper;
  private final BitSet risky;
  private final int[] due;
  private final IntArrayList waiting = new IntArrayList();
  private final IntArrayList made;
  private long tries;

  private GreedyScheduler(Program program, Monotonicity monotonicity) {
    risky = monotonicity.risky();
    effective = monotonicity.effective();
    space = program.space();
    made = new IntArrayList(space.moves());
    stepper = new FalseCutWalker(program, risky, made::add);
    due = space.least();
  }

  /**
   * The program must not be projected. It tells its steps and, if it fails, at which cut it ended.
   */
  public static Optional<Supplier<Schedule>> avoid(
      Program program, boolean eagerly, Consumer<int[]> deadEnds, LongConsumer steps) {
    Monotonicity monotonicity = new Monotonicity(program);
    EventOrder order = program.space().order();
    int[] plan = eagerly ? LazyScheduler.asNeededBy(order, monotonicity.helpful()) : order.sweep();
    return new GreedyScheduler(program, monotonicity).follow(plan, deadEnds, steps);
  }

  /** As {@link #avoid}, with a topological order of all events for its plan. */
  public static Optional<Supplier<Schedule>> along(Program program, int[] events) {
    return new GreedyScheduler(program, new Monotonicity(program)).follow(events, _ -> {}, _ -> {});
  }

  /** The plan gives the event at each place of a topological order. Empty if no way was found. */
  private Optional<Supplier<Schedule>> follow(
      int[] plan, Consumer<int[]> deadEnds, LongConsumer steps) {
    CutWalker walker = stepper.walker();
    if (walker.isTrue()) {
      return Optional.empty();
    }
    for (int place = whileFalse(plan, 0); place < plan.length; ) {
      place = whileFalse(plan, runningAhead(plan, place));
    }
    steps.accept(walker.work() + tries);
    int[] cut = walker.positions();
    if (Arrays.equals(cut, space.greatest())) {
      return Optional.of(() -> space.order().schedule(made.elements()));
    }
    Arrays.setAll(cut, process -> cut[process] - space.order().events().first(process));
    deadEnds.accept(cut);
    return Optional.empty();
  }

  /** Makes the plan's moves from this place on, and returns that of the first that turns true. */
  private int whileFalse(int[] plan, int from) {
    CutWalker walker = stepper.walker();
    walker.forget();
    for (int place = from; place < plan.length; place++) {
      int move = plan[place];
      int lane = space.laneOf(move);
      if (move < walker.position(lane)) {
        continue;
      }
      if (effective.get(move)) {
        walker.place(lane, move + 1);
        if (risky.get(move) && (isSpent() || walker.isTrue())) {
          walker.undo(0);
          return place;
        }
        walker.forget();
      } else {
        walker.skip(lane);
      }
      made.add(move);
    }
    return plan.length;
  }

  /** Returns a place before which all moves are made, or else the plan's end. */
  private int runningAhead(int[] plan, int from) {
    stepper.start();
    int calmFrom = from;
    for (int place = from; place < plan.length; place++) {
      if (waiting.isEmpty() && place - calmFrom > PLACES_AHEAD * space.lanes()) {
        return place;
      }
      if ((place - from + 1) % (PLACES_PER_LOOK * space.lanes()) == 0 && stepper.isAtDeadEnd()) {
        break;
      }
      if (risky.get(plan[place]) && !isSpent()) {
        offer(plan[place]);
        calmFrom = waiting.isEmpty() ? calmFrom : place;
      }
    }
    return plan.length;
  }

  private void offer(int move) {
    int lane = space.laneOf(move);
    boolean waits = isBehind(lane);
    due[lane] = move + 1;
    if (!waits && step(lane)) {
      while (retry() && !isSpent()) {
        waiting.removeIf((int other) -> !isBehind(other));
      }
    } else if (!waits) {
      waiting.add(lane);
    }
  }

  private boolean isSpent() {
    return stepper.walker().work() + tries >= LEAST_WORK + WORK_PER_EVENT * space.moves();
  }

  private boolean retry() {
    boolean moved = false;
    for (int index = 0; index < waiting.size(); index++) {
      moved |= step(waiting.getInt(index));
    }
    return moved;
  }

  private boolean isBehind(int lane) {
    return stepper.walker().position(lane) < due[lane];
  }

  private boolean step(int lane) {
    tries++;
    boolean moved = stepper.step(lane);
    if (moved) {
      stepper.walker().forget();
    }
    return moved;
  }
}
