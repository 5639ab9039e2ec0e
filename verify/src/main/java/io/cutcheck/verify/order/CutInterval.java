package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Optional;

/** The consistent cuts from a least to a greatest one. The arrays are never changed. */
public record CutInterval(HappenedBefore order, int[] lower, int[] upper) {
  public static CutInterval whole(HappenedBefore order) {
    int[] full = new int[order.processes()];
    Arrays.setAll(full, process -> order.first(process + 1) - order.first(process));
    return new CutInterval(order, new int[full.length], full);
  }

  public Run run() {
    return order.run();
  }

  /** The cuts that have these events, if there are any. */
  public Optional<CutInterval> with(Meter meter, int... events) {
    return moved(true, CutConstraint.NONE, meter, events);
  }

  /** The cuts that have none of these events, if there are any. */
  public Optional<CutInterval> without(Meter meter, int... events) {
    return moved(false, CutConstraint.NONE, meter, events);
  }

  /** The cuts that have each process of the run between these two states, if there are any. */
  public Optional<CutInterval> between(int[] least, int[] greatest, Meter meter) {
    IntArrayList inside = new IntArrayList();
    IntArrayList outside = new IntArrayList();
    for (int process = 0; process < order.tickProcess(); process++) {
      if (least[process] > lower[process]) {
        inside.add(order.first(process) + least[process] - 1);
      }
      if (greatest[process] < upper[process]) {
        outside.add(order.first(process) + greatest[process]);
      }
    }
    return with(meter, inside.toIntArray()).flatMap(it -> it.without(meter, outside.toIntArray()));
  }

  /** An interval that still has all the cuts that meet the constraint; nothing if none does. */
  public Optional<CutInterval> satisfying(CutConstraint constraint, Meter meter) {
    return moved(true, constraint, meter).flatMap(it -> it.moved(false, constraint, meter));
  }

  private Optional<CutInterval> moved(
      boolean up, CutConstraint constraint, Meter meter, int... events) {
    var cut = new CausalClosure(this, up, allProcesses(), constraint.neverInFlight(), meter);
    for (int event : events) {
      cut.pass(event);
    }
    return constraint.settle(cut)
        ? Optional.of(new CutInterval(order, up ? cut.cut() : lower, up ? upper : cut.cut()))
        : Optional.empty();
  }

  /** How many events are in some of the cuts and not in all. */
  public long width() {
    long width = 0;
    for (int process = 0; process < lower.length; process++) {
      width += width(process);
    }
    return width;
  }

  public int width(int process) {
    return upper[process] - lower[process];
  }

  public boolean isWhole() {
    return width() == order.first(order.processes());
  }

  int[] allProcesses() {
    int[] all = new int[lower.length];
    for (int process = 0; process < all.length; process++) {
      all[process] = process;
    }
    return all;
  }
}
