package io.cutcheck.cluster.catalog.file;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.List;

/** Deletes removal rows that have been carried out, unless they have been written again since. */
public record ForgetRemovals(String holder, List<FileTable.Removal> done) implements Command<Void> {
  @Override
  public Void apply(Transaction tx) {
    for (FileTable.Removal removal : done) {
      if (FileTable.REMOVALS.get(tx, holder, removal.file()).filter(removal::equals).isPresent()) {
        FileTable.REMOVALS.delete(tx, holder, removal.file());
      }
    }
    return null;
  }
}
