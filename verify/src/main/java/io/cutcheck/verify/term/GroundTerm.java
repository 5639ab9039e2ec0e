package io.cutcheck.verify.term;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * An integer function of the consistent cuts in some interval, with bounds on it there. False is 0
 * and true is 1, so "and" is a least operand and "or" a greatest. Only a constant has equal bounds.
 */
public sealed interface GroundTerm {

  long min();

  long max();

  default boolean isBoolean() {
    return min() >= 0 && max() <= 1;
  }

  default List<GroundTerm> operands() {
    return List.of();
  }

  /** The parts of an "and"; anything else is its own only part. */
  default List<GroundTerm> conjuncts() {
    return this instanceof Extreme extreme && !extreme.greatest() ? operands() : List.of(this);
  }

  /** The parts of an "or"; anything else is its own only part. */
  default List<GroundTerm> disjuncts() {
    return this instanceof Extreme extreme && extreme.greatest() ? operands() : List.of(this);
  }

  record Constant(long value) implements GroundTerm {
    public static final GroundTerm ZERO = new Constant(0);
    public static final GroundTerm ONE = new Constant(1);

    @Override
    public long min() {
      return value;
    }

    @Override
    public long max() {
      return value;
    }
  }

  /**
   * A function of one process's state, in pieces {@code first} to {@code last}. Piece {@code i} has
   * {@code values[i]} from {@code states[i]} on; the first also covers all earlier states.
   */
  record Local(int process, int[] states, long[] values, int first, int last, long min, long max)
      implements GroundTerm {
    public static GroundTerm of(int process, int[] states, long[] values, int first, int last) {
      long min = values[first];
      long max = min;
      for (int piece = first + 1; piece <= last; piece++) {
        min = Math.min(min, values[piece]);
        max = Math.max(max, values[piece]);
      }
      return min == max
          ? new Constant(min)
          : new Local(process, states, values, first, last, min, max);
    }

    /** The same pieces of the same arrays. A record's own methods are slow until optimised. */
    @Override
    public boolean equals(Object other) {
      return other instanceof Local it
          && values == it.values
          && states == it.states
          && process == it.process
          && first == it.first
          && last == it.last
          && min == it.min
          && max == it.max;
    }

    @Override
    public int hashCode() {
      return ((process * 31 + first) * 31 + last) * 31 + System.identityHashCode(values);
    }

    public long valueAt(int state) {
      return values[pieceAt(state)];
    }

    public boolean isTrueAt(int state) {
      return valueAt(state) != 0;
    }

    /** The first state of the next piece, or the greatest integer after the last piece. */
    public int end(int piece) {
      return piece < last ? states[piece + 1] : Integer.MAX_VALUE;
    }

    public int pieces() {
      return last - first + 1;
    }

    public int pieceAt(int state) {
      int low = first;
      for (int high = last; low < high; ) {
        int middle = (low + high + 1) >>> 1;
        if (states[middle] <= state) {
          low = middle;
        } else {
          high = middle - 1;
        }
      }
      return low;
    }
  }

  /** The total weight of those of the messages that are in flight. */
  record Traffic(int[] messages, long[] weights, long min, long max) implements GroundTerm {
    /** Those with the weight 0 are left out. */
    public static GroundTerm of(IntList given, IntToLongFunction weight) {
      int[] messages = new int[given.size()];
      long[] weights = new long[messages.length];
      int size = 0;
      for (int i = 0; i < messages.length; i++) {
        messages[size] = given.getInt(i);
        weights[size] = weight.applyAsLong(messages[size]);
        size += weights[size] != 0 ? 1 : 0;
      }
      return size == messages.length
          ? of(messages, weights)
          : of(Arrays.copyOf(messages, size), Arrays.copyOf(weights, size));
    }

    public static GroundTerm of(int[] messages, long[] weights) {
      long min = 0;
      long max = 0;
      for (long weight : weights) {
        min = Math.addExact(min, Math.min(weight, 0));
        max = Math.addExact(max, Math.max(weight, 0));
      }
      return min == max ? Constant.ZERO : new Traffic(messages, weights, min, max);
    }
  }

  /** A term with its factor in a sum. */
  record Part(long factor, GroundTerm term) {
    /** Whether it is a weighted count of the events in the cut. */
    public boolean isLinear() {
      return term instanceof Local || term instanceof Traffic;
    }

    public long min() {
      return Math.multiplyExact(factor, factor > 0 ? term.min() : term.max());
    }

    public long max() {
      return Math.multiplyExact(factor, factor > 0 ? term.max() : term.min());
    }
  }

  /** No part is a constant or a sum; there is at most one local a process, and one traffic. */
  record Sum(long constant, List<Part> parts, long min, long max) implements GroundTerm {
    @Override
    public List<GroundTerm> operands() {
      List<GroundTerm> operands = new ArrayList<>(parts.size());
      for (Part part : parts) {
        operands.add(part.term());
      }
      return operands;
    }
  }

  record Extreme(boolean greatest, List<GroundTerm> operands, long min, long max)
      implements GroundTerm {}

  /** Whether the term is at least the bound, or with {@code reached} false, below it. */
  record Threshold(GroundTerm term, long bound, boolean reached) implements GroundTerm {
    /** Its value where the term has this one. */
    public long valueFor(long value) {
      return value >= bound == reached ? 1 : 0;
    }

    @Override
    public long min() {
      return 0;
    }

    @Override
    public long max() {
      return 1;
    }

    @Override
    public List<GroundTerm> operands() {
      return List.of(term);
    }
  }

  record Binary(Operation.Basic operation, GroundTerm left, GroundTerm right, long min, long max)
      implements GroundTerm {
    @Override
    public List<GroundTerm> operands() {
      return List.of(left, right);
    }
  }

  record Choice(GroundTerm condition, GroundTerm then, GroundTerm otherwise, long min, long max)
      implements GroundTerm {
    @Override
    public List<GroundTerm> operands() {
      return List.of(condition, then, otherwise);
    }
  }
}
