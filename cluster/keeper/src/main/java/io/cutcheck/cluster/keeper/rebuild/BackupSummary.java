package io.cutcheck.cluster.keeper.rebuild;

import io.cutcheck.cluster.archive.LogPosition;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.keeper.rows.CatalogView;
import io.cutcheck.cluster.keeper.rpc.LogCall;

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

  LogPosition moment() {
    return outline.logPosition();
  }

  public LogCall.BackupOwner owner() {
    return new LogCall.BackupOwner(moment(), Terms.read(outline.rows()).storeId());
  }
}
