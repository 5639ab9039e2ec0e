package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;

/**
 * Says that no copy of a file is left. It answers false, and changes nothing, unless the file's
 * replicas are still those that the caller has asked.
 */
public record LoseFile(FileRow seen) implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    if (FileTable.FILES.get(tx, seen.name()).filter(seen::equals).isEmpty()) {
      return false;
    }
    LostFiles.lose(tx, seen.name());
    return true;
  }
}
