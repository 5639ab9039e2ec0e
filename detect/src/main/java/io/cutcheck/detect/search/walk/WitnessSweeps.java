package io.cutcheck.detect.search.walk;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.search.program.Monotonicity;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.query.meter.Meter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Looks for a true cut along a few ways through an order. The program must not be projected. */
public final class WitnessSweeps {
  private static final long WORK_PER_EVENT = 64;
  private static final long LEAST_WORK = 1 << 22;

  private WitnessSweeps() {}

  /** The first true cut of the order's own sweep. */
  public static Optional<int[]> plain(Program program, Meter meter) {
    CutWalker walker = new CutWalker(program);
    Optional<int[]> cut = ownSweep(program, walker, program.effects().moves(), meter.remaining());
    meter.charge(walker.work() + 1);
    return cut;
  }

  /**
   * The order's own sweep; then one that puts off all events that can't make the formula true; then
   * one backwards that keeps those events in for as long as it can.
   */
  public static Optional<int[]> several(Program program) {
    long limit = LEAST_WORK + WORK_PER_EVENT * program.space().moves();
    Monotonicity monotonicity = new Monotonicity(program);
    return ownSweep(program, new CutWalker(program), monotonicity.effective(), limit)
        .or(() -> sweep(program, new CutWalker(program), true, monotonicity.risky(), limit))
        .or(() -> sweep(program, new CutWalker(program), false, monotonicity.helpful(), limit));
  }

  /** The risky events after which the order's own sweep is true; none if too many are risky. */
  public static List<Integer> turns(Program program, int most) {
    BitSet risky = new Monotonicity(program).risky();
    EventOrder order = program.space().order();
    CutWalker walker = new CutWalker(program);
    long limit = risky.cardinality() > most ? 0 : LEAST_WORK + WORK_PER_EVENT * order.openCount();
    List<Integer> turns = new ArrayList<>();
    for (int rank = 0; rank < order.openCount() && walker.work() < limit; rank++) {
      int event = order.eventAt(rank);
      walker.place(order.events().processOf(event), event + 1);
      walker.forget();
      if (risky.get(event) && walker.isTrue()) {
        turns.add(event);
      }
    }
    return turns;
  }

  /** What an event needs has a lower rank, so unless there are groups no edge need be followed. */
  private static Optional<int[]> ownSweep(
      Program program, CutWalker walker, BitSet effective, long limit) {
    EventOrder order = program.space().order();
    if (order.hasGroups()) {
      return sweep(program, walker, true, effective, limit);
    }
    boolean found = walker.isTrue();
    for (int rank = 0; rank < order.openCount() && !found; rank++) {
      int event = order.eventAt(rank);
      if (effective.get(event) && walker.work() < limit) {
        walker.place(order.events().processOf(event), event + 1);
        walker.forget();
        found = walker.isTrue();
      }
    }
    return found ? Optional.of(program.space().cutAt(walker.positions())) : Optional.empty();
  }

  private static Optional<int[]> sweep(
      Program program, CutWalker walker, boolean forwards, BitSet chosen, long limit) {
    EventOrder order = program.space().order();
    if (!forwards) {
      int[] greatest = program.space().greatest();
      for (int lane = 0; lane < greatest.length; lane++) {
        walker.place(lane, greatest[lane]);
      }
    }
    int count = order.openCount();
    boolean found = walker.isTrue();
    for (int index = 0; index < count && !found && walker.work() < limit; index++) {
      int event = order.eventAt(forwards ? index : count - 1 - index);
      if (chosen.get(event) && walker.has(event) != forwards) {
        walker.reach(event, forwards);
        walker.forget();
        found = walker.isTrue();
      }
    }
    return found ? Optional.of(program.space().cutAt(walker.positions())) : Optional.empty();
  }
}
