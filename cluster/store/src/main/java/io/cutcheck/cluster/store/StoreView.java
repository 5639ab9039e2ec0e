package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.cluster.DrainList;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.FileUse;

/**
 * What a writer or a repair must know of one state of the catalog.
 *
 * @param stamp a position that this state includes, and no lower than its fence
 * @param file the row that was asked for, or null if there is none
 * @param recomputable whether that file has no logs in it
 */
public record StoreView(
    Terms terms, DrainList drain, long stamp, FileRow file, boolean recomputable) {
  /**
   * Reads the view.
   *
   * @param known a position that the asking node has heard of, which any answer therefore includes
   * @param file a name, or null
   */
  public record Read(long known, String file) implements Query<StoreView> {
    @Override
    public StoreView read(Rows rows) {
      return new StoreView(
          Terms.read(rows),
          DrainList.read(rows),
          Math.max(known, ClusterState.fence(rows)),
          file == null ? null : FileTable.FILES.get(rows, file).orElse(null),
          file != null
              && FileTable.USES
                  .values(rows, file)
                  .noneMatch(use -> use.kind() == FileUse.Kind.LOGS));
    }
  }

  boolean drains(String node) {
    return drain.nodes().contains(node);
  }
}
