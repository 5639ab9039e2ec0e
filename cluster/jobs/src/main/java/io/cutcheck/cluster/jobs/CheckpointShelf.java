package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.check.CheckId;
import java.io.IOException;
import java.util.Optional;

/** Where a job keeps the checkpoints of its searches: in the store, or from a worker on a node. */
public interface CheckpointShelf {
  /**
   * Replaces the checkpoint, and credits the job with progress.
   *
   * @param unreadableSteps those of a checkpoint that the search could not resume, or zero
   * @return false if one with more steps stays, or the run has gone
   */
  boolean save(CheckId job, String key, long steps, long unreadableSteps, byte[] bytes)
      throws IOException, InterruptedException;

  /** Empty if its run has none. If it can't be read, searching afresh gives the same answer. */
  Optional<byte[]> load(CheckId job, String key) throws IOException;
}
