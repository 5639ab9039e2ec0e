package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.common.Blob;

/**
 * One run against one suite or ad-hoc query. A search's checkpoint is kept as a finished record
 * that has nothing but its file, so that it is replicated, repaired and expired like a report.
 *
 * @param question for an ad-hoc query, a suite of that one query; otherwise null
 * @param claim null once every verdict is final
 * @param file the report with the verdicts that are final so far, or null if there are none, or if
 *     every copy was lost and it is being computed again
 * @param statuses a letter for each verdict in that file, so that summaries need not open it
 * @param warned whether the run itself has warnings
 */
public record CheckRecord(
    String question, JobClaim claim, Blob file, String statuses, boolean warned) {
  public static CheckRecord pending(String question, JobClaim claim) {
    return new CheckRecord(question, claim, null, "", false);
  }

  public static CheckRecord checkpoint(Blob file) {
    return new CheckRecord(null, null, file, "", false);
  }

  public boolean finished() {
    return claim == null;
  }

  /** How many of its verdicts are final: neither running nor cancelled. */
  public int finalVerdicts() {
    return (int) statuses.chars().filter(letter -> "rRcC".indexOf(letter) < 0).count();
  }

  public CheckRecord with(JobClaim changed) {
    return new CheckRecord(question, changed, file, statuses, warned);
  }
}
