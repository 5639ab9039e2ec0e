package io.cutcheck.detect.search.program;

import io.cutcheck.detect.formula.Operation;
import io.cutcheck.detect.range.Range;

/**
 * A condition on one input that every true cut of a box meets: {@code value - low}, read without a
 * sign, is at most {@code span}. It costs an addition and a comparison a cut, and only the cuts
 * that pass are evaluated in full.
 *
 * @param start the input's value at the box's least cut
 */
public record LinearFilter(int input, long start, long low, long span) {
  /** Lets every cut pass. */
  private static final LinearFilter NONE = new LinearFilter(-1, 0, 0, -1);

  public boolean passes(long value) {
    return Long.compareUnsigned(value - low, span) <= 0;
  }

  /** What the move adds to the input. */
  public long weight(MoveEffects effects, int move) {
    for (int effect = effects.first(move); effect < effects.first(move + 1); effect++) {
      if (effects.input(effect) == input) {
        return effects.amount(effect);
      }
    }
    return 0;
  }

  /** The formula must be undecided by the bounds. */
  static LinearFilter of(ProgramNodes nodes, BoxBounds bounds) {
    return necessary(nodes, bounds, nodes.root(), true);
  }

  private static LinearFilter necessary(
      ProgramNodes nodes, BoxBounds bounds, int node, boolean lookInside) {
    Operation op = nodes.op(node);
    if (!op.isComparison()) {
      return NONE;
    }
    int left = nodes.operand(node, 0);
    int right = nodes.operand(node, 1);
    if (op == Operation.AT_MOST
        && nodes.op(right) == Operation.SUM
        && bounds.range(left).least() == bounds.range(right).greatest()) {
      return lookInside ? strictestPart(nodes, bounds, right) : NONE;
    }
    boolean onLeft = bounds.isFixed(right);
    int input = onLeft ? left : right;
    if (nodes.op(input) != Operation.INPUT || !bounds.isFixed(onLeft ? right : left)) {
      return NONE;
    }
    long limit = bounds.sample(onLeft ? right : left);
    long start = bounds.sample(input);
    Range range = bounds.range(input);
    long strict = op == Operation.LESS ? 1 : 0;
    return switch (op) {
      case EQUAL -> new LinearFilter(input, start, limit, 0);
      case NOT_EQUAL -> new LinearFilter(input, start, limit + 1, -2);
      default ->
          onLeft
              ? new LinearFilter(input, start, range.least(), limit - strict - range.least())
              : new LinearFilter(input, start, limit + strict, range.greatest() - limit - strict);
    };
  }

  /** A sum that must reach its upper bound is a conjunction: each open addend must be true. */
  private static LinearFilter strictestPart(ProgramNodes nodes, BoxBounds bounds, int sum) {
    LinearFilter best = NONE;
    if (bounds.range(sum).isNarrow()) {
      for (int slot = nodes.firstOperand(sum); slot < nodes.firstOperand(sum + 1); slot++) {
        int part = nodes.operandAt(slot);
        if (nodes.factorAt(slot) > 0 && !bounds.isFixed(part)) {
          LinearFilter filter = necessary(nodes, bounds, part, false);
          best = Long.compareUnsigned(filter.span, best.span) < 0 ? filter : best;
        }
      }
    }
    return best;
  }
}
