package io.cutcheck.detect.search.program;

import io.cutcheck.detect.formula.Operation;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A guess at how many moves lie between a cut and a true one: the gap of a comparison, in units of
 * what one move does to it, added up over "all" and least over "any" (Korel 1990). It only ever
 * guides a walk, so it may be as wrong as it likes.
 */
public final class DistanceToTrue {
  private final ProgramNodes nodes;
  private final IncrementalEvaluator evaluator;
  private final boolean[] connectives;

  /** About how much one move changes each node. */
  private final double[] paces;

  private final double[] distances;
  private final int[] comparisons;

  public DistanceToTrue(Program program, IncrementalEvaluator evaluator) {
    this.nodes = program.nodes();
    this.evaluator = evaluator;
    this.connectives = new boolean[nodes.count()];
    this.paces = new double[nodes.count()];
    this.distances = new double[nodes.count()];
    this.comparisons = IntStream.range(0, nodes.count()).filter(this::isComparison).toArray();
    for (int node : comparisons) {
      int right = nodes.operand(node, 1);
      connectives[node] = nodes.op(right) == Operation.SUM && isComparison(nodes.operand(right, 0));
    }
    MoveEffects effects = program.effects();
    int[] counts = new int[nodes.count()];
    for (int effect = 0; effect < effects.first(program.space().moves()); effect++) {
      int input = effects.input(effect);
      paces[input] += (Math.abs((double) effects.amount(effect)) - paces[input]) / ++counts[input];
    }
    calibrate();
  }

  /** What {@link #get} costs. */
  public int cost() {
    return comparisons.length;
  }

  /** Adapts to the values at the present cut, on which the pace of a product depends. */
  public void calibrate() {
    evaluator.isTrue();
    for (int node = 0; node < nodes.count(); node++) {
      if (nodes.op(node) != Operation.INPUT) {
        paces[node] = 1;
        for (int slot = nodes.firstOperand(node); slot < nodes.firstOperand(node + 1); slot++) {
          double pace = paces[nodes.operandAt(slot)] * Math.abs(slope(node, slot));
          paces[node] = Math.max(paces[node], pace);
        }
      }
    }
  }

  public double get() {
    if (evaluator.isTrue()) {
      return 0;
    }
    for (int node : comparisons) {
      distances[node] = value(node) != 0 ? 0 : connectives[node] ? ofParts(node) : ofGap(node);
    }
    return distances[nodes.root()];
  }

  /** Adds to each input's pull how much a rise of it would shorten the distance. */
  public void addPulls(double[] pulls) {
    get();
    double[] own = new double[nodes.count()];
    own[nodes.root()] = 1;
    for (int node = nodes.root(); node >= 0; node--) {
      if (own[node] == 0 || isComparison(node) && value(node) != 0 && own[node] > 0) {
        continue;
      }
      for (int slot = nodes.firstOperand(node); slot < nodes.firstOperand(node + 1); slot++) {
        own[nodes.operandAt(slot)] += own[node] * pull(node, slot);
      }
    }
    Arrays.setAll(pulls, node -> pulls[node] + own[node]);
  }

  private double pull(int node, int slot) {
    if (!isComparison(node)) {
      return slope(node, slot);
    }
    double left = value(nodes.operand(node, 0));
    double right = value(nodes.operand(node, 1));
    double towards = nodes.op(node) == Operation.EQUAL && left < right ? 1 : -1;
    return (slot == nodes.firstOperand(node) ? towards : -towards) / paces[node];
  }

  /** How the node changes with one operand, at the present values. */
  private double slope(int node, int slot) {
    int index = slot - nodes.firstOperand(node);
    return switch (nodes.op(node)) {
      case SUM -> nodes.factorAt(slot);
      case PRODUCT -> Math.max(1, Math.abs(other(node, index))) * (other(node, index) < 0 ? -1 : 1);
      case QUOTIENT -> 1.0 / nodes.constant(node);
      case INPUT, REMAINDER -> 0;
      case GREATEST, LEAST -> value(nodes.operandAt(slot)) == value(node) ? 1 : 0;
      case CHOICE -> index == (value(nodes.operand(node, 0)) != 0 ? 1 : 2) ? 1 : 0;
      default -> isComparison(nodes.operandAt(slot)) ? 0 : 1;
    };
  }

  private double ofGap(int node) {
    double gap = Math.abs(value(nodes.operand(node, 0)) - value(nodes.operand(node, 1)));
    return Math.max(gap, 1) / paces[node];
  }

  private double ofParts(int node) {
    int sum = nodes.operand(node, 1);
    double missing = value(nodes.operand(node, 0)) - value(sum);
    boolean any = value(nodes.operand(node, 0)) == 1;
    double distance = any ? Double.MAX_VALUE : missing;
    for (int slot = nodes.firstOperand(sum); slot < nodes.firstOperand(sum + 1); slot++) {
      int part = nodes.operandAt(slot);
      if (any) {
        distance = Math.min(distance, isComparison(part) ? distances[part] : 1);
      } else if (isComparison(part) && value(part) == 0) {
        distance += distances[part] - 1;
      }
    }
    return distance;
  }

  private boolean isComparison(int node) {
    return nodes.op(node).isComparison();
  }

  private double other(int node, int index) {
    return value(nodes.operand(node, 1 - index));
  }

  private double value(int node) {
    return evaluator.value(node);
  }
}
