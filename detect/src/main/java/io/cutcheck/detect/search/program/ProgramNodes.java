package io.cutcheck.detect.search.program;

import io.cutcheck.detect.formula.Operation;
import io.cutcheck.detect.range.Range;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The graph of a compiled formula. Operands come before their users, and the last node is the
 * formula. Each use of an operand has a <em>slot</em>. An input is its constant plus the {@link
 * MoveEffects} of the moves that are done. A sum is its constant plus each operand times its
 * factor.
 */
final class ProgramNodes {
  private final Operation[] ops;
  private final long[] constants;
  private final Range[] ranges;
  private final int[] firstOperand;
  private final int[] operands;
  private final long[] factors;
  private final int[] firstUse;
  private final int[] users;
  private final long[] useFactors;
  private final int[] heights;

  private ProgramNodes(Builder builder) {
    ops = builder.ops.toArray(Operation[]::new);
    constants = builder.constants.toLongArray();
    ranges = builder.ranges.toArray(Range[]::new);
    firstOperand = builder.firstOperand.toIntArray();
    operands = builder.operands.toIntArray();
    factors = builder.factors.toLongArray();
    firstUse = new int[ops.length + 1];
    users = new int[operands.length];
    useFactors = new long[operands.length];
    heights = new int[ops.length];
    Arrays.stream(operands).forEach(operand -> firstUse[operand]++);
    for (int node = 0; node < ops.length; node++) {
      firstUse[node + 1] += firstUse[node];
    }
    for (int node = 0; node < ops.length; node++) {
      for (int slot = firstOperand[node]; slot < firstOperand[node + 1]; slot++) {
        int use = --firstUse[operands[slot]];
        users[use] = node;
        useFactors[use] = factors[slot];
        heights[node] = Math.max(heights[node], heights[operands[slot]] + 1);
      }
    }
  }

  int count() {
    return ops.length;
  }

  int root() {
    return ops.length - 1;
  }

  Operation op(int node) {
    return ops[node];
  }

  /** An input's value at the least cut, a sum's constant, or a divisor. */
  long constant(int node) {
    return constants[node];
  }

  /** Holds every value of an input. */
  Range range(int input) {
    return ranges[input];
  }

  int firstOperand(int node) {
    return firstOperand[node];
  }

  int operandAt(int slot) {
    return operands[slot];
  }

  long factorAt(int slot) {
    return factors[slot];
  }

  int operand(int node, int index) {
    return operands[firstOperand[node] + index];
  }

  int firstUse(int node) {
    return firstUse[node];
  }

  int user(int use) {
    return users[use];
  }

  long useFactor(int use) {
    return useFactors[use];
  }

  /** The longest way down to an input. */
  int height(int node) {
    return heights[node];
  }

  /** The value of a node that is no input, from those of its operands. */
  long compute(int node, long[] values) {
    int slot = firstOperand[node];
    long left = values[operands[slot]];
    return switch (ops[node]) {
      case SUM -> sum(node, values);
      case CHOICE -> values[operands[left != 0 ? slot + 1 : slot + 2]];
      case QUOTIENT, REMAINDER -> ops[node].applyAsLong(left, constants[node]);
      default -> ops[node].applyAsLong(left, values[operands[slot + 1]]);
    };
  }

  /** Bounds on a node that is no input, from those on its operands. Exact if those are. */
  Range bound(int node, IntFunction<Range> rangeOf) {
    int first = firstOperand[node];
    if (ops[node] == Operation.SUM) {
      Range total = Range.of(constants[node]);
      for (int slot = first; slot < firstOperand[node + 1]; slot++) {
        total = total.plus(rangeOf.apply(operands[slot]).times(factors[slot]));
      }
      return total;
    }
    Range left = rangeOf.apply(operands[first]);
    if (ops[node] == Operation.CHOICE) {
      return left.isSingle()
          ? rangeOf.apply(operands[left.isZero() ? first + 2 : first + 1])
          : rangeOf.apply(operands[first + 1]).join(rangeOf.apply(operands[first + 2]));
    }
    boolean divides = first + 1 == firstOperand[node + 1];
    return ops[node].bound(
        left, divides ? Range.of(constants[node]) : rangeOf.apply(operands[first + 1]));
  }

  private long sum(int node, long[] values) {
    long sum = constants[node];
    for (int slot = firstOperand[node]; slot < firstOperand[node + 1]; slot++) {
      sum += factors[slot] * values[operands[slot]];
    }
    return sum;
  }

  static final class Builder {
    private final List<Operation> ops = new ArrayList<>();
    private final LongArrayList constants = new LongArrayList();
    private final List<Range> ranges = new ArrayList<>();
    private final IntArrayList firstOperand = IntArrayList.of(0);
    private final IntArrayList operands = new IntArrayList();
    private final LongArrayList factors = new LongArrayList();

    /** The number that the next node gets. */
    int next() {
      return ops.size();
    }

    int input(long initial, Range range) {
      int node = add(Operation.INPUT, initial);
      ranges.set(node, range);
      return node;
    }

    int sum(long constant, IntArrayList addends, LongArrayList addendFactors) {
      operands.addAll(addends);
      factors.addAll(addendFactors);
      return add(Operation.SUM, constant);
    }

    int add(Operation op, long constant, int... more) {
      for (int operand : more) {
        operands.add(operand);
        factors.add(0);
      }
      ops.add(op);
      constants.add(constant);
      ranges.add(Range.ALL);
      firstOperand.add(operands.size());
      return ops.size() - 1;
    }

    ProgramNodes build() {
      return new ProgramNodes(this);
    }
  }
}
