package io.cutcheck.verify.term;

import io.cutcheck.verify.term.Term.Constant;
import io.cutcheck.verify.term.Term.Local;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Builds a function of one process's state, piece by piece in order of state. */
final class StepFunctions {
  private final IntArrayList states = new IntArrayList();
  private final LongArrayList values = new LongArrayList();

  void add(int state, long value) {
    if (values.isEmpty() || values.getLong(values.size() - 1) != value) {
      states.add(state);
      values.add(value);
    }
  }

  Term build(int process) {
    return Local.of(process, states.toIntArray(), values.toLongArray(), 0, states.size() - 1);
  }

  /** Whether the two terms depend on at most one process between them, and on nothing else. */
  static boolean canCombine(Term a, Term b) {
    return a instanceof Local left && b instanceof Local right
        ? left.process() == right.process()
        : (a instanceof Constant || a instanceof Local)
            && (b instanceof Constant || b instanceof Local);
  }

  /** Applies the operation state by state. At least one of the terms is a local. */
  static Term combine(Operation operation, Term a, Term b) {
    Local left = asLocal(a);
    Local right = asLocal(b);
    StepFunctions pieces = new StepFunctions();
    int i = left.first();
    int j = right.first();
    for (int state = 0; state != Integer.MAX_VALUE; ) {
      pieces.add(state, operation.apply(left.values()[i], right.values()[j]));
      state = Math.min(end(left, i), end(right, j));
      i += end(left, i) == state ? 1 : 0;
      j += end(right, j) == state ? 1 : 0;
    }
    return pieces.build(Math.max(left.process(), right.process()));
  }

  static int count(Term term) {
    return term instanceof Local local ? local.last() - local.first() + 1 : 1;
  }

  private static int end(Local local, int piece) {
    return piece < local.last() ? local.states()[piece + 1] : Integer.MAX_VALUE;
  }

  private static Local asLocal(Term term) {
    return term instanceof Local local
        ? local
        : new Local(-1, new int[1], new long[] {term.min()}, 0, 0, term.min(), term.min());
  }
}
