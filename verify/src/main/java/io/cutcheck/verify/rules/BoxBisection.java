package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.Windows;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.RangeBounds;
import io.cutcheck.verify.term.SmallSupport;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * Shows that a condition on a few processes is false in some windows, by halving the boxes of
 * states in which its bounds leave it open. All boxes of one round are evaluated together. The
 * order of events plays no part.
 */
final class BoxBisection {
  /** It gives up after this many boxes for each one given and each change of the condition. */
  private static final int PATIENCE = 16;

  /** Scanning so many stretches counts as one box. */
  private static final int STRETCHES_A_BOX = 16;

  private final int[] processes;

  /** By process, the states at which the condition may change. */
  private final int[][] breakpoints;

  /** By process and box, the first and the last of its stretches between breakpoints. */
  private int[][] first;

  private int[][] last;
  private int size;
  private long scanned;
  private final Map<Local, long[]> byStretch = new IdentityHashMap<>(8);

  private BoxBisection(SmallSupport support, Windows windows, BitSet open) {
    processes = support.processes();
    size = open.cardinality();
    breakpoints = new int[processes.length][];
    first = new int[processes.length][];
    last = new int[processes.length][];
    for (int axis = 0; axis < processes.length; axis++) {
      breakpoints[axis] = SmallSupport.breakpoints(support.locals(), processes[axis]);
      int process = processes[axis];
      first[axis] = stretches(state -> windows.mustReach(process, state), open, breakpoints[axis]);
      last[axis] = stretches(state -> windows.mayReach(process, state), open, breakpoints[axis]);
    }
  }

  /** The condition must not count messages. */
  static boolean refutes(
      GroundTerm condition, SmallSupport support, Windows windows, BitSet open, Meter meter) {
    BoxBisection round = new BoxBisection(support, windows, open);
    long left =
        (long) PATIENCE
            * (round.size + Stream.of(round.breakpoints).mapToInt(it -> it.length).sum());
    BitSet possible = new BitSet();
    possible.set(0, round.size);
    while (!possible.isEmpty()) {
      if (!round.halve(possible) || (left -= round.size) < round.scanned / STRETCHES_A_BOX) {
        return false;
      }
      meter.charge(4L * round.size * round.processes.length);
      BitSet all = new BitSet();
      all.set(0, round.size);
      possible = round.new Bounds(meter).possible(condition, all);
    }
    return true;
  }

  private int[] stretches(IntUnaryOperator firstWindow, BitSet open, int[] starts) {
    int[] found = new int[size];
    for (int box = open.nextSetBit(0), i = 0, stretch = 0;
        box >= 0;
        box = open.nextSetBit(box + 1)) {
      while (stretch + 1 < starts.length && firstWindow.applyAsInt(starts[stretch + 1]) <= box) {
        stretch++;
      }
      found[i++] = stretch;
    }
    return found;
  }

  /** Replaces the boxes by the halves of the open ones. False if one of those is a single point. */
  private boolean halve(BitSet open) {
    int[][] newFirst = new int[processes.length][2 * open.cardinality()];
    int[][] newLast = new int[processes.length][2 * open.cardinality()];
    size = 0;
    for (int box = open.nextSetBit(0); box >= 0; box = open.nextSetBit(box + 1), size += 2) {
      int widest = 0;
      for (int axis = 0; axis < processes.length; axis++) {
        newFirst[axis][size] = newFirst[axis][size + 1] = first[axis][box];
        newLast[axis][size] = newLast[axis][size + 1] = last[axis][box];
        if (last[axis][box] - first[axis][box] > last[widest][box] - first[widest][box]) {
          widest = axis;
        }
      }
      if (last[widest][box] == first[widest][box]) {
        return false;
      }
      newLast[widest][size] = (first[widest][box] + last[widest][box]) >>> 1;
      newFirst[widest][size + 1] = newLast[widest][size] + 1;
    }
    first = newFirst;
    last = newLast;
    return true;
  }

  private final class Bounds extends RangeBounds {
    Bounds(Meter meter) {
      super(BoxBisection.this.size, meter);
    }

    @Override
    protected long[] boundOfLinear(List<Part> parts, boolean above) {
      long[] bounds = new long[size];
      for (Part part : parts) {
        add((Local) part.term(), part.factor(), above == part.factor() > 0, bounds);
      }
      return bounds;
    }

    private void add(Local local, long factor, boolean greatest, long[] bounds) {
      int axis = Arrays.binarySearch(processes, local.process());
      long[] values = byStretch.computeIfAbsent(local, _ -> valuesAt(breakpoints[axis], local));
      long work = 0;
      for (int box = 0; box < size; box++) {
        long extreme = values[first[axis][box]];
        for (int stretch = first[axis][box] + 1; stretch <= last[axis][box]; stretch++, work++) {
          extreme =
              greatest ? Math.max(extreme, values[stretch]) : Math.min(extreme, values[stretch]);
        }
        bounds[box] += factor * extreme;
      }
      meter.charge(work);
      scanned += work;
    }
  }

  private static long[] valuesAt(int[] states, Local local) {
    long[] values = new long[states.length];
    for (int i = 0, piece = local.first(); i < states.length; i++) {
      piece += local.end(piece) <= states[i] ? 1 : 0;
      values[i] = local.values()[piece];
    }
    return values;
  }
}
