package io.cutcheck.detect.search.program;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;

/**
 * Lists the values that each node can have, as long as they are few, whatever the order among the
 * lanes. That shows what ranges and strides can't: no product of numbers up to 20 is 23.
 */
public final class ValueSets {
  private static final int MAX_VALUES = 1 << 12;
  private static final long MAX_WORK = 1 << 24;
  private static final long[] EITHER = {0, 1};

  private final ProgramNodes nodes;

  /** Null where a node may have too many values to list. */
  private final long[][] sets;

  private final long[] scratch;
  private long work;

  private ValueSets(ProgramNodes nodes) {
    this.nodes = nodes;
    this.sets = new long[nodes.count()][];
    this.scratch = new long[nodes.count()];
  }

  /** Whether the formula is false whatever values its inputs take. */
  public static boolean ruleOut(InputHistories tracks) {
    ValueSets values = new ValueSets(tracks.program().nodes());
    values.listInputs(tracks);
    values.listOthers();
    return Arrays.equals(values.sets[values.nodes.root()], new long[] {0});
  }

  private void listInputs(InputHistories tracks) {
    Arrays.setAll(sets, node -> new long[] {nodes.constant(node)});
    for (int index = 0; index < tracks.count(); index++) {
      InputHistory track = tracks.get(index);
      if (sets[track.input()] != null) {
        sets[track.input()] = combine(sets[track.input()], totals(track), Long::sum);
      }
    }
  }

  private static long[] totals(InputHistory track) {
    LongOpenHashSet totals = new LongOpenHashSet();
    for (int index = 0; index <= track.size() && totals.size() <= MAX_VALUES; index++) {
      totals.add(track.total(index));
    }
    return listed(totals);
  }

  private void listOthers() {
    for (int node = 0; node < nodes.count(); node++) {
      sets[node] =
          switch (nodes.op(node)) {
            case INPUT -> sets[node];
            case SUM -> sum(node);
            case CHOICE -> choice(node);
            case PRODUCT, QUOTIENT, REMAINDER, GREATEST, LEAST -> computed(node);
            case LESS, AT_MOST, EQUAL, NOT_EQUAL -> {
              long[] values = computed(node);
              yield values == null ? EITHER : values;
            }
          };
    }
  }

  private long[] sum(int node) {
    long[] sums = sets[node];
    for (int slot = nodes.firstOperand(node); slot < nodes.firstOperand(node + 1); slot++) {
      long factor = nodes.factorAt(slot);
      sums = combine(sums, sets[nodes.operandAt(slot)], (sum, value) -> sum + factor * value);
    }
    return sums;
  }

  private long[] choice(int node) {
    long[] then = sets[nodes.operand(node, 1)];
    long[] otherwise = sets[nodes.operand(node, 2)];
    if (then == null || otherwise == null || (work += then.length + otherwise.length) > MAX_WORK) {
      return null;
    }
    LongOpenHashSet values = new LongOpenHashSet(then);
    Arrays.stream(otherwise).forEach(values::add);
    return listed(values);
  }

  private long[] computed(int node) {
    int left = nodes.operand(node, 0);
    int right = nodes.operandAt(nodes.firstOperand(node + 1) - 1);
    return combine(
        sets[left],
        left == right ? new long[1] : sets[right],
        (leftValue, rightValue) -> {
          scratch[right] = rightValue;
          scratch[left] = leftValue;
          return nodes.compute(node, scratch);
        });
  }

  private long[] combine(long[] lefts, long[] rights, LongBinaryOperator operator) {
    if (lefts == null || rights == null || work + (long) lefts.length * rights.length > MAX_WORK) {
      return null;
    }
    LongOpenHashSet values = new LongOpenHashSet();
    for (int index = 0; index < lefts.length && values.size() <= MAX_VALUES; index++) {
      for (long right : rights) {
        values.add(operator.applyAsLong(lefts[index], right));
      }
      work += rights.length;
    }
    return listed(values);
  }

  private static long[] listed(LongOpenHashSet values) {
    return values.size() <= MAX_VALUES ? values.toLongArray() : null;
  }
}
