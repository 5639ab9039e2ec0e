package io.cutcheck.cluster.catalog.check;

import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.file.FileSlice;

/** An older version's report. Its check has no failure rows until the upgrade has read it. */
public record UnreadReport(CheckId check, FileSlice report) {
  /** By the run's id and the check's name. */
  public static final Table<UnreadReport> TABLE = new Table<>("upgrade-report", UnreadReport.class);
}
