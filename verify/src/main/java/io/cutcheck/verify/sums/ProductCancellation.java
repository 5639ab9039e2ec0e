package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Binary;
import io.cutcheck.verify.term.GroundTerm.Choice;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.SmallSupport;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds out whether many small non-linear parts add up to a linear sum, as in a conservation law
 * that is stated key by key. A function of a few processes' states is a polynomial in "event e is
 * in the cut", with one event of a process in each product. Its coefficients are the function's
 * mixed differences on the grid of states where it can change.
 */
final class ProductCancellation {
  private static final int MOST_PROCESSES = 4;
  private static final int MOST_POINTS = 1024;

  private final Run run;
  private final Meter meter;
  private final int[] cut;
  private final Map<IntArrayList, Long> products = new HashMap<>();
  private final IntArrayList events = new IntArrayList();
  private final LongArrayList weights = new LongArrayList();
  private long constant;

  private ProductCancellation(Run run, Meter meter) {
    this.run = run;
    this.meter = meter;
    this.cut = new int[run.processes()];
  }

  /** Adds the parts to the table if all products of two or more events cancel. */
  static boolean addIfLinear(List<Part> parts, EventWeightsBuilder table, Run run, Meter meter) {
    var polynomial = new ProductCancellation(run, meter);
    if (!parts.stream().allMatch(polynomial::expand) || !polynomial.products.isEmpty()) {
      return false;
    }
    table.addConstant(polynomial.constant);
    for (int i = 0; i < polynomial.events.size(); i++) {
      table.add(polynomial.events.getInt(i), polynomial.weights.getLong(i));
    }
    return true;
  }

  private boolean expand(Part part) {
    SmallSupport support = SmallSupport.of(part.term(), MOST_PROCESSES, meter).orElse(null);
    if (support == null
        || support.messages() > 0
        || support.locals().stream().anyMatch(local -> local.pieces() > MOST_POINTS)) {
      return false;
    }
    int[] processes = support.processes();
    int[][] axes = new int[processes.length][];
    int points = 1;
    for (int axis = 0; axis < axes.length && points <= MOST_POINTS; axis++) {
      axes[axis] = SmallSupport.breakpoints(support.locals(), processes[axis]);
      points *= axes[axis].length;
    }
    if (points > MOST_POINTS) {
      return false;
    }
    meter.charge(5L * points * support.locals().size());
    long[] grid = new long[points];
    for (int point = 0; point < points; point++) {
      moveTo(point, processes, axes);
      grid[point] = Math.multiplyExact(part.factor(), value(part.term()));
    }
    for (int axis = 0, stride = 1; axis < axes.length; stride *= axes[axis++].length) {
      for (int point = points - 1; point >= 0; point--) {
        if (point / stride % axes[axis].length > 0) {
          grid[point] = Math.subtractExact(grid[point], grid[point - stride]);
        }
      }
    }
    for (int point = 0; point < points; point++) {
      if (grid[point] != 0) {
        moveTo(point, processes, axes);
        add(processes, grid[point]);
      }
    }
    return true;
  }

  private void moveTo(int point, int[] processes, int[][] axes) {
    for (int axis = 0; axis < axes.length; point /= axes[axis++].length) {
      cut[processes[axis]] = axes[axis][point % axes[axis].length];
    }
  }

  /** Adds a multiple of the product of the events that lead to the present point. */
  private void add(int[] processes, long coefficient) {
    IntArrayList factors = new IntArrayList(processes.length);
    for (int process : processes) {
      if (cut[process] > 0) {
        factors.add(run.first(process) + cut[process] - 1);
      }
    }
    if (factors.isEmpty()) {
      constant = Math.addExact(constant, coefficient);
    } else if (factors.size() == 1) {
      events.add(factors.getInt(0));
      weights.add(coefficient);
    } else {
      products.merge(factors, coefficient, (a, b) -> Math.addExact(a, b) == 0 ? null : a + b);
    }
  }

  private long value(GroundTerm term) {
    return switch (term) {
      case Constant(long value) -> value;
      case Local local -> local.valueAt(cut[local.process()]);
      case Threshold it -> value(it.term()) >= it.bound() == it.reached() ? 1 : 0;
      case Binary it -> it.operation().apply(value(it.left()), value(it.right()));
      case Choice it -> value(value(it.condition()) != 0 ? it.then() : it.otherwise());
      case Extreme it -> {
        long extreme = it.greatest() ? Long.MIN_VALUE : Long.MAX_VALUE;
        for (GroundTerm operand : it.operands()) {
          extreme = (it.greatest() ? Basic.MAX : Basic.MIN).apply(extreme, value(operand));
        }
        yield extreme;
      }
      case Sum sum -> {
        long total = sum.constant();
        for (Part part : sum.parts()) {
          total = Math.addExact(total, Math.multiplyExact(part.factor(), value(part.term())));
        }
        yield total;
      }
      case Traffic _ -> throw new IllegalArgumentException("parts with messages are not expanded");
    };
  }
}
