package io.cutcheck.detect.search.walk;

import io.cutcheck.detect.search.program.Distance;
import io.cutcheck.detect.search.program.Leanings;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.space.Space;
import io.cutcheck.query.Schedule;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Looks for a schedule that avoids a formula, where plain {@link Steering} has got stuck. It takes
 * the earliest move that keeps the formula false. At a dead end it retreats, further each time, and
 * until it is past that point prefers the moves that lead away from true, with some noise.
 */
public final class Retreats {
  private static final int TRIES_PER_DOUBLING = 4;

  private final Stepper stepper;
  private final Walker walker;
  private final Distance distance;
  private final int[] ranks;
  private final int[] greatest;
  private final long[] candidates;
  private final IntArrayList stepped = new IntArrayList();
  private final IntArrayList marks = new IntArrayList();
  private final Random random = new Random(0);
  private long steps;

  private Retreats(Program program, BitSet risky) {
    Space space = program.space();
    stepper = new Stepper(program, risky);
    walker = stepper.walker();
    distance = walker.distance(program);
    ranks = space.ranks();
    greatest = space.greatest();
    candidates = new long[space.lanes()];
  }

  public static Optional<Supplier<Schedule>> avoid(Program program, long budget) {
    BitSet risky = new Leanings(program).risky();
    Retreats retreats = new Retreats(program, risky);
    if (!retreats.run(risky.cardinality(), budget)) {
      return Optional.empty();
    }
    int[] lanes = retreats.stepped.toIntArray();
    return Optional.of(() -> Schedules.replay(program, risky, lanes));
  }

  private boolean run(int length, long budget) {
    if (!stepper.start()) {
      return false;
    }
    int furthest = -1;
    int failures = 0;
    while (stepped.size() < length && steps + walker.work() < budget) {
      Interrupts.check();
      int mark = walker.mark();
      int lane = stepped.size() <= furthest ? stepAway() : stepEarliest();
      if (lane >= 0) {
        stepped.push(lane);
        marks.push(mark);
      } else if (stepped.isEmpty()) {
        return false;
      } else {
        failures = stepped.size() > furthest ? 0 : failures + 1;
        furthest = Math.max(furthest, stepped.size());
        int reach = Math.min(stepped.size(), 2 << Math.min(20, failures / TRIES_PER_DOUBLING));
        int kept = stepped.size() - 1 - random.nextInt(reach);
        walker.undo(marks.getInt(kept));
        stepped.size(kept);
        marks.size(kept);
      }
    }
    return stepped.size() == length;
  }

  private int stepEarliest() {
    int count = 0;
    for (int lane = 0; lane < greatest.length; lane++) {
      if (walker.position(lane) < greatest[lane]) {
        candidates[count++] = (long) ranks[walker.position(lane)] << Integer.SIZE | lane;
      }
    }
    while (count > 0) {
      int earliest = 0;
      for (int index = 1; index < count; index++) {
        earliest = candidates[index] < candidates[earliest] ? index : earliest;
      }
      steps += 1 + count / 2;
      int lane = (int) candidates[earliest];
      if (stepper.step(lane)) {
        return lane;
      }
      candidates[earliest] = candidates[--count];
    }
    return -1;
  }

  private int stepAway() {
    int best = -1;
    double bestScore = 0;
    int mark = walker.mark();
    for (int lane = 0; lane < greatest.length; lane++) {
      steps += 2;
      if (stepper.step(lane)) {
        steps += 8 + distance.cost();
        double score = distance.get() + random.nextDouble();
        if (best < 0 || score > bestScore) {
          best = lane;
          bestScore = score;
        }
        walker.undo(mark);
      }
    }
    return best >= 0 && stepper.step(best) ? best : -1;
  }
}
