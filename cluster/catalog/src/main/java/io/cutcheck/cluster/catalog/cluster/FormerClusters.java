package io.cutcheck.cluster.catalog.cluster;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The other clusters whose place this one has taken, by a forced rebuild.
 *
 * @param ids what is left of their archives raises no doubt in a rebuild
 * @param storeIds disks with these marks are now this cluster's
 * @param takenAt the position at which the last was added, or zero. The stamps of their files say
 *     nothing about what came before that
 */
public record FormerClusters(List<Long> ids, List<String> storeIds, long takenAt) {
  private static final FormerClusters NONE = new FormerClusters(List.of(), List.of(), 0);
  private static final Table<FormerClusters> TABLE =
      new Table<>("former-clusters", FormerClusters.class);

  public static FormerClusters read(Rows rows) {
    return TABLE.get(rows).orElse(NONE);
  }

  public static void add(Transaction tx, Collection<Long> ids, Collection<String> storeIds) {
    FormerClusters old = read(tx);
    if (!old.ids.containsAll(ids) || !old.storeIds.containsAll(storeIds)) {
      TABLE.put(
          tx,
          new FormerClusters(union(old.ids, ids), union(old.storeIds, storeIds), tx.position()));
    }
  }

  private static <T> List<T> union(Collection<T> some, Collection<T> more) {
    return Stream.concat(some.stream(), more.stream()).distinct().toList();
  }
}
