package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.file.FileTable;
import java.time.Duration;
import java.util.List;

/**
 * Those of some copies that the catalog neither names nor has a removal row for. Most are left by
 * writers that died, but the catalog may also have been forced back to before they were named.
 *
 * @param clock the cluster's
 * @param retention null if nothing expires
 */
public record Strays(
    String storeId, long fence, long clock, Duration retention, List<FileName> files) {
  static final int PAGE = 500;

  /** Picks them from a holder's copies. */
  public record Read(String holder, List<FileName> files) implements Query<Strays> {
    @Override
    public Strays read(Rows rows) {
      return new Strays(
          Terms.read(rows).storeId(),
          ClusterState.fence(rows),
          ClusterState.clock(rows),
          ClusterState.retention(rows).orElse(null),
          files.stream()
              .filter(file -> !FileTable.names(rows, holder, file.toString()))
              .filter(file -> !FileTable.REMOVALS.has(rows, holder, file.toString()))
              .toList());
    }
  }
}
