package io.cutcheck.detect.search.program;

import io.cutcheck.detect.formula.Operation;
import io.cutcheck.detect.range.Range;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Which way each move can change the formula, wherever it is made. A move that can't make it true
 * is <em>harmless</em>: if any schedule avoids the formula, one that makes this move as early as
 * possible does too.
 */
public final class Monotonicity {
  private static final int RAISES = 1;
  private static final int LOWERS = 2;
  private static final int BOTH = RAISES | LOWERS;

  private final ProgramNodes nodes;
  private final MoveEffects effects;
  private final BitSet raising;
  private final BitSet lowering;
  private final BitSet effective;
  private final Range[] ranges;

  /** What a rise of each node may do to the formula. */
  private final byte[] monotonicity;

  public Monotonicity(Program program) {
    nodes = program.nodes();
    effects = program.effects();

    ranges = new Range[nodes.count()];
    Arrays.setAll(
        ranges,
        node ->
            nodes.op(node) == Operation.INPUT
                ? nodes.range(node)
                : nodes.bound(node, it -> ranges[it]));
    monotonicity = new byte[nodes.count()];
    monotonicity[nodes.root()] = RAISES;
    for (int node = nodes.root(); node >= 0; node--) {
      if (ranges[node].isSingle()) {
        monotonicity[node] = 0;
      } else if (monotonicity[node] != 0) {
        if (mayWrap(node)) {
          monotonicity[node] = BOTH;
        }
        passDown(node);
      }
    }
    effective = effects.moves();
    long[] all = effective.toLongArray();
    long[] raises = new long[all.length];
    long[] lowers = new long[all.length];
    for (int word = 0; word < all.length; word++) {
      for (long left = all[word]; left != 0; left &= left - 1) {
        int bit = Long.numberOfTrailingZeros(left);
        long leaning = leaning(Long.SIZE * word + bit);
        raises[word] |= (leaning & RAISES) << bit;
        lowers[word] |= leaning / LOWERS << bit;
      }
    }
    raising = BitSet.valueOf(raises);
    lowering = BitSet.valueOf(lowers);
  }

  /** The moves that are not harmless. This and the next two are shared: only read them. */
  public BitSet risky() {
    return raising;
  }

  /** The moves that may make the formula false. */
  public BitSet helpful() {
    return lowering;
  }

  /** The moves that change any of its inputs. */
  public BitSet effective() {
    return effective;
  }

  private int leaning(int move) {
    int leaning = 0;
    for (int effect = effects.first(move); effect < effects.first(move + 1); effect++) {
      leaning |= signed(monotonicity[effects.input(effect)], effects.amount(effect));
    }
    return leaning;
  }

  /** An amount's sign means nothing if the input's values are too far apart for a long. */
  private boolean mayWrap(int node) {
    return nodes.op(node) == Operation.INPUT && !ranges[node].isNarrow();
  }

  private void passDown(int node) {
    int leaning = monotonicity[node];
    for (int slot = nodes.firstOperand(node); slot < nodes.firstOperand(node + 1); slot++) {
      int index = slot - nodes.firstOperand(node);
      int passed =
          switch (nodes.op(node)) {
            case INPUT, QUOTIENT, GREATEST, LEAST -> leaning;
            case SUM -> signed(leaning, nodes.factorAt(slot));
            case PRODUCT -> compared(leaning, other(node, index), Range.of(0));
            case REMAINDER -> BOTH;
            case CHOICE -> index > 0 ? leaning : compared(leaning, at(node, 1), at(node, 2));
            case LESS, AT_MOST -> signed(leaning, index == 0 ? -1 : 1);
            case GREATER, AT_LEAST -> signed(leaning, index == 0 ? 1 : -1);
            case EQUAL -> compared(leaning, other(node, index), at(node, index));
            case NOT_EQUAL -> compared(leaning, at(node, index), other(node, index));
          };
      monotonicity[nodes.operandAt(slot)] |= (byte) passed;
    }
  }

  private Range at(int node, int index) {
    return ranges[nodes.operand(node, index)];
  }

  private Range other(int node, int index) {
    return at(node, 1 - index);
  }

  /** The leaning if one range is never below the other, and its opposite if never above. */
  private static int compared(int leaning, Range one, Range other) {
    return one.least() >= other.greatest()
        ? leaning
        : one.greatest() <= other.least() ? signed(leaning, -1) : BOTH;
  }

  private static int signed(int leaning, long sign) {
    return sign >= 0 || leaning == 0 || leaning == BOTH ? leaning : BOTH - leaning;
  }
}
