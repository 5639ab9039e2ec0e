package io.cutcheck.detect.graph;

import io.cutcheck.query.Expr;

/**
 * What the names in reach stand for, innermost first. The empty scope is null.
 *
 * @param member the process, the message, or the key's number in its map
 * @param state for a name from {@code history} or {@code events}, the number of its state
 */
record Members(String name, Expr.Domain domain, int member, int state, Members outer) {
  /** Null if there is none. */
  static Members find(Members scope, String name) {
    Members at = scope;
    while (at != null && !at.name.equals(name)) {
      at = at.outer;
    }
    return at;
  }

  /** Whether it stands for a process's state at the cut. */
  boolean isProcess() {
    return domain instanceof Expr.Domain.Processes || domain instanceof Expr.Domain.ProcessPairs;
  }
}
