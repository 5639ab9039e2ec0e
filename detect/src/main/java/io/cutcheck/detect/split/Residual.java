package io.cutcheck.detect.split;

import io.cutcheck.detect.formula.Operation;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.range.Range;
import java.util.Arrays;

/**
 * What is left of a formula or a term within a box of cuts, with bounds on it there. A truth value
 * is 0 or 1, so "and" is a least operand and "or" a greatest. Parts may be shared.
 */
sealed class Residual {
  final Range range;

  /** How many changes it reads that the box leaves open, counting a shared part at each use. */
  final double changes;

  /** What it became in the latest {@link ResidualRestrictor} pass that met it. */
  Residual restricted;

  Object pass;

  private Residual(Range range, double changes) {
    this.range = range;
    this.changes = range.isSingle() ? 0 : changes;
  }

  static Residual constant(long value) {
    return new Residual(Range.of(value), 0);
  }

  /** A function of one process's state, which is in one of these steps. */
  static final class StepSpan extends Residual {
    final StepFunction function;
    final int first;
    final int last;

    StepSpan(StepFunction function, int first, int last, Range range) {
      super(range, last - first);
      this.function = function;
      this.first = first;
      this.last = last;
    }
  }

  /** A constant, and the weights of those of some messages that are in flight. */
  static final class OpenMessages extends Residual {
    final long constant;
    final int[] sends;
    final int[] receives;
    final long[] weights;

    OpenMessages(long constant, int[] sends, int[] receives, long[] weights, Range range) {
      super(range, 2.0 * sends.length);
      this.constant = constant;
      this.sends = sends;
      this.receives = receives;
      this.weights = weights;
    }
  }

  /** A sum, a greatest or a least has any number of operands. */
  static final class Composite extends Residual {
    final Operation operation;
    final Residual[] operands;

    private Composite(Operation operation, Residual[] operands, Range range, double changes) {
      super(range, changes);
      this.operation = operation;
      this.operands = operands;
    }
  }

  /** Takes the array over, and leaves out the operands that no longer matter. */
  static Residual of(Operation operation, Residual... operands) {
    Range range = operands[0].range;
    if (operation == Operation.CHOICE) {
      return range.isSingle()
          ? operands[range.isZero() ? 2 : 1]
          : composite(operation, operands, 3, operands[1].range.join(operands[2].range));
    }
    for (int at = 1; at < operands.length; at++) {
      range = operation.bound(range, operands[at].range);
    }
    if (range.isSingle()) {
      return constant(range.least());
    }
    int kept = 0;
    long constant = 0;
    for (Residual operand : operands) {
      if (operation == Operation.SUM && operand.range.isSingle()) {
        constant += operand.range.least();
      } else if (!isOutdone(operand.range, operation, range)) {
        operands[kept++] = operand;
      }
    }
    if (kept < operands.length) {
      operands[kept++] =
          constant(
              switch (operation) {
                case GREATEST -> range.least();
                case LEAST -> range.greatest();
                default -> constant;
              });
    }
    return composite(operation, operands, kept, range);
  }

  private static boolean isOutdone(Range operand, Operation operation, Range whole) {
    return operation == Operation.GREATEST
        ? operand.greatest() <= whole.least()
        : operation == Operation.LEAST && operand.least() >= whole.greatest();
  }

  private static Residual composite(
      Operation operation, Residual[] operands, int count, Range range) {
    double changes = 0;
    for (int at = 0; at < count; at++) {
      changes += operands[at].changes;
    }
    return count == 1
        ? operands[0]
        : new Composite(
            operation,
            count == operands.length ? operands : Arrays.copyOf(operands, count),
            range,
            changes);
  }
}
