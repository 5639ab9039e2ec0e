package io.cutcheck.cluster.keeper.rebuild;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.RebuildRefused;
import io.cutcheck.cluster.keeper.rpc.HeardPosition;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A rebuild leaves a cluster that serves as it is. That is a success only if the cluster has what
 * the operator wants back: every call of the backup, and the catalog of the runs on its disks.
 */
public final class ServingCheck {
  /**
   * @param open the number of the term that made the block which was asked for
   */
  record Facts(String storeId, long open) {}

  record Read(long position) implements Query<Facts> {
    @Override
    public Facts read(Rows rows) {
      return new Facts(Terms.read(rows).storeId(), HistoryTable.openAt(rows, position));
    }
  }

  private final Optional<BackupSummary> lackedBackup;
  private final Map<String, LogCall.KnownPositions> shown;
  private final Facts facts;

  public ServingCheck(
      LogContext context, Catalog catalog, HeardPosition heard, Optional<BackupSummary> backup)
      throws IOException, InterruptedException {
    shown = context.knownPositions();
    Facts read = catalog.read(new Read(backup.map(it -> it.moment().position()).orElse(0L)));
    facts = read;
    lackedBackup =
        backup.filter(
            it ->
                it.moment().cluster() != heard.cluster()
                    || it.moment().position() > heard.position()
                    || it.moment().open() != read.open());
  }

  /** Those that have another catalog's runs. */
  public static List<String> foreignAmong(
      Map<String, LogCall.KnownPositions> shown, Catalog catalog) throws IOException {
    return ForeignStores.among(shown, catalog.readRecent(new Read(0)).storeId()).nodes();
  }

  /** Which members have another catalog's runs, in words. */
  public Optional<String> foreignStores() {
    return ForeignStores.among(shown, facts.storeId()).inWords();
  }

  public void requireNothingLacking() throws RebuildRefused {
    Optional<String> foreign = foreignStores();
    if (lackedBackup.isPresent()) {
      throw new RebuildRefused(
          "nothing was rebuilt, because the cluster is serving, though it lacks calls that the"
              + " backup has. To go on from the backup instead, stop all nodes, move all but"
              + " `store` out of their folders, start them, and repeat this");
    }
    if (foreign.isPresent()) {
      throw new RebuildRefused(
          "nothing was rebuilt, because the cluster is serving, though %s. If they have joined the wrong cluster, correct their --keepers or --zookeeper. To bring that catalog back, stop all nodes, move the folders of the other ones away, and the `keeper` folders of these, start all, and repeat this"
              .formatted(foreign.get()));
    }
  }
}
