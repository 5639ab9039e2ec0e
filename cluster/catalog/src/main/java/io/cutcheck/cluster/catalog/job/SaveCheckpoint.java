package io.cutcheck.cluster.catalog.job;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.queue.CheckpointSpace;
import io.cutcheck.cluster.catalog.queue.Checkpoints;
import io.cutcheck.cluster.catalog.queue.Checkpoints.Checkpoint;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;

/**
 * Replaces a run's checkpoint of one search, and credits the job with progress. Of two, the one
 * that has come further wins, and of equals the one that was stored later.
 *
 * @param unreadableSteps those of a checkpoint that the search could not resume, or zero
 */
public record SaveCheckpoint(
    CheckId job,
    String key,
    StoredFile file,
    CheckpointSpace space,
    long steps,
    long unreadableSteps)
    implements Command<Void> {
  @Override
  public Void apply(Transaction tx) {
    return FileTable.offering(
        tx,
        file,
        () -> {
          RunTable.find(tx, job.run(), job.runId()).ifPresent(run -> save(tx, run));
          return null;
        });
  }

  private void save(Transaction tx, RunRow run) {
    if (Checkpoints.CHECKPOINTS
        .get(tx, run.id(), key)
        .filter(
            old ->
                old.isBeyond(steps, unreadableSteps)
                    || old.steps() == steps && old.stamp() > file.stamp()
                    || old.file().equals(file.whole()))
        .isPresent()) {
      return;
    }
    for (Checkpoint old : space.toDrop(tx, job, key, file.blob().bytes())) {
      Checkpoints.remove(tx, old.job().runId(), old.key());
    }
    Checkpoints.put(tx, new Checkpoint(job, key, file.whole(), file.stamp(), steps));
    CheckTable.get(tx, job)
        .filter(check -> check.hasJob() && check.claim().attempts() > 1)
        .ifPresent(check -> CheckTable.put(tx, run, check.with(check.claim().afterProgress())));
  }
}
