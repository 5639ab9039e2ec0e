package io.cutcheck.detect.window;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.window.CutFunction.Kind;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Optional;

/**
 * Makes a {@link CaseTable} in one pass over a function. Each unit that an addend can have above
 * its least value is a member.
 */
final class CaseTableBuilder {
  private static final int STEPS_PER_CASE = 16;
  private static final int STEPS_PER_TICK = 4;
  private static final int FEW_UNITS = 8;
  private static final int SHARE_AT_FIRST = 16;
  private static final int ENDLESS_SHARE = 8;
  private static final int END_SHARE = 64;
  private static final int LEAST_EVENTS = 1_000;

  private final TickRange ticks;
  private final Meter meter;
  private final long mostFields;
  private final long mostSteps;
  private final CaseStack stack;
  private final CaseLister lister;

  // By tick, the change from the one before.
  private final long[] sure;
  private final long[] most;

  private final IntArrayList firstTicks = new IntArrayList();
  private final IntArrayList lastTicks = new IntArrayList();
  private final IntArrayList members = new IntArrayList();
  private final IntArrayList firstLiterals = new IntArrayList();
  private int[] literals = {};
  private int literalCount;
  private int memberCount;
  private long constant;
  private long liveTicks;

  /** The part of those that belongs to cases which are still live in the last few ticks. */
  private long endlessTicks;

  /** The share of the limits that may be used so far, so that a hopeless try ends soon. */
  private double allowed = 1.0 / SHARE_AT_FIRST;

  /** The ranges of ticks at which the member at hand is sure, each with its first tick on top. */
  private final LongArrayList sureRanges = new LongArrayList();

  private CaseTableBuilder(TickWindows windows, TickRange ticks, long events, Meter meter) {
    this.ticks = ticks;
    this.meter = meter;
    mostFields = EngineLimits.CASE_FIELDS_PER_EVENT * events;
    mostSteps = meter.remaining();
    stack = new CaseStack(windows.order(), meter);
    lister = new CaseLister(windows.order(), stack, meter);
    sure = new long[ticks.last() - ticks.first() + 2];
    most = new long[sure.length];
  }

  /** Empty unless the function is a count with few cases, or says whether one reaches a number. */
  static Optional<CaseTable> of(
      CutFunction function, TickWindows windows, TickRange ticks, Meter meter) {
    long events = Math.max(LEAST_EVENTS, windows.passed(ticks));
    boolean isTest = function.kind == Kind.NOT_NEGATIVE;
    CutFunction count = isTest ? function.operands[0] : function;
    try {
      var builder =
          new CaseTableBuilder(
              windows, ticks, events, meter.share(EngineLimits.CASE_PASSES * events));
      builder.add(count, 1, 1);
      return Optional.of(builder.build(isTest))
          .filter(it -> it.mostLive(ticks) <= EngineLimits.LIVE_CASES)
          .filter(_ -> events == LEAST_EVENTS || builder.areShortLived());
    } catch (CaseLister.TooMany | OutOfSteps | ArithmeticException _) {
      return Optional.empty();
    }
  }

  /**
   * A process that is never heard keeps its cases live to the end. The windows drop such events by
   * {@link Dominance}, which a sweep can't.
   */
  private boolean areShortLived() {
    return endlessTicks <= liveTicks / ENDLESS_SHARE;
  }

  /** The function is about this share of the whole, and brings as much of the limits with it. */
  private void add(CutFunction function, long factor, double share) {
    CutFunction[] operands = function.operands;
    if (function.kind == Kind.SUM) {
      constant = Math.addExact(constant, Math.multiplyExact(factor, function.constant));
      for (int at = 0; at < operands.length; at++) {
        add(
            operands[at],
            Math.multiplyExact(factor, function.factors[at]),
            share / operands.length);
      }
    } else if (function.kind == Kind.CHOICE
        && function.spread() > 1
        && operands[1].kind == Kind.SUM
        && operands[2] == CutFunction.ZERO) {
      addWhere(operands[0], operands[1], factor, share);
    } else if (function.kind == Kind.PRODUCT && isCondition(operands[0])) {
      add(CutFunction.choice(operands[0], operands[1], CutFunction.ZERO), factor, share);
    } else if (function.kind == Kind.PRODUCT && isCondition(operands[1])) {
      add(CutFunction.choice(operands[1], operands[0], CutFunction.ZERO), factor, share);
    } else if (factor != 0) {
      addUnits(function, factor, share);
    }
  }

  private static boolean isCondition(CutFunction function) {
    return function.least == 0 && function.greatest == 1;
  }

  /** A sum under a condition is the sum of its addends, each under that condition. */
  private void addWhere(CutFunction condition, CutFunction sum, long factor, double share) {
    add(condition, Math.multiplyExact(factor, sum.constant), 0);
    for (int at = 0; at < sum.operands.length; at++) {
      add(
          CutFunction.choice(condition, sum.operands[at], CutFunction.ZERO),
          Math.multiplyExact(factor, sum.factors[at]),
          share / sum.operands.length);
    }
  }

  private void addUnits(CutFunction function, long factor, double share) {
    long weight = Math.absExact(factor);
    if (Math.multiplyExact(weight, function.spread()) > FEW_UNITS) {
      throw new CaseLister.TooMany();
    }
    allowed += share;
    stack.allowUpTo((long) (allowed * mostSteps));
    long least = CaseLister.least(function, factor);
    constant = Math.addExact(constant, least);
    for (int level = 1; level <= function.spread(); level++) {
      stack.clear();
      lister.list(function, factor, least + level * weight, ticks.first(), ticks.last());
      for (int copy = 0; copy < weight && stack.size() > 0; copy++) {
        addMember();
      }
    }
  }

  private void addMember() {
    stack.sortByFirstTick(0, stack.size());
    findSureRanges();
    int covered = ticks.first() - 1;
    for (int place = 0, range = 0; place < stack.size(); place++) {
      int at = stack.inOrder(place);
      int from = stack.from(at);
      int to = stack.to(at);
      if (to > covered) {
        addOne(most, Math.max(from, covered + 1), to);
        covered = to;
      }
      while (range < sureRanges.size() && lastOf(range) < from) {
        range++;
      }
      for (int next = range; next < sureRanges.size() && firstOf(next) <= to; next++) {
        addCase(at, from, firstOf(next) - 1);
        from = lastOf(next) + 1;
      }
      addCase(at, from, to);
    }
    memberCount++;
  }

  /** Ascending, and apart from each other. */
  private void findSureRanges() {
    sureRanges.clear();
    for (int at = 0; at < stack.size(); at++) {
      int from = stack.sureFrom(at);
      int to = stack.sureTo(at);
      if (from <= to) {
        sureRanges.add((long) from << Integer.SIZE | to);
      }
    }
    long[] ranges = sureRanges.elements();
    Arrays.sort(ranges, 0, sureRanges.size());
    int kept = 0;
    for (int next = 0; next < sureRanges.size(); next++) {
      if (kept > 0 && firstOf(next) <= lastOf(kept - 1) + 1) {
        ranges[kept - 1] += Math.max(0, lastOf(next) - lastOf(kept - 1));
      } else {
        ranges[kept++] = ranges[next];
      }
    }
    sureRanges.size(kept);
    for (int range = 0; range < kept; range++) {
      addOne(sure, firstOf(range), lastOf(range));
    }
  }

  private int firstOf(int range) {
    return (int) (sureRanges.getLong(range) >>> Integer.SIZE);
  }

  private int lastOf(int range) {
    return (int) sureRanges.getLong(range);
  }

  private void addOne(long[] changes, int from, int to) {
    changes[from - ticks.first()]++;
    changes[to + 1 - ticks.first()]--;
  }

  private void addCase(int at, int from, int to) {
    meter.charge(from > to ? 1 : STEPS_PER_CASE + stack.literalCount(at));
    if (from > to) {
      return;
    }
    firstTicks.add(from);
    lastTicks.add(to);
    members.add(memberCount);
    firstLiterals.add(literalCount);
    literals = IntArrays.grow(literals, literalCount + stack.literalCount(at));
    literalCount = stack.copyLiterals(at, from, to, literals, literalCount);
    liveTicks += to - from + 1;
    endlessTicks += ticks.last() - to <= sure.length / END_SHARE ? to - from + 1 : 0;
    if (3L * members.size() + literalCount > Math.min(1, 2 * allowed) * mostFields
        || liveTicks > (long) EngineLimits.LIVE_CASES * sure.length) {
      throw new CaseLister.TooMany();
    }
  }

  /** Sorts the cases by counting. */
  private CaseTable build(boolean isTest) {
    meter.charge((long) STEPS_PER_TICK * sure.length);
    int size = members.size();
    int[] firstByTick = new int[sure.length];
    int[] live = new int[sure.length];
    for (int at = 0; at < size; at++) {
      firstByTick[firstTicks.getInt(at) + 1 - ticks.first()]++;
      live[firstTicks.getInt(at) - ticks.first()]++;
      live[lastTicks.getInt(at) + 1 - ticks.first()]--;
    }
    Math.addExact(constant, memberCount);
    sure[0] += constant;
    most[0] += constant;
    for (int tick = 1; tick < sure.length; tick++) {
      sure[tick] += sure[tick - 1];
      most[tick] += most[tick - 1];
      live[tick] += live[tick - 1];
      firstByTick[tick] += firstByTick[tick - 1];
    }
    var table =
        new CaseTable(
            ticks,
            isTest,
            sure,
            most,
            firstByTick,
            live,
            new int[size],
            new int[size],
            new int[size + 1],
            new int[literalCount]);
    fill(table);
    return table;
  }

  private void fill(CaseTable table) {
    int[] next = table.firstByTick().clone();
    int[] places = firstTicks.elements();
    int[] starts = table.firstLiterals();
    firstLiterals.add(literalCount);
    int[] unsorted = firstLiterals.elements();
    for (int at = 0; at < members.size(); at++) {
      places[at] = next[places[at] - ticks.first()]++;
      table.lastTicks()[places[at]] = lastTicks.getInt(at);
      table.members()[places[at]] = members.getInt(at);
      starts[places[at] + 1] = unsorted[at + 1] - unsorted[at];
    }
    for (int at = 0; at < members.size(); at++) {
      starts[at + 1] += starts[at];
    }
    int[] sorted = table.literals();
    for (int at = 0; at < members.size(); at++) {
      for (int from = unsorted[at], to = starts[places[at]]; from < unsorted[at + 1]; ) {
        sorted[to++] = literals[from++];
      }
    }
  }
}
