package io.cutcheck.verify.term;

import java.util.Arrays;
import java.util.List;

/**
 * An integer function of the consistent cuts in some box, with bounds on it there. False is 0 and
 * true is 1, so "and" is a least operand and "or" a greatest. Only a constant has equal bounds.
 */
public sealed interface Term {
  Term ZERO = new Constant(0);
  Term ONE = new Constant(1);

  long min();

  long max();

  default List<Term> operands() {
    return List.of();
  }

  /** The parts of an "and"; anything else is its own only part. */
  default List<Term> conjuncts() {
    return this instanceof Extreme extreme && !extreme.greatest() ? operands() : List.of(this);
  }

  /** The parts of an "or"; anything else is its own only part. */
  default List<Term> disjuncts() {
    return this instanceof Extreme extreme && extreme.greatest() ? operands() : List.of(this);
  }

  record Constant(long value) implements Term {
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
      implements Term {
    static Term of(int process, int[] states, long[] values, int first, int last) {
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

    public boolean isTrueAt(int state) {
      return values[pieceAt(state)] != 0;
    }

    int pieceAt(int state) {
      int found = Arrays.binarySearch(states, first + 1, last + 1, state);
      return found >= 0 ? found : -found - 2;
    }
  }

  /** The total weight of those of the messages that are in flight. */
  record Traffic(int[] messages, long[] weights, long min, long max) implements Term {
    static Term of(int[] messages, long[] weights) {
      long min = 0;
      long max = 0;
      for (long weight : weights) {
        min = Math.addExact(min, Math.min(weight, 0));
        max = Math.addExact(max, Math.max(weight, 0));
      }
      return min == max ? ZERO : new Traffic(messages, weights, min, max);
    }
  }

  /** A term with its factor in a sum. */
  record Part(long factor, Term term) {
    public long min() {
      return Math.multiplyExact(factor, factor > 0 ? term.min() : term.max());
    }

    public long max() {
      return Math.multiplyExact(factor, factor > 0 ? term.max() : term.min());
    }
  }

  /** No part is a constant or a sum; there is at most one local a process, and one traffic. */
  record Sum(long constant, List<Part> parts, long min, long max) implements Term {
    @Override
    public List<Term> operands() {
      return parts.stream().map(Part::term).toList();
    }
  }

  record Extreme(boolean greatest, List<Term> operands, long min, long max) implements Term {}

  /** Whether the term is at least the bound, or with {@code reached} false, below it. */
  record Threshold(Term term, long bound, boolean reached) implements Term {
    @Override
    public long min() {
      return 0;
    }

    @Override
    public long max() {
      return 1;
    }

    @Override
    public List<Term> operands() {
      return List.of(term);
    }
  }

  record Binary(Operation.Basic operation, Term left, Term right, long min, long max)
      implements Term {
    @Override
    public List<Term> operands() {
      return List.of(left, right);
    }
  }

  record Choice(Term condition, Term then, Term otherwise, long min, long max) implements Term {
    @Override
    public List<Term> operands() {
      return List.of(condition, then, otherwise);
    }
  }
}
