package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.algebra.ScalarOperator;
import java.util.List;

/** Interval arithmetic and three-valued logic: a node for each {@link ScalarOperator}. */
public final class OperatorNodes {
  private OperatorNodes() {}

  public static ScalarNode of(ScalarOperator operator, List<ScalarNode> operands) {
    ScalarNode[] all = operands.toArray(ScalarNode[]::new);
    return switch (operator) {
      case NOT -> new NotNode(all);
      case AND -> new ConnectiveNode(all, 0);
      case OR -> new ConnectiveNode(all, 1);
      case IF -> new IfNode(all);
      case EQUAL -> new EqualNode(all);
      case LESS -> new LessNode(all);
      default -> new ArithmeticNode(operator, all);
    };
  }

  abstract static class OperatorNode extends ScalarNode {
    final ScalarNode[] operands;
    final ScalarNode first;
    final ScalarNode last;

    OperatorNode(ScalarNode[] operands) {
      this.operands = operands;
      this.first = operands[0];
      this.last = operands[operands.length - 1];
    }

    @Override
    protected void propose(SplitCandidates candidates) {
      for (ScalarNode operand : operands) {
        operand.proposeSplits(candidates);
      }
    }
  }

  private static final class NotNode extends OperatorNode {
    NotNode(ScalarNode[] operands) {
      super(operands);
    }

    @Override
    public void evaluate() {
      first.evaluate();
      set(1 - first.max(), 1 - first.min());
    }
  }

  /** An {@code and} or an {@code or}, which one operand with the decisive value settles. */
  private static final class ConnectiveNode extends OperatorNode {
    private final long decisive;

    ConnectiveNode(ScalarNode[] operands, long decisive) {
      super(operands);
      this.decisive = decisive;
    }

    @Override
    public void evaluate() {
      set(1 - decisive);
      for (ScalarNode operand : operands) {
        operand.evaluate();
        if (!operand.isPoint()) {
          set(0, 1);
        } else if (operand.min() == decisive) {
          set(decisive);
          return;
        }
      }
    }
  }

  private static final class IfNode extends OperatorNode {
    IfNode(ScalarNode[] operands) {
      super(operands);
    }

    @Override
    public void evaluate() {
      first.evaluate();
      ScalarNode branch = first.isFalse() ? last : operands[1];
      branch.evaluate();
      set(branch.min(), branch.max());
      if (!first.isPoint()) {
        last.evaluate();
        include(last.min(), last.max());
      }
    }

    @Override
    protected void propose(SplitCandidates candidates) {
      (!first.isPoint() ? first : first.isFalse() ? last : operands[1]).proposeSplits(candidates);
    }
  }

  private static final class EqualNode extends OperatorNode {
    EqualNode(ScalarNode[] operands) {
      super(operands);
    }

    @Override
    public void evaluate() {
      first.evaluate();
      last.evaluate();
      boolean overlap = first.min() <= last.max() && last.min() <= first.max();
      setTruth(overlap && first.isPoint() && last.isPoint(), overlap);
    }
  }

  private static final class LessNode extends OperatorNode {
    LessNode(ScalarNode[] operands) {
      super(operands);
    }

    @Override
    public void evaluate() {
      first.evaluate();
      last.evaluate();
      setTruth(first.max() < last.min(), first.min() < last.max());
    }
  }
}
