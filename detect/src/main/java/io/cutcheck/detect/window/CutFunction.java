package io.cutcheck.detect.window;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.CutBox;
import io.cutcheck.query.meter.Meter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/**
 * An integer function of the cuts of a box, with bounds. True is 1, so "and" is a least operand and
 * "or" a greatest. The factories fold what bounds settle, and throw {@link ArithmeticException}
 * where a bound would pass 64 bits.
 */
final class CutFunction {
  /** In place of a send that all cuts have, or of a receive that none has. */
  static final int SETTLED = -1;

  private static final int STEPS_PER_PART = 8;
  private static final int OPERANDS_PER_PART = 6;
  private static final CutFunction[] LEAF = {};

  static final CutFunction ZERO = new CutFunction(Kind.CONSTANT, 0, 0, LEAF);
  static final CutFunction ONE = new CutFunction(Kind.CONSTANT, 1, 1, LEAF);

  enum Kind {
    CONSTANT,
    /** The {@code steps} from {@code first} to {@code last}. */
    STEPS,
    /** Whether the cut has the event {@code first}, and lacks {@code last}. */
    FLIGHT,
    /** The {@code constant}, and each operand times its factor. */
    SUM,
    NOT_NEGATIVE,
    MIN,
    MAX,
    CHOICE,
    PRODUCT,
    /** By the {@code constant}. */
    QUOTIENT
  }

  final Kind kind;
  final long least;
  final long greatest;
  final CutFunction[] operands;
  long constant;
  long[] factors;
  StepFunction steps;
  int first;
  int last;

  // The latest restriction, since parts are shared.
  private CutBox restrictedTo;
  private CutFunction restricted;
  private boolean isCounted;

  /** What {@link Dominance} has followed it for. */
  byte effects;

  // The first level that an encoder has asked for. Most parts have only one.
  LevelEncoder encodedIn;
  long level;
  int literal;

  private CutFunction(Kind kind, long least, long greatest, CutFunction[] operands) {
    this.kind = kind;
    this.least = least;
    this.greatest = greatest;
    this.operands = operands;
  }

  static CutFunction of(long value) {
    if (value == 0 || value == 1) {
      return value == 0 ? ZERO : ONE;
    }
    return new CutFunction(Kind.CONSTANT, value, value, LEAF);
  }

  private static CutFunction of(Kind kind, long least, long greatest, CutFunction... operands) {
    return least == greatest ? of(least) : new CutFunction(kind, least, greatest, operands);
  }

  boolean isConstant() {
    return kind == Kind.CONSTANT;
  }

  long spread() {
    return Math.subtractExact(greatest, least);
  }

  static CutFunction steps(StepFunction steps, int first, int last) {
    var range = steps.rangeOfSteps(first, last);
    CutFunction made = of(Kind.STEPS, range.least(), range.greatest(), LEAF);
    if (!made.isConstant()) {
      made.steps = steps;
      made.first = first;
      made.last = last;
    }
    return made;
  }

  static CutFunction flight(int send, int receive) {
    if (send == SETTLED && receive == SETTLED) {
      return ONE;
    }
    CutFunction made = of(Kind.FLIGHT, 0, 1, LEAF);
    made.first = send;
    made.last = receive;
    return made;
  }

  static CutFunction sum(long constant, long[] factors, CutFunction... addends) {
    long[] kept = new long[addends.length];
    CutFunction[] open = new CutFunction[addends.length];
    int size = 0;
    long fixed = constant;
    long least = 0;
    long greatest = 0;
    for (int at = 0; at < addends.length; at++) {
      CutFunction addend = addends[at];
      long factor = factors[at];
      if (addend.isConstant() || factor == 0) {
        fixed = Math.addExact(fixed, Math.multiplyExact(factor, addend.least));
        continue;
      } else if (addend.kind == Kind.SUM && addend.operands.length == 1) {
        fixed = Math.addExact(fixed, Math.multiplyExact(factor, addend.constant));
        factor = Math.multiplyExact(factor, addend.factors[0]);
        addend = addend.operands[0];
      }
      long one = Math.multiplyExact(factor, addend.least);
      long other = Math.multiplyExact(factor, addend.greatest);
      least = Math.addExact(least, Math.min(one, other));
      greatest = Math.addExact(greatest, Math.max(one, other));
      kept[size] = factor;
      open[size++] = addend;
    }
    if (size == 1 && kept[0] == 1 && fixed == 0) {
      return open[0];
    }
    CutFunction made =
        of(
            Kind.SUM,
            Math.addExact(least, fixed),
            Math.addExact(greatest, fixed),
            Arrays.copyOf(open, size));
    if (!made.isConstant()) {
      made.factors = Arrays.copyOf(kept, size);
      made.constant = fixed;
    }
    return made;
  }

  CutFunction times(long factor) {
    if (factor < 0 && kind == Kind.MIN) {
      return extreme(
          true,
          Arrays.stream(operands)
              .map(it -> sum(0, new long[] {factor}, it))
              .toArray(CutFunction[]::new));
    }
    return sum(0, new long[] {factor}, this);
  }

  /** Whether this exceeds the other by at least the margin. */
  CutFunction exceeds(CutFunction other, long margin) {
    return notNegative(sum(-margin, new long[] {1, -1}, this, other));
  }

  private static CutFunction notNegative(CutFunction value) {
    return of(Kind.NOT_NEGATIVE, value.least >= 0 ? 1 : 0, value.greatest >= 0 ? 1 : 0, value);
  }

  /** Leaves out the options that never beat the one whose worst value is best. */
  static CutFunction extreme(boolean max, CutFunction... options) {
    if (options.length == 0) {
      return max ? ZERO : ONE;
    }
    CutFunction safest = options[0];
    long far = max ? safest.greatest : safest.least;
    for (CutFunction option : options) {
      safest =
          (max ? option.least > safest.least : option.greatest < safest.greatest) ? option : safest;
      far = max ? Math.max(far, option.greatest) : Math.min(far, option.least);
    }
    long near = max ? safest.least : safest.greatest;
    if (near == far) {
      return of(far);
    }
    List<CutFunction> open = new ArrayList<>();
    boolean isCovered = false;
    for (CutFunction option : options) {
      if (max ? option.greatest > near : option.least < near) {
        open.add(option);
        isCovered |= (max ? option.least : option.greatest) == near;
      }
    }
    if (!isCovered) {
      open.add(safest);
    }
    return open.size() == 1
        ? open.getFirst()
        : of(
            max ? Kind.MAX : Kind.MIN,
            Math.min(near, far),
            Math.max(near, far),
            open.toArray(LEAF));
  }

  static CutFunction choice(CutFunction condition, CutFunction then, CutFunction otherwise) {
    if (condition.isConstant()) {
      return condition.least == 1 ? then : otherwise;
    } else if (then.isConstant() && otherwise.isConstant()) {
      return sum(
          otherwise.least, new long[] {Math.subtractExact(then.least, otherwise.least)}, condition);
    }
    long least = Math.min(then.least, otherwise.least);
    return of(
        Kind.CHOICE,
        least,
        Math.max(then.greatest, otherwise.greatest),
        condition,
        then,
        otherwise);
  }

  static CutFunction product(CutFunction left, CutFunction right) {
    if (left.isConstant() || right.isConstant()) {
      return left.isConstant() ? right.times(left.least) : left.times(right.least);
    }
    LongSummaryStatistics corners =
        LongStream.of(left.least, left.greatest)
            .flatMap(
                it ->
                    LongStream.of(
                        Math.multiplyExact(it, right.least),
                        Math.multiplyExact(it, right.greatest)))
            .summaryStatistics();
    return of(Kind.PRODUCT, corners.getMin(), corners.getMax(), left, right);
  }

  CutFunction dividedBy(long divisor) {
    CutFunction made =
        of(Kind.QUOTIENT, Math.floorDiv(least, divisor), Math.floorDiv(greatest, divisor), this);
    if (!made.isConstant()) {
      made.constant = divisor;
    }
    return made;
  }

  /** Its parts and their operands, each once. Call it at most once, on a new restriction. */
  long countParts() {
    if (isConstant() || isCounted) {
      return 0;
    }
    isCounted = true;
    long count = 1 + operands.length / OPERANDS_PER_PART;
    for (CutFunction operand : operands) {
      count += operand.countParts();
    }
    return count;
  }

  /** The same function on a box inside its own. Not for several threads. */
  CutFunction within(CutBox box, Meter meter) {
    if (isConstant()) {
      return this;
    } else if (restrictedTo != box) {
      restricted = restrict(box, meter);
      restrictedTo = box;
    }
    return restricted;
  }

  private CutFunction restrict(CutBox box, Meter meter) {
    meter.charge(STEPS_PER_PART + 2L * operands.length);
    CutFunction[] parts = operands.length == 0 ? LEAF : new CutFunction[operands.length];
    for (int at = 0; at < parts.length; at++) {
      parts[at] = operands[at].within(box, meter);
    }
    return switch (kind) {
      case CONSTANT -> this;
      case STEPS -> {
        int process = steps.process();
        meter.charge((last - first) / 4);
        yield steps(
            steps,
            steps.stepAt(box.low()[process], first),
            steps.stepAt(box.high()[process], last));
      }
      case FLIGHT ->
          first != SETTLED && box.neverHas(first) || last != SETTLED && box.alwaysHas(last)
              ? ZERO
              : flight(
                  first == SETTLED || box.alwaysHas(first) ? SETTLED : first,
                  last == SETTLED || box.neverHas(last) ? SETTLED : last);
      case SUM -> sum(constant, factors, parts);
      case NOT_NEGATIVE -> notNegative(parts[0]);
      case MIN, MAX -> extreme(kind == Kind.MAX, parts);
      case CHOICE -> choice(parts[0], parts[1], parts[2]);
      case PRODUCT -> product(parts[0], parts[1]);
      case QUOTIENT -> parts[0].dividedBy(constant);
    };
  }
}
