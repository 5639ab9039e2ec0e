package io.cutcheck.cluster.catalog.repair;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.file.DiscardCopies;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.run.LostLogs;
import java.util.List;

/**
 * Notes objects of the bucket that nothing names, and that no command can name any more. They stay
 * where they are. One that was first noted a retention time ago gets a removal row, unless a lost
 * run may need it.
 */
public record SetAside(List<FileRow> files) implements Command<Void> {
  /** By name: the cluster's clock when the object was first noted. */
  private static final Table<Long> SINCE = new Table<>("set-aside", Long.class);

  @Override
  public Void apply(Transaction tx) {
    long now = ClusterState.clock(tx);
    for (FileRow file : files) {
      Long since = SINCE.get(tx, file.name()).orElse(null);
      if (since == null) {
        SINCE.put(tx, now, file.name());
      } else if (ClusterState.retention(tx).filter(t -> now - since > t.toMillis()).isPresent()
          && !new LostLogs.MayBeIn(file.name()).read(tx)) {
        SINCE.delete(tx, file.name());
        new DiscardCopies(file.name(), file.blob(), List.of(FileTable.BUCKET)).apply(tx);
      }
    }
    return null;
  }
}
