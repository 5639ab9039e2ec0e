package io.cutcheck.cluster.catalog.check;

import io.cutcheck.cluster.catalog.Counter;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.FileUse;
import java.util.Optional;

/** The saved states of a run's searches. They go with the run. */
public final class Checkpoints {
  /**
   * @param adHoc whether its bytes count as an ad-hoc query's or a suite's
   */
  public record Checkpoint(String run, String key, FileSlice file, boolean adHoc) {}

  /** By the run's id and the key. */
  public static final Table<Checkpoint> CHECKPOINTS = new Table<>("checkpoint", Checkpoint.class);

  private static final Counter BYTES = new Counter("checkpoint-bytes");

  private Checkpoints() {}

  /** What all those of one kind take. */
  public static long bytes(Rows rows, boolean adHoc) {
    return BYTES.get(rows, String.valueOf(adHoc));
  }

  public static void put(Transaction tx, long runId, Checkpoint saved) {
    Optional<Checkpoint> old = CHECKPOINTS.get(tx, runId, saved.key);
    old.ifPresent(it -> count(tx, it, -1));
    count(tx, saved, 1);
    FileTable.use(tx, use(runId, saved), old.map(Checkpoint::file).orElse(null), saved.file);
    CHECKPOINTS.put(tx, saved, runId, saved.key);
  }

  public static void remove(Transaction tx, long runId, String key) {
    if (CHECKPOINTS.get(tx, runId, key).orElse(null) instanceof Checkpoint old) {
      count(tx, old, -1);
      FileTable.use(tx, use(runId, old), old.file, null);
      CHECKPOINTS.delete(tx, runId, key);
    }
  }

  public static void removeAll(Transaction tx, long runId) {
    CHECKPOINTS.values(tx, runId).toList().forEach(saved -> remove(tx, runId, saved.key));
  }

  private static void count(Transaction tx, Checkpoint saved, int sign) {
    BYTES.add(tx, sign * saved.file.blob().bytes(), String.valueOf(saved.adHoc));
  }

  private static FileUse use(long runId, Checkpoint saved) {
    return new FileUse(runId, saved.run, FileUse.Kind.CHECKPOINT, saved.key);
  }
}
