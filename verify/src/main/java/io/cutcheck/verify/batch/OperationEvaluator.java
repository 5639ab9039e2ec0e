package io.cutcheck.verify.batch;

import io.cutcheck.verify.formula.JoinFormula.Operator;

/**
 * Logic, comparison and arithmetic on intervals. A result that might pass 64 bits becomes the
 * widest interval. So arithmetic never fails on a binding that another conjunct rules out, and
 * nothing is concluded from a value that has wrapped.
 */
final class OperationEvaluator extends Evaluator {
  private final Operator operator;
  private final Evaluator[] operands;

  /** {@code NOT} and {@code ABS} have one operand, {@code CHOICE} three, and the others two. */
  OperationEvaluator(BlockContext context, Operator operator, Evaluator... operands) {
    super(context);
    this.operator = operator;
    this.operands = operands;
  }

  @Override
  public void evaluate(RowBatch batch) {
    for (Evaluator operand : operands) {
      operand.evaluate(batch);
    }
    int count = batch.size;
    context.charge(count);
    Evaluator a = operands[0];
    Evaluator b = operands[operands.length - 1];
    switch (operator) {
      case AND, MIN -> pick(a, b, -1, count);
      case OR, MAX -> pick(a, b, 0, count);
      case NOT -> not(a, count);
      case EQUAL -> equal(a, b, 0, count);
      case NOT_EQUAL -> equal(a, b, 1, count);
      case AT_MOST -> atMost(a, b, 0, count);
      case LESS -> atMost(b, a, 1, count);
      case ADD -> add(a, b, count);
      case SUBTRACT -> subtract(a, b, count);
      case MULTIPLY -> multiply(a, b, count);
      case DIVIDE, REMAINDER -> divide(a, b.low[0], count);
      case ABS -> abs(a, count);
      case CHOICE -> choose(a, operands[1], b, count);
    }
  }

  /** The greater of the two. Complementing them, with a {@code flip} of -1, gives the less. */
  private void pick(Evaluator a, Evaluator b, long flip, int count) {
    for (int i = 0; i < count; i++) {
      set(
          i,
          Math.max(a.low[i] ^ flip, b.low[i] ^ flip) ^ flip,
          Math.max(a.high[i] ^ flip, b.high[i] ^ flip) ^ flip,
          Math.max(a.hints[i], b.hints[i]));
    }
  }

  private void not(Evaluator a, int count) {
    for (int i = 0; i < count; i++) {
      set(i, 1 - a.high[i], 1 - a.low[i], a.hints[i]);
    }
  }

  private void equal(Evaluator a, Evaluator b, int negated, int count) {
    for (int i = 0; i < count; i++) {
      int surely = a.low[i] == b.high[i] & a.high[i] == b.low[i] ? 1 : 0;
      int possibly = a.low[i] <= b.high[i] & a.high[i] >= b.low[i] ? 1 : 0;
      setTruth(i, surely, possibly, negated, Math.max(a.hints[i], b.hints[i]));
    }
  }

  private void atMost(Evaluator a, Evaluator b, int negated, int count) {
    for (int i = 0; i < count; i++) {
      int surely = a.high[i] <= b.low[i] ? 1 : 0;
      int possibly = a.low[i] <= b.high[i] ? 1 : 0;
      setTruth(i, surely, possibly, negated, Math.max(a.hints[i], b.hints[i]));
    }
  }

  private void setTruth(int row, int surely, int possibly, int negated, long hint) {
    low[row] = negated == 0 ? surely : 1 - possibly;
    high[row] = negated == 0 ? possibly : 1 - surely;
    hints[row] = hint & surely - possibly;
  }

  private void add(Evaluator a, Evaluator b, int count) {
    for (int i = 0; i < count; i++) {
      long least = a.low[i] + b.low[i];
      long greatest = a.high[i] + b.high[i];
      boolean wraps = wraps(a.low[i], b.low[i], least) | wraps(a.high[i], b.high[i], greatest);
      setUnless(wraps, i, least, greatest, Math.max(a.hints[i], b.hints[i]));
    }
  }

  private void subtract(Evaluator a, Evaluator b, int count) {
    for (int i = 0; i < count; i++) {
      long least = a.low[i] - b.high[i];
      long greatest = a.high[i] - b.low[i];
      boolean wraps = wraps(least, b.high[i], a.low[i]) | wraps(greatest, b.low[i], a.high[i]);
      setUnless(wraps, i, least, greatest, Math.max(a.hints[i], b.hints[i]));
    }
  }

  private void multiply(Evaluator a, Evaluator b, int count) {
    for (int i = 0; i < count; i++) {
      long least = Long.MAX_VALUE;
      long greatest = Long.MIN_VALUE;
      boolean wraps = false;
      for (int corner = 0; corner < 4; corner++) {
        long x = corner < 2 ? a.low[i] : a.high[i];
        long y = corner % 2 == 0 ? b.low[i] : b.high[i];
        wraps |= Math.multiplyHigh(x, y) != x * y >> 63;
        least = Math.min(least, x * y);
        greatest = Math.max(greatest, x * y);
      }
      setUnless(wraps, i, least, greatest, Math.max(a.hints[i], b.hints[i]));
    }
  }

  private void divide(Evaluator a, long divisor, int count) {
    for (int i = 0; i < count; i++) {
      long least = Math.floorDiv(a.low[i], divisor);
      long greatest = a.high[i] == a.low[i] ? least : Math.floorDiv(a.high[i], divisor);
      if (operator == Operator.DIVIDE) {
        set(i, least, greatest, a.hints[i]);
      } else if (least == greatest) {
        set(i, a.low[i] - least * divisor, a.high[i] - least * divisor, a.hints[i]);
      } else {
        set(i, 0, divisor - 1, a.hints[i]);
      }
    }
  }

  private void abs(Evaluator a, int count) {
    for (int i = 0; i < count; i++) {
      long least = Math.max(0, Math.max(a.low[i], -a.high[i]));
      setUnless(a.low[i] == Long.MIN_VALUE, i, least, Math.max(a.high[i], -a.low[i]), a.hints[i]);
    }
  }

  private void choose(Evaluator condition, Evaluator then, Evaluator otherwise, int count) {
    for (int i = 0; i < count; i++) {
      Evaluator one = condition.high[i] != 0 ? then : otherwise;
      Evaluator other = condition.low[i] != 0 ? then : otherwise;
      // While the choice is open, no halving of what it chooses from can settle it.
      long hint =
          condition.hints[i] != SplitHint.NONE
              ? condition.hints[i]
              : Math.max(one.hints[i], other.hints[i]);
      set(i, Math.min(one.low[i], other.low[i]), Math.max(one.high[i], other.high[i]), hint);
    }
  }

  private void setUnless(boolean wraps, int row, long least, long greatest, long hint) {
    set(row, wraps ? Long.MIN_VALUE : least, wraps ? Long.MAX_VALUE : greatest, hint);
  }

  /** Whether adding the two has wrapped around to give this sum. */
  static boolean wraps(long a, long b, long sum) {
    return ((a ^ sum) & (b ^ sum)) < 0;
  }
}
