package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.Windows;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm.Binary;
import io.cutcheck.verify.term.GroundTerm.Choice;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Interval arithmetic on terms, one operator at a time through a list of windows. A piece of a
 * local, or a message in flight, is possible in one stretch of windows. So each adds only the
 * changes of its bound from one window to the next, and a sum costs its pieces plus the windows,
 * not their product.
 */
public final class WindowBounds {

  private static final int BATCH = 512;

  private final int size;
  private final Meter meter;
  private final Map<GroundTerm, long[]> ceilings = new IdentityHashMap<>(8);
  private final Map<GroundTerm, long[]> floors = new IdentityHashMap<>(8);
  private final Map<GroundTerm, BitSet> possibleLocals = new IdentityHashMap<>(8);
  private final Run run;
  private final Windows windows;

  // A sliding maximum: the pieces that may yet be the best, and the window in which each is gone.
  private long[] best = new long[16];
  private int[] gone = new int[16];

  public WindowBounds(Run run, Windows windows, Meter meter) {
    this.size = windows.size();
    this.meter = meter;
    this.run = run;
    this.windows = windows;
  }

  /** Whether bounds show the condition to be false in every window. */
  public static boolean refute(GroundTerm condition, Windows windows, Run run, Meter meter) {
    return new WindowBounds(run, windows, meter).possible(condition, windows.occupied()).isEmpty();
  }

  /** The conditions, less those that bounds show to be false in every window. */
  public static List<GroundTerm> possibleAmong(
      List<GroundTerm> conditions, Windows windows, Run run, Meter meter) {
    var bounds = new WindowBounds(run, windows, meter);
    BitSet occupied = windows.occupied();
    return conditions.stream().filter(it -> !bounds.possible(it, occupied).isEmpty()).toList();
  }

  /** Those of the windows in which the condition may be true, as a new set. */
  public BitSet possible(GroundTerm condition, BitSet among) {
    meter.charge(8 + size / 64);
    if (condition instanceof Extreme junction && junction.greatest()) {
      BitSet some = new BitSet();
      junction.operands().forEach(operand -> some.or(possible(operand, among)));
      return some;
    }
    if (condition instanceof Extreme junction) {
      BitSet all = among;
      for (int i = 0; i < junction.operands().size() && (i == 0 || !all.isEmpty()); i++) {
        all = possible(junction.operands().get(i), all);
      }
      return all;
    }
    BitSet possible = possibleLocals.get(condition);
    if (possible == null) {
      long[] ceiling = bound(condition, true);
      long[] words = new long[(size + 63) / 64];
      for (int window = 0; window < size; window++) {
        words[window / 64] |= (ceiling[window] > 0 ? 1L : 0L) << window;
      }
      possible = BitSet.valueOf(words);
      if (condition instanceof Local) {
        possibleLocals.put(condition, possible);
      }
    }
    BitSet both = (BitSet) among.clone();
    both.and(possible);
    return both;
  }

  /** For each window, a bound on the term from above or from below. Shared: only read it. */
  public long[] bound(GroundTerm term, boolean above) {
    Map<GroundTerm, long[]> known = above ? ceilings : floors;
    long[] bounds = known.get(term);
    meter.charge(8 + size);
    if (bounds == null) {
      bounds = compute(term, above);
      if ((long) known.size() * size > CheckerLimits.MOST_REMEMBERED_BOUNDS) {
        known.clear();
      }
      known.put(term, bounds);
    }
    return bounds;
  }

  private long[] compute(GroundTerm term, boolean above) {
    if (term instanceof Local || term instanceof Traffic) {
      return boundOfLinear(List.of(new Part(1, term)), above);
    }
    long[] bounds = new long[size];
    switch (term) {
      case Constant _, Local _, Traffic _ -> Arrays.fill(bounds, term.min());
      case Sum sum -> add(bounds, sum, above);
      case Extreme it -> pick(bounds, it.operands(), it.greatest(), above);
      case Threshold it -> {
        long[] values = bound(it.term(), above == it.reached());
        for (int window = 0; window < size; window++) {
          bounds[window] = values[window] >= it.bound() == it.reached() ? 1 : 0;
        }
      }
      case Choice it -> choose(bounds, it, above);
      case Binary it -> binary(bounds, it, above);
    }
    return bounds;
  }

  /** The parts of a wide sum are seldom shared, so its linear ones are taken together. */
  private void add(long[] bounds, Sum sum, boolean above) {
    Arrays.fill(bounds, sum.constant());
    List<Part> linear = new ArrayList<>();
    for (Part part : sum.parts()) {
      if (sum.parts().size() > 2 && part.isLinear()) {
        linear.add(part);
      } else {
        add(bounds, part.factor(), bound(part.term(), above == part.factor() > 0));
      }
    }
    if (!linear.isEmpty()) {
      add(bounds, 1, boundOfLinear(linear, above));
    }
  }

  /** The totals lie between the bounds of the sum's parts, so any wrapping on the way cancels. */
  private void add(long[] bounds, long factor, long[] values) {
    for (int window = 0; window < size; window++) {
      bounds[window] += factor * values[window];
    }
  }

  private void pick(long[] bounds, List<GroundTerm> operands, boolean greatest, boolean above) {
    Arrays.fill(bounds, greatest ? Long.MIN_VALUE : Long.MAX_VALUE);
    for (GroundTerm operand : operands) {
      long[] values = bound(operand, above);
      for (int window = 0; window < size; window++) {
        bounds[window] =
            greatest
                ? Math.max(bounds[window], values[window])
                : Math.min(bounds[window], values[window]);
      }
    }
  }

  private void choose(long[] bounds, Choice choice, boolean above) {
    pick(bounds, List.of(choice.then(), choice.otherwise()), above, above);
    long[] least = bound(choice.condition(), false);
    long[] most = bound(choice.condition(), true);
    long[] then = bound(choice.then(), above);
    long[] otherwise = bound(choice.otherwise(), above);
    for (int window = 0; window < size; window++) {
      bounds[window] =
          least[window] > 0 ? then[window] : most[window] == 0 ? otherwise[window] : bounds[window];
    }
  }

  private void binary(long[] bounds, Binary binary, boolean above) {
    long[] leftLow = bound(binary.left(), false);
    long[] leftHigh = bound(binary.left(), true);
    long[] rightLow = bound(binary.right(), false);
    long[] rightHigh = bound(binary.right(), true);
    for (int window = 0; window < size; window++) {
      bounds[window] =
          binary
              .operation()
              .bound(above, leftLow[window], leftHigh[window], rightLow[window], rightHigh[window]);
    }
  }

  /**
   * For each window, a bound on a sum of locals and messages. The totals fit 64 bits, as the bounds
   * of their sum do, so any wrapping cancels.
   */
  private long[] boundOfLinear(List<Part> parts, boolean above) {
    long[] changes = new long[size + 1];
    parts.forEach(part -> addChanges(part, above, 1, changes));

    for (int window = 1; window < size; window++) {
      changes[window] += changes[window - 1];
    }
    return changes;
  }

  /**
   * Adds by how much the bound on a linear part changes at each window; or with a {@code sign} of
   * -1 takes that away. The array has one more place than there are windows.
   */
  public void addChanges(Part part, boolean above, int sign, long[] changes) {
    boolean greatest = above == part.factor() > 0;
    long factor = sign * part.factor();
    if (part.term() instanceof Local local && isMonotone(local)) {
      addMonotone(local, factor, greatest, changes);
    } else if (part.term() instanceof Local local) {
      add(local, factor, greatest ? 0 : -1, changes);
    } else {
      add((Traffic) part.term(), factor, greatest, changes);
    }
  }

  private static boolean isMonotone(Local local) {
    long[] values = local.values();
    boolean rises = values[local.first()] == local.min();
    for (int piece = local.first(); piece < local.last(); piece++) {
      if (values[piece] < values[piece + 1] != rises) {
        return false;
      }
    }
    return true;
  }

  /** A counter's best piece is the last that may have come, or else the last that must have. */
  private void addMonotone(Local local, long factor, boolean greatest, long[] changes) {
    meter.charge(3L * local.pieces());
    long[] values = local.values();
    boolean may = values[local.first()] == local.min() == greatest;
    changes[0] += factor * values[local.first()];
    for (int piece = local.first() + 1; piece <= local.last(); piece++) {
      int state = local.states()[piece];
      int window =
          may
              ? windows.mayReach(local.process(), state)
              : windows.mustReach(local.process(), state);
      changes[window] += factor * (values[piece] - values[piece - 1]);
    }
  }

  /** Complementing the values, with a {@code flip} of -1, reverses their order. */
  private void add(Local local, long factor, long flip, long[] changes) {
    meter.charge(3L * local.pieces());
    long[] best = this.best = LongArrays.grow(this.best, local.pieces(), 0);
    int[] gone = this.gone = IntArrays.grow(this.gone, local.pieces(), 0);
    int head = 0;
    int tail = 0;
    long current = 0;
    for (int piece = local.first(), comes = 0; ; piece++) {
      while (tail - head > 1 && gone[head] <= comes) {
        long next = best[head + 1] ^ flip;
        changes[gone[head++]] += factor * (next - current);
        current = next;
      }
      if (comes == size) {
        return;
      }
      long value = local.values()[piece];
      while (tail > head && (best[tail - 1] <= (value ^ flip) || gone[tail - 1] <= comes)) {
        tail--;
      }
      if (tail == head) {
        changes[comes] += factor * (value - current);
        current = value;
      }
      best[tail] = value ^ flip;
      gone[tail++] = windows.mustReach(local.process(), local.end(piece));
      comes = windows.mayReach(local.process(), local.end(piece));
    }
  }

  /** A message may be in flight in one stretch of windows, and surely is in a shorter one. */
  private void add(Traffic traffic, long factor, boolean greatest, long[] changes) {
    meter.charge(6L * traffic.messages().length);
    if (traffic.max() > 0) {
      addThoseOfSign(1, traffic, factor, greatest, changes);
    }
    if (traffic.min() < 0) {
      addThoseOfSign(-1, traffic, factor, !greatest, changes);
    }
  }

  private void addThoseOfSign(int sign, Traffic traffic, long factor, boolean may, long[] changes) {
    int[] messages = traffic.messages();
    long[] weights = traffic.weights();
    int[] places = new int[Math.min(messages.length, BATCH)];
    int[] from = new int[places.length];
    int[] to = new int[places.length];
    for (int start = 0; start < messages.length; start += BATCH) {
      int count = 0;
      for (int at = start, end = Math.min(messages.length, start + BATCH); at < end; at++) {
        places[count] = at;
        from[count] = run.send(messages[at]);
        to[count] = Math.max(0, run.receive(messages[at]));
        count += Long.signum(weights[at]) == sign ? 1 : 0;
      }
      windows.firstWith(run, from, count, may);
      windows.firstWith(run, to, count, !may);
      for (int i = 0; i < count; i++) {
        long amount = factor * weights[places[i]];
        boolean isLost = run.receive(messages[places[i]]) == Run.LOST;
        changes[from[i]] += amount;
        changes[isLost ? size : Math.max(from[i], to[i])] -= amount;
      }
    }
  }
}
