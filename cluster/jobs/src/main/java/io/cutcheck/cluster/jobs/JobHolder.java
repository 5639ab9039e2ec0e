package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.check.CheckId;
import java.time.Duration;
import java.util.List;

/** That which works on the jobs that one machine is granted. No method may block. */
public interface JobHolder {
  /**
   * @param listener hears when the leader should soon be told what is held
   */
  void start(Runnable listener);

  /**
   * Takes on a job, unless it holds one of that check.
   *
   * @param inDoubt whether an attempt that nobody has counted may have killed its machine
   */
  void accept(JobRecord record, boolean inDoubt);

  /** The job was finished, cancelled or moved. An attempt publishes what it has. */
  void end(CheckId id, long since);

  /** Another machine is idle, so this one lets go of the job, unless it has begun it by now. */
  void giveBack(CheckId id);

  /** The jobs that it means to finish. */
  List<HeldJob> held();

  /** How long the check of a small run has lately taken here. */
  Duration usualSmallJob();

  /** Whether it takes no more. */
  boolean hasStopped();
}
