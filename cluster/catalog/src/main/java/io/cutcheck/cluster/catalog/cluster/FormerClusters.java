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
 * @param ids their nodes stop this cluster no more
 * @param storeIds disks with these marks are now this cluster's
 */
public record FormerClusters(List<Long> ids, List<String> storeIds) {
  private static final FormerClusters NONE = new FormerClusters(List.of(), List.of());
  private static final Table<FormerClusters> TABLE =
      new Table<>("former-clusters", FormerClusters.class);

  public static FormerClusters read(Rows rows) {
    return TABLE.get(rows).orElse(NONE);
  }

  public static void add(Transaction tx, Collection<Long> ids, Collection<String> storeIds) {
    FormerClusters old = read(tx);
    TABLE.put(tx, new FormerClusters(union(old.ids, ids), union(old.storeIds, storeIds)));
  }

  private static <T> List<T> union(Collection<T> some, Collection<T> more) {
    return Stream.concat(some.stream(), more.stream()).distinct().toList();
  }
}
