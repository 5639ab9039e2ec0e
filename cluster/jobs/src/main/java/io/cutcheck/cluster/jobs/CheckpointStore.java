package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.job.SaveCheckpoint;
import io.cutcheck.cluster.catalog.queue.CheckpointSpace;
import io.cutcheck.cluster.catalog.queue.Checkpoints;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.RunStore;
import java.io.IOException;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Stores the checkpoints from which a long search goes on after a crash or a preemption. They
 * belong to the run and not to one check, so the same query with a larger budget can use them too.
 * The furthest wins. {@link CheckpointSpace} bounds the room that they take.
 *
 * @param spaceBytes for the checkpoints of all ad-hoc queries, and as much for those of suites
 */
public record CheckpointStore(Catalog catalog, RunStore store, LongSupplier spaceBytes)
    implements CheckpointShelf {
  /** Empty if the run has no such checkpoint. */
  public record Find(long runId, String key) implements Query<Optional<FileSlice>> {
    @Override
    public Optional<FileSlice> read(Rows rows) {
      return Checkpoints.CHECKPOINTS.get(rows, runId, key).map(Checkpoints.Checkpoint::file);
    }
  }

  /**
   * The logs beside which the checkpoint goes, unless they have gone or a further one is stored. It
   * is refused if there is no room, so that none is written in vain.
   */
  public record Place(
      CheckId job, String key, long bytes, CheckpointSpace space, long steps, long unreadableSteps)
      implements Query<Optional<FileSlice>> {
    @Override
    public Optional<FileSlice> read(Rows rows) {
      if (Checkpoints.CHECKPOINTS
          .get(rows, job.runId(), key)
          .filter(old -> old.isBeyond(steps, unreadableSteps))
          .isPresent()) {
        return Optional.empty();
      }
      Optional<FileSlice> logs = RunTable.find(rows, job.run(), job.runId()).map(RunRow::logs);
      logs.ifPresent(_ -> space.toDrop(rows, job, key, bytes));
      return logs;
    }
  }

  @Override
  public boolean save(CheckId job, String key, long steps, long unreadableSteps, byte[] bytes)
      throws IOException, InterruptedException {
    var space = new CheckpointSpace(spaceBytes.getAsLong(), store.scratch().bytesAboveReserve());
    FileSlice logs =
        catalog
            .readRecent(new Place(job, key, bytes.length, space, steps, unreadableSteps))
            .orElse(null);
    if (logs == null) {
      return false;
    }
    StoredFile file = store.save(job.run(), logs, bytes);
    CrashPoint.CHECKPOINT_REPLICATED.reach();
    try {
      catalog.execute(new SaveCheckpoint(job, key, file, space, steps, unreadableSteps));
    } catch (Unavailable e) {
      store.discard(file);
      throw e;
    }
    CrashPoint.CHECKPOINT_RECORDED.reach();
    return true;
  }

  @Override
  public Optional<byte[]> load(CheckId job, String key) throws IOException {
    Optional<FileSlice> file = catalog.read(new Find(job.runId(), key));
    return file.isEmpty() ? Optional.empty() : Optional.of(store.bytes(file.get()));
  }
}
