package io.cutcheck.cluster.store.cleanup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.run.LostLogs;
import io.cutcheck.cluster.catalog.run.StoreReturns;
import io.cutcheck.cluster.store.FileName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Those of some copies whose files have no row, and that have no removal row either. Most are left
 * by writers that died, but the catalog may also have been forced back to before they were named.
 *
 * @param clock the cluster's
 * @param retention null if nothing expires, or the holder has yet to return forgotten runs
 * @param spare the rows of the files that the catalog has, but on other nodes
 * @param missed those of the strays that are the logs of lost runs, with no replicas
 */
public record UnreferencedFiles(
    String storeId,
    long fence,
    long clock,
    Duration retention,
    List<FileName> files,
    List<FileRow> spare,
    List<FileRow> missed) {
  public static final int PAGE = 500;

  /** Picks them from a holder's copies. */
  public record Read(String holder, List<FileName> files) implements Query<UnreferencedFiles> {
    @Override
    public UnreferencedFiles read(Rows rows) {
      var strays = new ArrayList<FileName>();
      var spare = new ArrayList<FileRow>();
      for (FileName file : files) {
        String name = file.toString();
        if (!FileTable.names(rows, holder, name) && !FileTable.REMOVALS.has(rows, holder, name)) {
          FileTable.FILES.get(rows, name).ifPresentOrElse(spare::add, () -> strays.add(file));
        }
      }
      var missed = new ArrayList<FileRow>();
      for (FileName file : strays) {
        LostLogs.missed(rows, file.toString())
            .ifPresent(blob -> missed.add(new FileRow(file.toString(), blob, List.of())));
      }
      return new UnreferencedFiles(
          Terms.read(rows).storeId(),
          ClusterState.fence(rows),
          ClusterState.clock(rows),
          new StoreReturns.Owed(holder).read(rows) > 0
              ? null
              : ClusterState.retention(rows).orElse(null),
          strays,
          spare,
          missed);
    }
  }
}
