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
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/**
 * Looks greedily for a schedule that avoids a formula. Harmless events run at once, risky ones in a
 * planned order, and one that would make the formula true waits until others have made it safe.
 */
public final class GreedyScheduler {
  private static final long WORK_PER_EVENT = 64;
  private static final long LEAST_WORK = 1 << 22;

  private final SearchSpace space;
  private final FalseCutWalker stepper;
  private final BitSet risky;
  private final int[] due;
  private final IntArrayList waiting = new IntArrayList();
  private final IntArrayList made;
  private long tries;

  private GreedyScheduler(Program program, BitSet risky) {
    this.risky = risky;
    space = program.space();
    made = new IntArrayList(space.moves());
    stepper = new FalseCutWalker(program, risky, made::add);
    due = space.least();
  }

  /** The program must not be projected. Each attempt that fails tells at which cut it ended. */
  public static Optional<Supplier<Schedule>> avoid(Program program, Consumer<int[]> deadEnds) {
    Monotonicity monotonicity = new Monotonicity(program);
    BitSet risky = monotonicity.risky();
    EventOrder order = program.space().order();
    return new GreedyScheduler(program, risky)
        .follow(order::eventAt, deadEnds)
        .or(
            () ->
                new GreedyScheduler(program, risky)
                    .follow(IntArrayList.wrap(asNeeded(order, monotonicity))::getInt, deadEnds));
  }

  /** As {@link #avoid}, with a topological order of all events for its plan. */
  public static Optional<Supplier<Schedule>> along(Program program, int[] events) {
    BitSet risky = new Monotonicity(program).risky();
    return new GreedyScheduler(program, risky).follow(index -> events[index], _ -> {});
  }

  /** Each event as late as it can be: when one that leads away from true needs it. */
  private static int[] asNeeded(EventOrder order, Monotonicity monotonicity) {
    LazyScheduler lazy = new LazyScheduler(order);
    for (int rank = 0; rank < order.openCount(); rank++) {
      if (monotonicity.mayMakeFalse(order.eventAt(rank))) {
        lazy.runThrough(order.eventAt(rank), _ -> {});
      }
    }
    return lazy.finish();
  }

  /** The plan gives the event at each place of a topological order. Empty if no way was found. */
  private Optional<Supplier<Schedule>> follow(IntUnaryOperator plan, Consumer<int[]> deadEnds) {
    if (!stepper.start()) {
      return Optional.empty();
    }
    CutWalker walker = stepper.walker();
    long limit = LEAST_WORK + WORK_PER_EVENT * space.moves();
    for (int index = 0; index < space.moves(); index++) {
      int move = plan.applyAsInt(index);
      if (!risky.get(move) || walker.work() + tries >= limit) {
        continue;
      }
      int lane = space.laneOf(move);
      boolean waits = isBehind(lane);
      due[lane] = move + 1;
      if (!waits && step(lane)) {
        while (retry() && walker.work() + tries < limit) {
          waiting.removeIf((int other) -> !isBehind(other));
        }
      } else if (!waits) {
        waiting.add(lane);
      }
    }
    int[] cut = walker.positions();
    if (Arrays.equals(cut, space.greatest())) {
      return Optional.of(() -> space.order().schedule(made.elements()));
    }
    Arrays.setAll(cut, process -> cut[process] - space.order().events().first(process));
    deadEnds.accept(cut);
    return Optional.empty();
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
