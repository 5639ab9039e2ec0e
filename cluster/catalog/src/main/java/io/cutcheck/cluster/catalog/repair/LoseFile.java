package io.cutcheck.cluster.catalog.repair;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.FileUse;
import io.cutcheck.cluster.catalog.run.RunTable;

/**
 * Says that no copy of a file is left. It answers false, and changes nothing, unless the file's
 * replicas are still those that the caller has asked, and no upload may have mended it since.
 *
 * @param since a position that the caller knew before it asked
 */
public record LoseFile(FileRow seen, long since) implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    if (FileTable.FILES.get(tx, seen.name()).filter(seen::equals).isEmpty() || mayBeMended(tx)) {
      return false;
    }
    LostFiles.lose(tx, seen.name());
    return true;
  }

  private boolean mayBeMended(Transaction tx) {
    return FileTable.USES
        .values(tx, seen.name())
        .filter(use -> use.kind() == FileUse.Kind.LOGS)
        .anyMatch(use -> RunTable.find(tx, use.run(), use.runId()).orElseThrow().setAt() > since);
  }
}
