package io.cutcheck.generate.payments;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Bounds a sum at every consistent cut, with tokens that the logs don't show. A node raises the sum
 * only by spending tokens that it holds, earns tokens by lowering it, and spare tokens ride on
 * messages. At a consistent cut every token is with a node, on a message in flight or spent, so the
 * sum is at most the tokens issued plus any debts. The tokens' paths are a feasible flow: the same
 * certificate that a checker has to find for itself.
 */
final class TokenBudget {
  static final int OUTSIDE = -1;

  private final int[] groups;
  private final int[] held;

  /**
   * @param groupOf each node's group, or {@link #OUTSIDE}; tokens stay within their group
   * @param issue how many tokens a group of a given size gets
   */
  TokenBudget(int nodes, IntUnaryOperator groupOf, IntUnaryOperator issue) {
    groups = new int[nodes];
    held = new int[nodes];
    Arrays.setAll(groups, groupOf);
    int[] sizes = new int[nodes];
    int[] served = new int[nodes];
    Arrays.stream(groups).filter(group -> group != OUTSIDE).forEach(group -> sizes[group]++);
    for (int node = 0; node < nodes; node++) {
      int group = groups[node];
      if (group != OUTSIDE) {
        int tokens = issue.applyAsInt(sizes[group]);
        held[node] = tokens / sizes[group] + (served[group]++ < tokens % sizes[group] ? 1 : 0);
      }
    }
  }

  /** How much the node may spend. One outside every group does not count towards the sum. */
  int available(int node) {
    return groups[node] == OUTSIDE ? Integer.MAX_VALUE : Math.max(0, held[node]);
  }

  void spend(int node, int tokens) {
    held[node] -= tokens;
  }

  void earn(int node, int tokens) {
    held[node] += tokens;
  }

  /** Takes about half of the sender's tokens to ride on a message; its receiver earns them. */
  int share(int from, int to, int roundUp) {
    if (groups[from] != groups[to] || groups[from] == OUTSIDE || held[from] <= 0) {
      return 0;
    }
    int tokens = (held[from] + roundUp) / 2;
    held[from] -= tokens;
    return tokens;
  }
}
