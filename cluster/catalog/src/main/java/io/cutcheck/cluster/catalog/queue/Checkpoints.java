package io.cutcheck.cluster.catalog.queue;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.FileUse;
import java.util.Optional;
import java.util.stream.Stream;

/** The saved states of a run's searches. They go with the run. */
public final class Checkpoints {
  /**
   * @param job the one that saved it, in whose {@link CheckpointSpace} it counts
   * @param stamp the position at which it was stored
   * @param steps how far the search had come. Zero if 4.0 has saved it
   */
  public record Checkpoint(CheckId job, String key, FileSlice file, long stamp, long steps) {
    /** Whether it must stay, since the search of whoever offers another has not come as far. */
    public boolean isBeyond(long offeredSteps, long unreadableSteps) {
      return steps > offeredSteps && steps != unreadableSteps;
    }
  }

  /** By the run's id and the key. */
  public static final Table<Checkpoint> CHECKPOINTS = new Table<>("checkpoint", Checkpoint.class);

  /** By space, stamp, the run's id and the key. */
  public static final Table<Boolean> BY_AGE = new Table<>("checkpoint-age", Boolean.class);

  private Checkpoints() {}

  /** Those of ad-hoc queries, or those of suites. */
  public static Stream<Checkpoint> oldestFirst(Rows rows, boolean adHoc) {
    return BY_AGE
        .scan(rows, String.valueOf(adHoc))
        .map(entry -> CHECKPOINTS.get(rows, entry.number(2), entry.text(3)).orElseThrow());
  }

  public static void put(Transaction tx, Checkpoint saved) {
    Optional<Checkpoint> old = CHECKPOINTS.get(tx, saved.job.runId(), saved.key);
    old.ifPresent(it -> tx.write(ageKey(it), null));
    tx.write(ageKey(saved), CatalogCodec.write(true));
    FileTable.use(tx, use(saved), old.map(Checkpoint::file).orElse(null), saved.file);
    CHECKPOINTS.put(tx, saved, saved.job.runId(), saved.key);
  }

  public static void remove(Transaction tx, long runId, String key) {
    if (CHECKPOINTS.get(tx, runId, key).orElse(null) instanceof Checkpoint old) {
      tx.write(ageKey(old), null);
      FileTable.use(tx, use(old), old.file, null);
      CHECKPOINTS.delete(tx, runId, key);
    }
  }

  public static void removeAll(Transaction tx, long runId) {
    CHECKPOINTS.values(tx, runId).toList().forEach(saved -> remove(tx, runId, saved.key));
  }

  public static Key ageKey(Checkpoint saved) {
    return BY_AGE.key(
        String.valueOf(saved.job.isAdHoc()), saved.stamp, saved.job.runId(), saved.key);
  }

  public static FileUse use(Checkpoint saved) {
    return new FileUse(saved.job.runId(), saved.job.run(), FileUse.Kind.CHECKPOINT, saved.key);
  }
}
