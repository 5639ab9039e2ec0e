package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunTransaction;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.RunStore;
import java.io.IOException;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Stores the checkpoints from which a long search goes on after a crash or a preemption. They
 * belong to the run and not to one check, so the same query with a larger budget can use them too.
 * The last writer wins. {@link CheckpointSpace} bounds the room that they take.
 */
public final class CheckpointStore {
  private final Catalog catalog;
  private final RunStore store;
  private final CheckpointSpace space;

  /**
   * @param spaceBytes for the checkpoints of all ad-hoc queries, and as much for those of suites
   */
  public CheckpointStore(Catalog catalog, RunStore store, LongSupplier spaceBytes) {
    this.space = new CheckpointSpace(catalog, store, spaceBytes);
    this.catalog = catalog;
    this.store = store;
  }

  /**
   * Replaces the checkpoint, and credits the job with progress.
   *
   * @param key follows the rule for names; a hash in hex does
   */
  public void save(CheckId job, Blob trace, String key, byte[] bytes)
      throws IOException, InterruptedException {
    CheckId id = CheckId.checkpoint(job.run(), key);
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      RunEntry run = catalog.runs().read(id.run());
      if (!run.exists() || !run.record().trace().equals(trace)) {
        return;
      }
      CheckpointSpace.Place place = space.makeRoom(id, job, bytes.length);
      Optional<CheckEntry> old = catalog.checks().read(id);
      CheckRecord record = CheckRecord.checkpoint(store.save(run, bytes));
      CrashPoint.CHECKPOINT_REPLICATED.reach();
      RunTransaction change = catalog.change(run);
      place.replaced().forEach(change::unlist);
      change.list(place.entry());
      old.ifPresentOrElse(entry -> change.update(entry, record), () -> change.add(id, record));
      catalog
          .checks()
          .read(job)
          .filter(check -> !check.record().finished() && check.record().claim().attempts() > 1)
          .ifPresent(
              c ->
                  change.update(c, c.record().with(RetryPolicy.afterProgress(c.record().claim()))));
      if (change.commit()) {
        CrashPoint.CHECKPOINT_RECORDED.reach();
        old.ifPresent(_ -> store.collectGarbage(run));
        return;
      }
    }
    throw Catalog.contended(id);
  }

  /** See {@link CheckpointSpace#countUnlisted}. */
  boolean countUnlisted(String run) throws Unavailable {
    return space.countUnlisted(run);
  }

  /** Empty if there is none. If it can't be read, searching afresh gives the same answer. */
  public Optional<byte[]> load(RunEntry run, String key) throws IOException {
    Optional<CheckEntry> entry = catalog.checks().read(CheckId.checkpoint(run.name(), key));
    RunEntry now = catalog.runs().read(run.name());
    if (entry.isEmpty() || !now.exists() || !now.record().trace().equals(run.record().trace())) {
      return Optional.empty();
    }
    Blob file = entry.get().record().file();
    return Optional.of(store.bytes(now, file));
  }
}
