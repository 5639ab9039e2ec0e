package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.cluster.Terms;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/**
 * A rebuild leaves a cluster that serves as it is. That is a success only if the cluster has what
 * the operator wants back: every call of the backup, and the catalog of the runs on its disks.
 */
final class ServingCheck {
  /**
   * @param open the number of the term that made the block which was asked for
   */
  record Facts(String storeId, long open, boolean young) {}

  record Read(long position) implements Query<Facts> {
    @Override
    public Facts read(Rows rows) {
      return new Facts(
          Terms.read(rows).storeId(), HistoryTable.openAt(rows, position), Rebuild.isYoung(rows));
    }
  }

  private final Optional<BackupSummary> lackedBackup;
  private final Map<String, LogCall.Sightings> shown;
  private final Facts facts;

  ServingCheck(
      LogContext context, Catalog catalog, HeardPosition heard, Optional<BackupSummary> backup)
      throws IOException, InterruptedException {
    shown = context.sightings();
    Facts read = catalog.read(new Read(backup.map(it -> it.moment().position()).orElse(0L)));
    facts = read;
    lackedBackup =
        backup.filter(
            it ->
                it.moment().cluster() != heard.cluster()
                    || it.moment().position() > heard.position()
                    || it.moment().open() != read.open());
  }

  /** Whether the cluster was founded during the restore of that backup, and force can end it. */
  boolean givesWayToBackup() {
    return facts.young()
        && lackedBackup
            .map(it -> it.owner().storeId())
            .filter(id -> !id.equals(facts.storeId()) && ForeignStores.anyHas(shown, id))
            .isPresent();
  }

  void requireNothingLacking() throws RebuildRefused {
    Optional<String> foreign = ForeignStores.among(shown, facts.storeId()).inWords();
    if (givesWayToBackup()) {
      throw new RebuildRefused(
          "nothing was rebuilt, because another cluster than the backup's is serving here, and %s. If blank nodes have founded it during the restore, add --force, which gives it up"
              .formatted(foreign.orElseThrow()));
    }
    if (lackedBackup.isPresent()) {
      throw new RebuildRefused(
          "nothing was rebuilt, because the cluster is serving, though it lacks calls that the"
              + " backup has. To go on from the backup instead, stop all nodes, move all but"
              + " `store` out of their folders, start them, and repeat this");
    }
    if (foreign.isPresent()) {
      throw new RebuildRefused(
          "nothing was rebuilt, because the cluster is serving, though %s. If they have joined the wrong cluster, correct their --keepers or --zookeeper. To bring that catalog back, give its --backup, or stop all nodes, empty the folders of the other ones, start all, and repeat this"
              .formatted(foreign.get()));
    }
  }
}
