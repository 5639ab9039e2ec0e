package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.algebra.ScalarOperator;
import io.cutcheck.detect.range.Saturating;
import io.cutcheck.query.Lists;
import java.util.Arrays;
import java.util.List;

/** Interval arithmetic and three-valued logic: one short loop for each {@link ScalarOperator}. */
public final class OperatorNode extends Node {
  private final ScalarOperator operator;
  private final Node[] operands;
  private final Node left;
  private final Node right;

  public OperatorNode(ScalarOperator operator, List<Node> operands) {
    super(Lists.all(operands, Node::isExact));
    this.operator = operator;
    this.operands = operands.toArray(Node[]::new);
    this.left = operands.getFirst();
    this.right = operands.getLast();
  }

  @Override
  public void evaluate(Batch batch) {
    for (Node operand : operands) {
      operand.evaluate(batch);
    }
    compute(batch.size());
  }

  @Override
  public void reevaluate(Batch batch) {
    for (Node operand : operands) {
      operand.reevaluate(batch);
    }
    compute(batch.size());
  }

  private void compute(int size) {
    switch (operator) {
      case NOT -> not(size);
      case AND, MIN -> least(size);
      case OR, MAX -> greatest(size);
      case IF -> choose(size);
      case EQUAL -> equal(size);
      case LESS -> less(size);
      case ADD -> add(size);
      case SUBTRACT -> subtract(size);
      case MULTIPLY -> multiply(size);
      case DIVIDE -> divide(size);
      case REMAINDER -> remainder(size);
      case ABS -> absolute(size);
    }
  }

  @Override
  public void propose(Batch batch, int[] rows, int count, Splits splits) {
    if (operator != ScalarOperator.IF) {
      for (Node operand : operands) {
        operand.proposeSplits(batch, rows, count, splits);
      }
      return;
    }
    left.proposeSplits(batch, rows, count, splits);
    int[] all = Arrays.copyOf(rows, count);
    int[] ifTrue = Arrays.stream(all).filter(row -> left.low[row] == 1).toArray();
    int[] ifFalse = Arrays.stream(all).filter(row -> left.high[row] == 0).toArray();
    operands[1].proposeSplits(batch, ifTrue, ifTrue.length, splits);
    right.proposeSplits(batch, ifFalse, ifFalse.length, splits);
  }

  private void not(int size) {
    for (int row = 0; row < size; row++) {
      low[row] = 1 - left.high[row];
      high[row] = 1 - left.low[row];
    }
  }

  private void least(int size) {
    copyLeft(size);
    for (int i = 1; i < operands.length; i++) {
      Node operand = operands[i];
      for (int row = 0; row < size; row++) {
        low[row] = Math.min(low[row], operand.low[row]);
        high[row] = Math.min(high[row], operand.high[row]);
      }
    }
  }

  private void greatest(int size) {
    copyLeft(size);
    for (int i = 1; i < operands.length; i++) {
      Node operand = operands[i];
      for (int row = 0; row < size; row++) {
        low[row] = Math.max(low[row], operand.low[row]);
        high[row] = Math.max(high[row], operand.high[row]);
      }
    }
  }

  private void copyLeft(int size) {
    System.arraycopy(left.low, 0, low, 0, size);
    System.arraycopy(left.high, 0, high, 0, size);
  }

  private void choose(int size) {
    for (int row = 0; row < size; row++) {
      Node one = left.high[row] == 0 ? right : operands[1];
      Node other = left.low[row] == 0 ? right : operands[1];
      low[row] = Math.min(one.low[row], other.low[row]);
      high[row] = Math.max(one.high[row], other.high[row]);
    }
  }

  private void equal(int size) {
    if (isExact()) {
      for (int row = 0; row < size; row++) {
        low[row] = isZero(left.low[row] ^ right.low[row]);
      }
      return;
    }
    for (int row = 0; row < size; row++) {
      low[row] = isZero(left.low[row] ^ right.high[row] | left.high[row] ^ right.low[row]);
      high[row] =
          1 - (isLess(left.high[row], right.low[row]) | isLess(right.high[row], left.low[row]));
    }
  }

  private void less(int size) {
    for (int row = 0; row < size; row++) {
      low[row] = isLess(left.high[row], right.low[row]);
      high[row] = isLess(left.low[row], right.high[row]);
    }
  }

  /** This and the next have no branch, which the processor would often guess wrongly. */
  private static long isZero(long value) {
    return ~(value | -value) >>> 63;
  }

  private static long isLess(long one, long other) {
    long difference = one - other;
    return (difference ^ (one ^ other) & (difference ^ one)) >>> 63;
  }

  private void add(int size) {
    for (int row = 0; row < size; row++) {
      low[row] = Saturating.sum(left.low[row], right.low[row]);
      high[row] = Saturating.sum(left.high[row], right.high[row]);
    }
  }

  private void subtract(int size) {
    for (int row = 0; row < size; row++) {
      low[row] = Saturating.difference(left.low[row], right.high[row]);
      high[row] = Saturating.difference(left.high[row], right.low[row]);
    }
  }

  private void multiply(int size) {
    for (int row = 0; row < size; row++) {
      long lows = Saturating.product(left.low[row], right.low[row]);
      long highs = Saturating.product(left.high[row], right.high[row]);
      long lowHigh = Saturating.product(left.low[row], right.high[row]);
      long highLow = Saturating.product(left.high[row], right.low[row]);
      low[row] = Math.min(Math.min(lows, highs), Math.min(lowHigh, highLow));
      high[row] = Math.max(Math.max(lows, highs), Math.max(lowHigh, highLow));
    }
  }

  /** A divisor is a positive literal. */
  private void divide(int size) {
    for (int row = 0; row < size; row++) {
      low[row] = Math.floorDiv(left.low[row], right.low[row]);
      high[row] = Math.floorDiv(left.high[row], right.low[row]);
    }
  }

  private void remainder(int size) {
    for (int row = 0; row < size; row++) {
      long divisor = right.low[row];
      boolean wraps =
          Math.floorDiv(left.low[row], divisor) != Math.floorDiv(left.high[row], divisor);
      low[row] = wraps ? 0 : Math.floorMod(left.low[row], divisor);
      high[row] = wraps ? divisor - 1 : Math.floorMod(left.high[row], divisor);
    }
  }

  private void absolute(int size) {
    for (int row = 0; row < size; row++) {
      low[row] = Math.max(0, Math.max(left.low[row], Saturating.difference(0, left.high[row])));
      high[row] = Math.max(left.high[row], Saturating.difference(0, left.low[row]));
    }
  }
}
