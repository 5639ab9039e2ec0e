package io.cutcheck.detect.induction;

import io.cutcheck.detect.formula.Operation;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.range.Range;

/**
 * A part of an addend, with bounds on its value before one event, after it, and on the change
 * between the two. Its leaves are numbers and <em>cells</em>, which are step functions. Where no
 * cell varies, all bounds are exact.
 */
final class ChangeNode {
  private static final Range ZERO = Range.of(0);
  private static final int LONGEST_SCAN = 32;
  private static final int NONE = -1;

  /** Null for any but a cell. */
  final StepFunction cell;

  /** A cell's step once the event, and all of lower rank, are done. */
  int step;

  /** The rank of the event that makes a cell's next step. */
  int nextRank;

  /** Whether the event makes a step of this cell, or of one below. */
  boolean moved;

  Range change = ZERO;

  private final Operation operator;
  private final ChangeNode condition;
  private final ChangeNode left;
  private final ChangeNode right;

  /** The step of a cell that {@link #after} was made from, unless that was several. */
  private int onlyStep = NONE;

  /** Whether {@link #after} may differ from what it was the time before. */
  private boolean fresh;

  private Range before;
  private Range after;

  /** Only a choice has a condition. */
  ChangeNode(Operation operator, ChangeNode condition, ChangeNode left, ChangeNode right) {
    this.operator = operator;
    this.condition = condition;
    this.left = left;
    this.right = right;
    this.cell = null;
  }

  ChangeNode(StepFunction cell) {
    this.operator = Operation.INPUT;
    this.condition = null;
    this.left = null;
    this.right = null;
    this.cell = cell;
  }

  static ChangeNode of(long number) {
    ChangeNode node = new ChangeNode(null);
    node.before = Range.of(number);
    node.after = node.before;
    return node;
  }

  /** For a cell whose process may be in any of these states. */
  void boundCell(int leastState, int greatestState) {
    int last = cell.stepAt(greatestState, step);
    int only = cell.start(last) <= leastState ? last : NONE;
    fresh = moved || only == NONE || only != onlyStep;
    before = moved && onlyStep != step - 1 ? Range.of(cell.value(step - 1)) : after;
    if (fresh) {
      after = only == NONE ? valuesFrom(leastState, last) : Range.of(cell.value(last));
      onlyStep = only;
    }
    before = moved ? before : after;
    change = moved ? Range.of(cell.value(step) - cell.value(step - 1)) : ZERO;
    change = moved && !cell.range().isNarrow() ? Range.ALL : change;
  }

  private Range valuesFrom(int state, int last) {
    int first = cell.stepAt(state);
    return cell.neverFalls() || last - first <= LONGEST_SCAN
        ? cell.rangeOfSteps(first, last)
        : cell.range();
  }

  /** For an operator, once its operands are bounded. */
  void boundOperator() {
    boolean chooses = condition != null;
    moved = left.moved || right.moved || chooses && condition.moved;
    fresh = after == null || left.fresh || right.fresh || chooses && condition.fresh;
    if (fresh) {
      after = apply(chooses ? condition.after : null, left.after, right.after);
    }
    before = moved ? apply(chooses ? condition.before : null, left.before, right.before) : after;
    change = moved ? after.minus(before) : ZERO;
    change = change.isSingle() ? change : change.meet(changeByOperands());
  }

  private Range apply(Range truth, Range one, Range other) {
    if (truth != null) {
      return truth.isSingle() ? truth.isZero() ? other : one : one.join(other);
    }
    return operator.bound(one, other);
  }

  /** What the operands' changes say. That is often exact where their values are far from it. */
  private Range changeByOperands() {
    return switch (operator) {
      case SUM -> left.change.plus(right.change);
      case PRODUCT -> left.change.times(right.after).plus(right.change.times(left.before));
      case GREATEST, LEAST, CHOICE -> {
        if (condition != null && !condition.change.isZero()) {
          yield Range.ALL;
        }
        yield !matters(left)
            ? right.change
            : matters(right) ? left.change.join(right.change) : left.change;
      }
      case LESS, AT_MOST -> {
        Range gain = right.change.minus(left.change);
        yield new Range(gain.least() < 0 ? -1 : 0, gain.greatest() > 0 ? 1 : 0);
      }
      case EQUAL, NOT_EQUAL -> right.change.minus(left.change).isZero() ? ZERO : Range.ALL;
      default -> left.change.isZero() ? ZERO : Range.ALL;
    };
  }

  /** False for an operand whose value is not taken, either before or after. */
  private boolean matters(ChangeNode operand) {
    ChangeNode other = operand == left ? right : left;
    return switch (operator) {
      case GREATEST -> !operand.isAtMost(other) || operand == right && other.isAtMost(operand);
      case LEAST -> !other.isAtMost(operand) || operand == right && operand.isAtMost(other);
      case CHOICE -> {
        Range truth = condition.before.join(condition.after);
        yield operand == left ? truth.greatest() > 0 : truth.least() == 0;
      }
      default -> true;
    };
  }

  private boolean isAtMost(ChangeNode other) {
    return before.greatest() <= other.before.least() && after.greatest() <= other.after.least();
  }

  /**
   * A cell that varies, and so keeps this node's change, or else its value, from being known. Those
   * nearest to what has changed come first. Null if there is none.
   */
  ChangeNode blurringCell(boolean ofChange) {
    if (ofChange ? change.isSingle() : before.isSingle() && after.isSingle()) {
      return null;
    }
    if (cell != null) {
      return after.isSingle() ? null : this;
    }
    ChangeNode found = condition == null ? null : condition.blurringCell(ofChange);
    found = found == null && matters(left) ? left.blurringCell(ofChange) : found;
    found = found == null && matters(right) ? right.blurringCell(ofChange) : found;
    return found == null && ofChange ? blurringCell(false) : found;
  }
}
