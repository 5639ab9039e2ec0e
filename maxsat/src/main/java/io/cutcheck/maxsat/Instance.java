package io.cutcheck.maxsat;

import java.util.List;

/**
 * Constraints, and a sum to maximise. Literal {@code 2v} is variable {@code v}, and {@code 2v + 1}
 * its negation. The solver changes none of the arrays.
 */
public record Instance(int variables, List<int[]> clauses, List<AtLeast> rows, Weighted objective) {
  /** Literals of different variables, with positive weights whose total fits 62 bits. */
  public record Weighted(int[] literals, long[] weights) {
    public long total() {
      long total = 0;
      for (long weight : weights) {
        total = Math.addExact(total, weight);
      }
      return total;
    }
  }

  /** The true literals weigh at least the bound. */
  public record AtLeast(Weighted sum, long bound) {}
}
