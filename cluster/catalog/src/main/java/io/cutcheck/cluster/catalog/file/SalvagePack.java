package io.cutcheck.cluster.catalog.file;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;

/** Has a pack of which no copy is whole written again, from those of its parts that are sound. */
public record SalvagePack(String file) implements Command<Void> {
  @Override
  public Void apply(Transaction tx) {
    FileTable.noteSparse(tx, file);
    return null;
  }
}
