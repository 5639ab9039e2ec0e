package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import java.util.Set;

/**
 * Removes files that no record needs: of deleted runs, abandoned uploads, superseded reports.
 *
 * <p>No clock decides whether that is safe. A writer reads the fence, has its files confirmed, and
 * commits only if the fence has not moved. We note the disk's stamp, raise the fence, read the
 * records, and remove only if the stamp has not moved. A writer that read the fence before we
 * raised it is either in the records that we read or fails; one that read it after has moved the
 * stamp, or finds the file gone and sends it again.
 */
final class GarbageCollector {
  private final Catalog catalog;
  private final String catalogId;
  private final LocalReplicas disk;
  private final String self;

  GarbageCollector(Catalog catalog, String catalogId, LocalReplicas disk, String self) {
    this.catalog = catalog;
    this.catalogId = catalogId;
    this.disk = disk;
    this.self = self;
  }

  /** Whether there seems to be anything to remove. Costs no write. */
  boolean seesGarbage(String run) throws Unavailable {
    if (disk.stamp(run) < 0) {
      return false;
    }
    Set<Blob> needed = needed(run, true);
    return needed.isEmpty() || !needed.containsAll(disk.files(run));
  }

  /**
   * @param othersHoldIt whether the run's holders have just confirmed all its files; only then does
   *     a node that is no holder give up its copies
   */
  void clean(String run, boolean othersHoldIt) throws Unavailable {
    long stamp = disk.stamp(run);
    catalog.runs().raiseFence(run);
    Set<Blob> needed = needed(run, othersHoldIt);
    if (!catalog.id().equals(catalogId)) {
      throw new Unavailable("the catalog is not the one that these files belong to");
    }
    disk.retainOnly(run, needed, stamp);
  }

  private Set<Blob> needed(String name, boolean othersHoldIt) throws Unavailable {
    RunEntry run = catalog.runs().read(name);
    if (!run.exists() || othersHoldIt && !run.record().holders().contains(self)) {
      return Set.of();
    }
    return Set.copyOf(catalog.runs().files(run));
  }
}
