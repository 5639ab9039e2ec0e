package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.migration.OldRecords.Holder;
import io.cutcheck.cluster.migration.OldRecords.Roster;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The nodes whose disks may know more than the old tree. Every acknowledged call is on two
 * machines, so one may be silent, unless there is or was only one copy.
 *
 * @param named by a run's record or by the roster
 */
record AnsweringNodes(SortedSet<String> named, Roster roster, boolean singleCopies) {
  static AnsweringNodes of(OldCatalog catalog, int copies) {
    Roster roster = catalog.roster();
    var named = new TreeSet<String>();
    roster
        .nodes()
        .forEach(
            (node, holder) -> {
              if (!"RELEASED".equals(holder.standing())) {
                named.add(node);
              }
            });
    boolean single =
        copies == 1
            || catalog.promised("copies").anyMatch(value -> value == 1)
            || named.stream()
                .map(roster.copies()::get)
                .anyMatch(told -> told != null && told.fewest() == 1);
    for (var run :
        (Iterable<OldRecords.Run>)
            OldTree.concurrently(catalog.runNames(), catalog::run).flatMap(Optional::stream)
                ::iterator) {
      named.addAll(run.holders());
      single |= run.holders().size() == 1;
    }
    return new AnsweringNodes(named, roster, single);
  }

  List<String> silent(Collection<String> heard) {
    return named.stream().filter(node -> !heard.contains(node)).toList();
  }

  /** On a single machine, each node counts as one. */
  boolean canDoWithout(List<String> silent) {
    return silent.isEmpty()
        || !singleCopies && (silent.size() == 1 || machines(silent) == 1 && machines(named) > 1);
  }

  private long machines(Collection<String> nodes) {
    return nodes.stream()
        .map(
            node ->
                roster.nodes().get(node) instanceof Holder holder
                    ? holder.machine()
                    : "node " + node)
        .distinct()
        .count();
  }
}
