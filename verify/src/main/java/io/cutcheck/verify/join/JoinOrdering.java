package io.cutcheck.verify.join;

import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.run.MapChanges;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the order in which to bind names: one in which the fewest have no index to come from. Any
 * order gives the same answer.
 */
record JoinOrdering(List<IntervalNode> conjuncts, int processes) {
  /** Where keys change more often than this, it is better to go through a process's states once. */
  private static final int MOST_CHANGES_PER_KEY = 32;

  /** Of equally good orders, a suggested one wins, and otherwise the nearest to the given one. */
  List<QuantifiedName> best(List<QuantifiedName> names, boolean suggested) {
    List<QuantifiedName> best = suggested || names.isEmpty() ? names : null;
    for (QuantifiedName start : names) {
      List<QuantifiedName> order = greedy(start, names);
      if (best == null || cost(order) < cost(best)) {
        best = order;
      }
    }
    return best;
  }

  /**
   * Starting with a key reads a map's index from end to end. Starting with a message fixes a time
   * at once, where a process would have to be bisected against all its messages.
   */
  private int cost(List<QuantifiedName> order) {
    MapChanges map = order.getFirst().map;
    boolean byKey =
        map != null && map.first(processes) <= (long) MOST_CHANGES_PER_KEY * map.keyCount();
    return 2 * scans(order)
        + (byKey || order.getFirst().kind == QuantifiedName.NameKind.MESSAGE ? 0 : 1);
  }

  private List<QuantifiedName> greedy(QuantifiedName start, List<QuantifiedName> names) {
    List<QuantifiedName> order = new ArrayList<>(List.of(start));
    List<QuantifiedName> unbound = new ArrayList<>(names);
    unbound.remove(start);
    while (!unbound.isEmpty()) {
      List<QuantifiedName> linked = unbound.stream().filter(it -> isLinked(it, unbound)).toList();
      // A key comes first, since it leads to the few processes that have it.
      QuantifiedName next =
          linked.stream()
              .filter(it -> it.kind == QuantifiedName.NameKind.KEY)
              .findFirst()
              .orElse(linked.isEmpty() ? unbound.getFirst() : linked.getFirst());
      order.add(next);
      unbound.remove(next);
    }
    return order;
  }

  private int scans(List<QuantifiedName> order) {
    int scans = 0;
    for (int i = 0; i < order.size(); i++) {
      scans += isLinked(order.get(i), order.subList(i, order.size())) ? 0 : 1;
    }
    return scans;
  }

  private boolean isLinked(QuantifiedName name, List<QuantifiedName> unbound) {
    return conjuncts.stream().anyMatch(conjunct -> JoinLink.of(conjunct, name, unbound) != null);
  }
}
