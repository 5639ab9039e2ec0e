package io.cutcheck.query.proof;

import java.util.Arrays;
import java.util.Objects;

/**
 * Amounts on arcs between events, which bound a sum over every cut. An arc says that a cut with its
 * {@code from} event also has its {@code to} event: a receive and its send, or an edge of a slice.
 * Arcs within one process may be left out, and the flow need not be maximal or conserved.
 *
 * <p>The arrays are parallel, and are never changed.
 */
public record Flow(int[] from, int[] to, long[] amounts) {
  public static final Flow NONE = new Flow(new int[0], new int[0], new long[0]);

  public Flow {
    if (from.length != to.length || from.length != amounts.length) {
      throw new IllegalArgumentException("a flow's from, to and amounts differ in length");
    }
  }

  public int arcs() {
    return from.length;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Flow flow
        && Arrays.equals(from, flow.from)
        && Arrays.equals(to, flow.to)
        && Arrays.equals(amounts, flow.amounts);
  }

  @Override
  public int hashCode() {
    return Objects.hash(Arrays.hashCode(from), Arrays.hashCode(to), Arrays.hashCode(amounts));
  }
}
