package io.cutcheck.maxsat;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Counts the false ones among some literals, as far as is asked (Martins et al. 2014). */
final class Totalizer {
  private final Propagator state;
  private final int size;
  private final Totalizer left;
  private final Totalizer right;
  private final IntArrayList outputs = new IntArrayList(2);

  Totalizer(Propagator state, int[] members, int from, int to) {
    this.state = state;
    size = to - from;
    left = size == 1 ? null : new Totalizer(state, members, from, from + size / 2);
    right = size == 1 ? null : new Totalizer(state, members, from + size / 2, to);
    if (size == 1) {
      outputs.add(members[from] ^ 1);
    }
  }

  int size() {
    return size;
  }

  /** A literal that is true if at least so many are false, from 1 to the size. */
  int missing(int count) {
    for (int next = outputs.size() + 1; next <= count; next++) {
      int output = state.newLiteral();
      outputs.add(output);
      for (int ofLeft = Math.max(0, next - right.size);
          ofLeft <= Math.min(next, left.size);
          ofLeft++) {
        if (ofLeft == 0 || ofLeft == next) {
          state.addClause((ofLeft == 0 ? right : left).missing(next) ^ 1, output);
        } else {
          state.addClause(left.missing(ofLeft) ^ 1, right.missing(next - ofLeft) ^ 1, output);
        }
      }
    }
    return outputs.getInt(count - 1);
  }
}
