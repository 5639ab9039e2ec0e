package io.cutcheck.detect.search.program;

import io.cutcheck.detect.range.Range;

/**
 * What each node can be over a set of cuts: a range, its exact value at the least of those cuts
 * (the <em>sample</em>), and a <em>stride</em> that divides the difference between any two of its
 * values. The stride is what shows that a sum of even numbers is never 7. A node that could wrap
 * has every value and stride 1, so no conclusion ever rests on an overflow.
 */
public final class NodeBounds {
  private final ProgramNodes nodes;
  private final long[] lows;
  private final long[] highs;
  private final long[] samples;
  private final long[] strides;

  NodeBounds(ProgramNodes nodes) {
    this.nodes = nodes;
    lows = new long[nodes.count()];
    highs = new long[nodes.count()];
    samples = new long[nodes.count()];
    strides = new long[nodes.count()];
  }

  /** Over the whole space, from the inputs' ranges alone. */
  static NodeBounds overall(ProgramNodes nodes) {
    NodeBounds bounds = new NodeBounds(nodes);
    for (int node = 0; node < nodes.count(); node++) {
      if (nodes.op(node) == NodeOperator.INPUT) {
        bounds.setInput(node, Range.ALL, nodes.constant(node), 1);
      }
    }
    bounds.propagate();
    return bounds;
  }

  /** Whether the formula is false at every one of the cuts. */
  public boolean ruleOut() {
    return highs[nodes.root()] == 0;
  }

  public boolean trueAtLeastCut() {
    return samples[nodes.root()] != 0;
  }

  Range range(int node) {
    return new Range(lows[node], highs[node]);
  }

  boolean isFixed(int node) {
    return lows[node] == highs[node];
  }

  long sample(int node) {
    return samples[node];
  }

  void copySamples(long[] values) {
    System.arraycopy(samples, 0, values, 0, samples.length);
  }

  void setInput(int input, Range range, long sample, long stride) {
    samples[input] = sample;
    set(input, range.meet(nodes.range(input)), range.isNarrow() ? stride : Math.min(stride, 1));
  }

  /** Bounds all other nodes from the inputs. */
  void propagate() {
    for (int node = 0; node < nodes.count(); node++) {
      if (nodes.op(node) != NodeOperator.INPUT) {
        samples[node] = nodes.compute(node, samples);
        bound(node);
      }
    }
  }

  private void bound(int node) {
    int left = nodes.operand(node, 0);
    int right = nodes.operandAt(nodes.firstOperand(node + 1) - 1);
    switch (nodes.op(node)) {
      case INPUT -> throw new IllegalArgumentException("an input has no operands");
      case SUM -> sum(node);
      case PRODUCT -> product(node, left, right);
      case QUOTIENT -> quotient(node, left, nodes.constant(node));
      case REMAINDER -> remainder(node, left, nodes.constant(node));
      case GREATEST, LEAST -> set(node, byRanges(node, left, right), either(left, right));
      case CHOICE -> choice(node, left, nodes.operand(node, 1), right);
      case LESS, AT_MOST -> set(node, byRanges(node, left, right), 1);
      case EQUAL, NOT_EQUAL -> truth(node, isFixed(left) && isFixed(right) || differ(left, right));
    }
  }

  private Range byRanges(int node, int left, int right) {
    return nodes.op(node).bound(range(left), range(right));
  }

  private void sum(int node) {
    Range range = Range.of(nodes.constant(node));
    long stride = 0;
    for (int slot = nodes.firstOperand(node); slot < nodes.firstOperand(node + 1); slot++) {
      int addend = nodes.operandAt(slot);
      range = range.plus(range(addend).times(nodes.factorAt(slot)));
      stride = Congruences.gcd(stride, Congruences.times(strides[addend], nodes.factorAt(slot)));
    }
    set(node, range, stride);
  }

  private void product(int node, int left, int right) {
    long stride =
        Congruences.gcd(
            Congruences.times(strides[left], strides[right]),
            Congruences.gcd(
                Congruences.times(strides[left], samples[right]),
                Congruences.times(strides[right], samples[left])));
    set(node, range(left).times(range(right)), stride);
  }

  private void quotient(int node, int dividend, long divisor) {
    Range range = NodeOperator.QUOTIENT.bound(range(dividend), Range.of(divisor));
    set(node, range, strides[dividend] % divisor == 0 ? strides[dividend] / divisor : 1);
  }

  private void remainder(int node, int dividend, long divisor) {
    long low = lows[dividend];
    long high = highs[dividend];
    long stride = Congruences.gcd(strides[dividend], divisor);
    if (Math.floorDiv(low, divisor) == Math.floorDiv(high, divisor)) {
      set(node, new Range(Math.floorMod(low, divisor), Math.floorMod(high, divisor)), stride);
    } else {
      long offset = samples[node] % stride;
      set(node, new Range(offset, divisor - stride + offset), stride);
    }
  }

  private void choice(int node, int condition, int then, int otherwise) {
    if (isFixed(condition)) {
      int chosen = samples[condition] != 0 ? then : otherwise;
      set(node, range(chosen), strides[chosen]);
    } else {
      set(node, range(then).join(range(otherwise)), either(then, otherwise));
    }
  }

  private void truth(int node, boolean decided) {
    set(node, decided ? Range.of(samples[node]) : new Range(0, 1), 1);
  }

  private boolean differ(int left, int right) {
    if (highs[left] < lows[right] || highs[right] < lows[left]) {
      return true;
    }
    long stride = Congruences.gcd(strides[left], strides[right]);
    return stride > 1
        && Math.floorMod(samples[left], stride) != Math.floorMod(samples[right], stride);
  }

  /** The stride of a value that is now one node's and now the other's. */
  private long either(int one, int other) {
    return Congruences.gcd(
        Congruences.gcd(strides[one], strides[other]),
        Congruences.between(samples[one], samples[other]));
  }

  private void set(int node, Range range, long stride) {
    lows[node] = stride == 0 ? samples[node] : range.least();
    highs[node] = stride == 0 ? samples[node] : range.greatest();
    strides[node] = isFixed(node) ? 0 : range.isNarrow() ? stride : 1;
  }
}
