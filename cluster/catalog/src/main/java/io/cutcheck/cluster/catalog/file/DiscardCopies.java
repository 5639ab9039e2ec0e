package io.cutcheck.cluster.catalog.file;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.common.Blob;
import java.util.List;

/**
 * Gives removal rows to copies that their writer does not need, unless the catalog names them. A
 * command that names one later, and passes the fence, still keeps it.
 *
 * @param holders nodes, or {@link FileTable#BUCKET}
 */
public record DiscardCopies(String file, Blob blob, List<String> holders) implements Command<Void> {
  @Override
  public Void apply(Transaction tx) {
    for (String holder : holders) {
      if (!FileTable.names(tx, holder, file)) {
        FileTable.REMOVALS.put(tx, new FileTable.Removal(file, blob, tx.position()), holder, file);
      }
    }
    return null;
  }
}
