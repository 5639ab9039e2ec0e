package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.cluster.FormerClusters;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.FileUse;
import io.cutcheck.cluster.catalog.node.DrainList;
import io.cutcheck.cluster.catalog.node.Layout;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.List;
import java.util.Objects;

/**
 * What a writer or a repair must know of one state of the catalog.
 *
 * @param stamp a position that this state includes, and no lower than its fence
 * @param file the row that was asked for, or null if there is none
 * @param source the logs from which that file can be computed again, or null
 * @param formerStores see {@link FormerClusters#storeIds}
 */
public record StoreView(
    Terms terms,
    DrainList drain,
    Layout layout,
    long stamp,
    FileRow file,
    FileRow source,
    List<String> formerStores) {
  public StoreView {
    formerStores = Objects.requireNonNullElse(formerStores, List.of());
  }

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
          Layout.read(rows),
          Math.max(known, ClusterState.fence(rows)),
          file == null ? null : FileTable.FILES.get(rows, file).orElse(null),
          file == null ? null : source(rows),
          FormerClusters.read(rows).storeIds());
    }

    private FileRow source(Rows rows) {
      if (FileTable.USES.values(rows, file).anyMatch(use -> use.kind() == FileUse.Kind.LOGS)) {
        return null;
      }
      return FileTable.USES
          .values(rows, file)
          .flatMap(use -> RunTable.find(rows, use.run(), use.runId()).map(RunRow::logs).stream())
          .findFirst()
          .map(logs -> FileTable.locate(rows, logs).file())
          .orElse(null);
    }
  }

  public boolean drains(String node) {
    return drain.nodes().contains(node);
  }
}
