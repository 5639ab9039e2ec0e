package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.column.ValueInterval;

/**
 * A node of a compiled expression. Evaluating it gives an interval that holds its value at every
 * cut of the present case, for all that the names are bound to. If all of those are single, so is
 * the interval.
 */
public abstract class ScalarNode extends ValueInterval {
  public abstract void evaluate();

  /** After an evaluation that gave no single value: proposes splits that could sharpen it. */
  public final void proposeSplits(SplitCandidates candidates) {
    if (!isPoint()) {
      propose(candidates);
    }
  }

  protected void propose(SplitCandidates candidates) {}

  /** A node that keeps whatever interval it is given. */
  public static ScalarNode fixed(long min, long max) {
    ScalarNode node = new FixedNode();
    node.set(min, max);
    return node;
  }

  private static final class FixedNode extends ScalarNode {
    @Override
    public void evaluate() {
      // Nothing to compute.
    }
  }
}
