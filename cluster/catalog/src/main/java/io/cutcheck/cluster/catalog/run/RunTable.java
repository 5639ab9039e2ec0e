package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Counter;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.FileUse;
import io.cutcheck.cluster.common.Blob;
import java.util.Optional;

/** The runs, with their indexes and their uses of files. */
public final class RunTable {
  /** By name. */
  public static final Table<RunRow> RUNS = new Table<>("run", RunRow.class);

  /** The names of the pinned ones. */
  public static final Table<Boolean> PINNED = new Table<>("run-pin", Boolean.class);

  /** The others, by clock and name. */
  public static final Table<Boolean> BY_AGE = new Table<>("run-age", Boolean.class);

  /** The names of those that are {@linkplain RunRow#isPending pending}. */
  public static final Table<Boolean> PENDING = new Table<>("run-pending", Boolean.class);

  private static final Counter COUNT = new Counter("run-count");

  private RunTable() {}

  /** The run, unless its name has passed to other logs. */
  public static Optional<RunRow> find(Rows rows, String name, long id) {
    return RUNS.get(rows, name).filter(run -> run.id() == id);
  }

  /** The run of that name, for a client. */
  public static Optional<RunRow> shown(Rows rows, String name) {
    return RUNS.get(rows, name).filter(run -> !run.isPending());
  }

  public static long count(Rows rows) {
    return COUNT.get(rows);
  }

  /**
   * Writes the run. Its members are the caller's to keep in step.
   *
   * @param old null for a new one
   */
  public static RunRow put(Transaction tx, RunRow old, RunRow run) {
    if (old == null) {
      COUNT.add(tx, 1);
      NameCounts.add(tx, run.name());
    } else {
      tx.write(indexKey(old), null);
    }
    RUNS.put(tx, run, run.name());
    if (run.isPending() != (old != null && old.isPending())) {
      tx.write(PENDING.key(run.name()), run.isPending() ? CatalogCodec.write(true) : null);
    }
    tx.write(indexKey(run), CatalogCodec.write(true));
    TagIndex.update(tx, run.name(), old == null ? Tags.NONE : old.tags(), run.tags());
    FileTable.use(tx, use(run), old == null ? null : old.logs(), run.logs());
    return run;
  }

  /** Refuses a call that was meant for an earlier run of this name. */
  public static void requireMeant(Transaction tx, Call call, RunRow run) {
    call.set(tx, Tombstones.at(tx, RUNS.key(run.name())), true, "the run " + run.name());
  }

  /** The same for one that adds something: no deletion from before it may succeed any more. */
  public static void touch(Transaction tx, Call call, RunRow run) {
    requireMeant(tx, call, run);
    RUNS.put(tx, run.touchedAt(tx.position()), run.name());
  }

  /**
   * That of logs which are found in the store after a rebuild, and whose own is taken or unknown.
   */
  public static String restoredName(Blob tar) {
    return "restored-%.16s".formatted(tar.hash());
  }

  /** Removes its row and its indexes. Its checks and members are the caller's concern. */
  public static void deleteRow(Transaction tx, RunRow run) {
    if (run.isLost()) {
      LostLogs.forget(tx, run);
    }
    FileTable.use(tx, use(run), run.logs(), null);
    TagIndex.update(tx, run.name(), run.tags(), Tags.NONE);
    tx.write(indexKey(run), null);
    RUNS.delete(tx, run.name());
    if (run.isPending()) {
      PENDING.delete(tx, run.name());
    }
    COUNT.add(tx, -1);
    NameCounts.remove(tx, run.name());
  }

  private static Key indexKey(RunRow run) {
    return run.isPinned() ? PINNED.key(run.name()) : BY_AGE.key(run.clock(), run.name());
  }

  private static FileUse use(RunRow run) {
    return new FileUse(run.id(), run.name(), FileUse.Kind.LOGS, "");
  }
}
