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
    return 4 * scans(order)
        + (comparesEarly(order) ? 2 : 0)
        + (byKey || order.getFirst().kind == QuantifiedName.NameKind.MESSAGE ? 0 : 1);
  }

  /**
   * Whether messages or events are compared with earlier names, otherwise than for equality, before
   * the last step. That hints at a large bucket, and only the last step has all there is to skip
   * by.
   */
  private boolean comparesEarly(List<QuantifiedName> order) {
    for (int level = 1; level < order.size() - 1; level++) {
      QuantifiedName name = order.get(level);
      List<QuantifiedName> unbound = order.subList(level, order.size());
      boolean many = name.kind == QuantifiedName.NameKind.MESSAGE || name.firstState > 0;
      for (IntervalNode conjunct : conjuncts) {
        if (many
            && conjunct.names().size() > 1
            && conjunct.names().stream().filter(unbound::contains).toList().equals(List.of(name))
            && JoinLink.of(conjunct, name, unbound) == null) {
          return true;
        }
      }
    }
    return false;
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
