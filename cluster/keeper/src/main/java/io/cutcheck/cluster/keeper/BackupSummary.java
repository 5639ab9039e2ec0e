package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.Sighting;
import io.cutcheck.cluster.catalog.cluster.Terms;

/** Of which cluster and which moment a whole backup is. */
public final class BackupSummary {
  private final long runs;
  private final CatalogView outline;

  /** The outline has only the rows of the history and the terms. */
  BackupSummary(long runs, CatalogView outline) {
    this.runs = runs;
    this.outline = outline;
  }

  public long runs() {
    return runs;
  }

  /** Whether this one was made of a catalog that had every call of the other. */
  public boolean succeeds(BackupSummary earlier) {
    return outline.includes(earlier.moment());
  }

  Sighting moment() {
    return outline.sighting();
  }

  LogCall.BackupOwner owner() {
    return new LogCall.BackupOwner(moment(), Terms.read(outline.rows()).storeId());
  }
}
