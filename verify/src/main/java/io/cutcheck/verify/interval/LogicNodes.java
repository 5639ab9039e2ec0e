package io.cutcheck.verify.interval;

import io.cutcheck.query.Relation;
import java.util.List;

/** Comparisons and logical operators, in three-valued logic. */
public final class LogicNodes {
  private LogicNodes() {}

  /** A comparison of two expressions, of which neither is a constant. */
  public static final class ComparisonNode extends IntervalNode {
    public final Relation relation;
    public final IntervalNode left;
    public final IntervalNode right;

    public ComparisonNode(Relation relation, IntervalNode left, IntervalNode right) {
      super(left, right);
      this.relation = relation;
      this.left = left;
      this.right = right;
    }

    @Override
    protected void compute() {
      left.evaluate();
      right.evaluate();
      boolean less = left.min < right.max;
      boolean greater = left.max > right.min;
      boolean equal = left.min <= right.max && left.max >= right.min;
      long split = Math.max(left.hint, right.hint);
      switch (relation) {
        case EQUAL -> setTruth(!less && !greater, equal, split);
        case NOT_EQUAL -> setTruth(!equal, less || greater, split);
        case LESS -> setTruth(!equal && !greater, less, split);
        case AT_MOST -> setTruth(!greater, less || equal, split);
        case GREATER -> setTruth(!equal && !less, greater, split);
        case AT_LEAST -> setTruth(!less, greater || equal, split);
      }
    }
  }

  /** {@code and} or {@code or}. */
  public static final class AndOrNode extends IntervalNode {
    private final IntervalNode[] parts;

    /** The value of one part that settles the whole: 0 for {@code and}, 1 for {@code or}. */
    private final long decisive;

    public AndOrNode(boolean isAnd, List<IntervalNode> parts) {
      super(parts.toArray(IntervalNode[]::new));
      this.parts = parts.toArray(IntervalNode[]::new);
      this.decisive = isAnd ? 0 : 1;
    }

    @Override
    protected void compute() {
      combine(false);
    }

    @Override
    public void assume() {
      combine(decisive == 0);
    }

    @Override
    public boolean narrows() {
      return decisive == 0;
    }

    private void combine(boolean assuming) {
      boolean open = false;
      long split = SplitHint.NONE;
      for (IntervalNode part : parts) {
        if (assuming) {
          part.assume();
        } else {
          part.evaluate();
        }
        if (part.min != part.max) {
          open = true;
          split = Math.max(split, part.hint);
        } else if (part.min == decisive) {
          setExactly(decisive);
          return;
        }
      }
      set(open ? 0 : 1 - decisive, open ? 1 : 1 - decisive, split);
    }
  }

  /** A test of a value against constants, which a read of the run applies to each change. */
  public static IntervalNode test(IntervalNode operand, ValueTest test) {
    if (operand instanceof SeriesRead read) {
      return read.tested(test);
    }
    if (operand instanceof MapRead read && read.tested(test) != null) {
      return read.tested(test);
    }
    return new IntervalNode(operand) {
      @Override
      protected void compute() {
        operand.evaluate();
        if (test.isSettledBy(operand.min, operand.max)) {
          setExactly(test.outcome(operand.min));
        } else {
          set(0, 1, operand.hint);
        }
      }
    };
  }

  public static IntervalNode not(IntervalNode condition) {
    return condition instanceof MapRead read
        ? read.negated()
        : test(condition, ValueTest.of(Relation.EQUAL, 0));
  }

  /** {@code then if condition else otherwise}. */
  public static IntervalNode choice(
      IntervalNode condition, IntervalNode then, IntervalNode otherwise) {
    return new IntervalNode(condition, then, otherwise) {
      @Override
      protected void compute() {
        condition.evaluate();
        IntervalNode one = condition.max != 0 ? then : otherwise;
        IntervalNode other = condition.min != 0 ? then : otherwise;
        one.evaluate();
        if (other != one) {
          other.evaluate();
        }
        set(
            Math.min(one.min, other.min),
            Math.max(one.max, other.max),
            Math.max(condition.hint, Math.max(one.hint, other.hint)));
      }
    };
  }
}
