package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.check.CheckId;

/**
 * A job that a node or a worker has, as it tells the leader.
 *
 * @param since that of its claim, which tells it from an earlier job of the same check
 * @param progress null unless it is being computed
 * @param effort null from a machine of 4.0, whose jobs are never taken to be late
 */
public record HeldJob(CheckId check, long since, Phase phase, JobProgress progress, Effort effort) {
  public HeldJob(CheckId check, long since, Phase phase, JobProgress progress) {
    this(check, since, phase, progress, null);
  }

  /**
   * What the system has measured. The leader draws the conclusions.
   *
   * @param workedMillis the computing that the present attempt has been given
   * @param waitsForCore whether it has begun, and stands back for other work
   */
  public record Effort(long workedMillis, boolean waitsForCore) {
    static final Effort NONE = new Effort(0, false);
  }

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
    LATE;

    public boolean isWaiting() {
      return this == WAITING || this == STUCK || this == PAUSED;
    }
  }
}
