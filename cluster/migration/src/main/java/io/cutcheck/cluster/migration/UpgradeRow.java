package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.List;

/**
 * Says where the first rows came from.
 *
 * @param catalogs the old catalog's id, and those of the lost ones that it was rebuilt from
 * @param ended whether nothing is left to do in the background
 */
record UpgradeRow(List<String> catalogs, boolean ended) {
  static final Table<UpgradeRow> TABLE = new Table<>("upgrade", UpgradeRow.class);

  /** A cluster that was never upgraded comes from no catalog. */
  public record Read() implements Query<UpgradeRow> {
    @Override
    public UpgradeRow read(Rows rows) {
      return TABLE.get(rows).orElse(new UpgradeRow(List.of(), true));
    }
  }

  /** All fingerprints are in, and the mutes have their rates. */
  public record End() implements Command<Void> {
    @Override
    public Void apply(Transaction tx) {
      TABLE.get(tx).ifPresent(old -> TABLE.put(tx, new UpgradeRow(old.catalogs, true)));
      return null;
    }
  }
}
