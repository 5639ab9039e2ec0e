package io.cutcheck.cluster.catalog.file;

/**
 * One reference to a file, by a run.
 *
 * @param name the check's name or the checkpoint's key; empty for logs
 */
public record FileUse(long runId, String run, Kind kind, String name) {
  /** What the run keeps in the file. */
  public enum Kind {
    LOGS,
    REPORT,
    CHECKPOINT
  }
}
