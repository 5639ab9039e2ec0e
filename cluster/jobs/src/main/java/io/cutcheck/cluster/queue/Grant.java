package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.jobs.HeldJob;
import io.cutcheck.cluster.jobs.JobRecord;
import java.util.List;

/**
 * The answer to a {@link WorkCall}.
 *
 * @param ended those of the held jobs that are needed there no more
 * @param wantedBack those that an idle machine is to have, unless they have begun
 * @param help or null
 * @param everyMillis how often to call while it holds any job
 */
public record Grant(
    List<Leased> begin,
    List<HeldJob> ended,
    List<CheckId> wantedBack,
    Help help,
    long everyMillis) {
  /**
   * @param inDoubt whether an attempt that nobody has counted may have killed its machine
   */
  public record Leased(JobRecord job, boolean inDoubt) {}

  /** Asks an idle machine to run the units of another's search. */
  public record Help(JobRecord job, String search, String host) {}
}
