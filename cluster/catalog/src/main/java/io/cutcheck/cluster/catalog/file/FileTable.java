package io.cutcheck.cluster.catalog.file;

import io.cutcheck.cluster.catalog.Counter;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.common.Blob;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The files. One has a row exactly while something uses it. When its last use ends, or a replica is
 * replaced, the copies that may go get removal rows.
 */
public final class FileTable {
  /** Stands for the bucket, among the holders of removal rows. */
  public static final String BUCKET = "";

  /**
   * A copy that may be removed, once it is unnamed and its stamp is below the fence.
   *
   * @param position the block that said so
   */
  public record Removal(String file, Blob blob, long position) {}

  /** By name. */
  public static final Table<FileRow> FILES = new Table<>("file", FileRow.class);

  /** Sizes, by node and name. */
  public static final Table<Long> BY_REPLICA = new Table<>("file-replica", Long.class);

  /** By name, run's id, kind and the use's name. */
  public static final Table<FileUse> USES = new Table<>("file-use", FileUse.class);

  /** By node, or {@link #BUCKET}, and name. */
  public static final Table<Removal> REMOVALS = new Table<>("removal", Removal.class);

  /**
   * The shared files of which a part is no longer used, by name: the cluster's clock when that was
   * first so. Each is to be rewritten with a {@code Repack}.
   */
  public static final Table<Long> SPARSE = new Table<>("file-sparse", Long.class);

  private static final Counter COUNT = new Counter("file-count");

  private FileTable() {}

  public static long count(Rows rows) {
    return COUNT.get(rows);
  }

  /** Notes that a part of the file is unused, unless the file has gone. */
  public static void noteSparse(Transaction tx, String name) {
    if (!SPARSE.has(tx, name) && FILES.has(tx, name)) {
      SPARSE.put(tx, ClusterState.clock(tx), name);
    }
  }

  /**
   * Does work that may {@link #use} the file. If nothing uses it afterwards, its copies may go.
   *
   * @param file null if the command brings none
   */
  public static <R> R offering(Transaction tx, StoredFile file, Supplier<R> work) {
    if (file == null || FILES.has(tx, file.name())) {
      return work.get();
    }
    requireFresh(tx, file.stamp());
    put(tx, file.row());
    R result = work.get();
    dropIfUnused(tx, file.name());
    return result;
  }

  /**
   * Whether the copy on that node, or in the {@link #BUCKET}, is one that a file's row counts on.
   */
  public static boolean names(Rows rows, String holder, String file) {
    return BUCKET.equals(holder) ? FILES.has(rows, file) : BY_REPLICA.has(rows, holder, file);
  }

  public static void requireFresh(Rows rows, long stamp) {
    if (stamp < ClusterState.fence(rows)) {
      throw new Refusal(Refusal.Kind.STALE_FILE, "clean-up has overtaken a file; store it again");
    }
  }

  /** Adds a file, which the same command must use, or gives one other replicas. */
  public static void put(Transaction tx, FileRow file) {
    Optional<FileRow> old = FILES.get(tx, file.name());
    COUNT.add(tx, old.isEmpty() ? 1 : 0);
    for (String node : old.map(FileRow::replicas).orElse(List.of())) {
      if (!file.replicas().contains(node)) {
        release(tx, file, node);
      }
    }
    FILES.put(tx, file, file.name());
    for (String node : holders(file)) {
      if (REMOVALS.has(tx, node, file.name())) {
        REMOVALS.delete(tx, node, file.name());
      }
    }
    file.replicas().forEach(node -> BY_REPLICA.put(tx, file.blob().bytes(), node, file.name()));
  }

  /**
   * Moves a use from one slice to another.
   *
   * @param old null if it had none
   * @param slice null to end the use
   */
  public static void use(Transaction tx, FileUse use, FileSlice old, FileSlice slice) {
    if (Objects.equals(old, slice)) {
      return;
    }
    if (old != null) {
      USES.delete(tx, old.file(), use.runId(), use.kind().name(), use.name());
    }
    if (slice != null) {
      FileRow file = FILES.get(tx, slice.file()).orElseThrow();
      Objects.checkFromIndexSize(slice.offset(), slice.blob().bytes(), file.blob().bytes());
      USES.put(tx, use, slice.file(), use.runId(), use.kind().name(), use.name());
    }
    if (old != null) {
      // A pack's runs mostly go in order, and a look from its start would pass all that have gone.
      Key uses = USES.key(old.file());
      if (tx.stream(uses.with(use.runId()).end(), uses.end()).findAny().isEmpty()) {
        dropIfUnused(tx, old.file());
      }
      noteSparse(tx, old.file());
    }
  }

  /** Takes back the removal rows of a file that was lost, since a copy of it may be the last. */
  public static void spare(Transaction tx, FileRow file) {
    holders(file).forEach(node -> REMOVALS.delete(tx, node, file.name()));
    // A former replica may be away, and still have it.
    for (NodeRow node : NodeRow.TABLE.values(tx).toList()) {
      if (REMOVALS.has(tx, node.id(), file.name())) {
        REMOVALS.delete(tx, node.id(), file.name());
      }
    }
  }

  /** Null for null. */
  public static LocatedSlice locate(Rows rows, FileSlice slice) {
    return slice == null
        ? null
        : new LocatedSlice(FILES.get(rows, slice.file()).orElseThrow(), slice);
  }

  private static void dropIfUnused(Transaction tx, String name) {
    if (!USES.hasAny(tx, name) && FILES.get(tx, name).orElse(null) instanceof FileRow file) {
      FILES.delete(tx, name);
      COUNT.add(tx, -1);
      if (SPARSE.has(tx, name)) {
        SPARSE.delete(tx, name);
      }
      holders(file).forEach(node -> release(tx, file, node));
    }
  }

  private static void release(Transaction tx, FileRow file, String node) {
    BY_REPLICA.delete(tx, node, file.name());
    REMOVALS.put(tx, new Removal(file.name(), file.blob(), tx.position()), node, file.name());
  }

  private static List<String> holders(FileRow file) {
    return file.replicas().isEmpty() ? List.of(BUCKET) : file.replicas();
  }
}
