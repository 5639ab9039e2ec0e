package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.check.CheckId;

/**
 * A job that a node or a worker has, as it tells the leader.
 *
 * @param since that of its claim, which tells it from an earlier job of the same check
 * @param progress null unless it is being computed
 */
public record HeldJob(CheckId check, long since, Phase phase, JobProgress progress) {
  /** How far it has come there. */
  public enum Phase {
    WAITING,
    /** It has waited for so long that an idle machine would do better. */
    STUCK,
    RUNNING,
    /** It is at a question that has proved long. */
    LONG,
    /** The same, and other long ones have the cores or the memory first. */
    PAUSED,
    /** Its result is being stored. */
    ENDING,
    /** That is taking long, or its run could not be read. */
    LATE
  }
}
