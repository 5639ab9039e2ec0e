package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.Collection;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** The nodes of the {@link Roster} that are away, released or not, or have only just returned. */
public final class AbsenceTable {
  /**
   * All are readings of the {@link ClusterClock}.
   *
   * @param behindSince earlier than {@code since} if it left again before it had caught up
   * @param back null while it is away
   */
  public record Absence(long behindSince, long since, Long back) {}

  record Absences(SortedMap<String, Absence> nodes) {}

  private final Catalog catalog;

  AbsenceTable(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * Brings them up to date.
   *
   * @param isLongAgo whether a node that returned at that time has caught up by now
   */
  public Collection<Absence> review(Collection<String> members, LongPredicate isLongAgo)
      throws Unavailable {
    long now = catalog.clock().now();
    Collection<String> known = catalog.roster().read().nodes().keySet();
    return catalog
        .znodes()
        .update(
            CatalogPaths.ABSENCES,
            AbsenceTable::parse,
            old -> {
              var all = new TreeMap<String, Absence>();
              for (String node : known) {
                Absence last = old.nodes().get(node);
                boolean wasAway = last != null && last.back() == null;
                if (!members.contains(node)) {
                  all.put(
                      node,
                      wasAway
                          ? last
                          : new Absence(last == null ? now : last.behindSince(), now, null));
                } else if (wasAway) {
                  all.put(node, new Absence(last.behindSince(), last.since(), now));
                } else if (last != null && !isLongAgo.test(last.back())) {
                  all.put(node, last);
                }
              }
              return new Absences(all);
            })
        .nodes()
        .values();
  }

  private static Absences parse(Optional<Znode> found) {
    return found.map(znode -> znode.as(Absences.class)).orElse(new Absences(new TreeMap<>()));
  }
}
