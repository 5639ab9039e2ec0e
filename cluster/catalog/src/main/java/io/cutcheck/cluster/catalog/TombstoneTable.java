package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Remembers which runs were deleted or have expired. That the catalog does not know a run is no
 * reason to remove its files, since the catalog may have been restored from a backup. A tombstone
 * is one.
 */
public final class TombstoneTable {
  static final int MOST_NONCES = 100;
  private static final String BATCH = "batch,";

  /** What {@link Note}s name lies under keys of its own, which older nodes don't read. */
  private static final String SEEN = "seen,";

  private static final int MOST_SEEN_OF_A_RUN = 1000;
  private static final int MOST_SEEN_OF_A_BATCH = 30_000;

  /**
   * @param nonces tell the runs of this name apart, the latest first
   * @param clock the {@link ClusterClock} at the latest deletion
   */
  record Tombstone(List<Long> nonces, long clock) {}

  private final Znodes znodes;
  private final ClusterClock clock;
  private int shardsSwept;

  TombstoneTable(Znodes znodes, ClusterClock clock) {
    this.znodes = znodes;
    this.clock = clock;
  }

  /** Whether this very run was deleted, and not just another of its name. */
  public boolean contains(RunManifest manifest) throws Unavailable {
    return contains(manifest.run(), manifest.record());
  }

  /** A recalled deletion is of another history, so it spares a run that was acknowledged since. */
  public boolean contains(String run, RunRecord record) throws Unavailable {
    if (nonces(run).contains(record.nonce())) {
      return true;
    }
    List<Long> seen = nonces(SEEN + run);
    return seen.contains(record.lastCall())
        || record.acks() == null && seen.contains(succeeded(record.nonce()));
  }

  /** Stands for all copies without tokens, once a later run is known to have had the name. */
  private static long succeeded(long nonce) {
    return SharedRecords.idOf("succeeded", Long.toString(nonce));
  }

  /** Puts back the deletions that the manifest knows of, but for those that a note tells better. */
  public void restore(RunManifest manifest) throws Unavailable {
    var deleted = new ArrayList<>(manifest.deletedBefore());
    if (!deleted.isEmpty()) {
      List<Long> noted = deleted.stream().filter(nonces(SEEN + manifest.run())::contains).toList();
      deleted.removeAll(noted);
      recall(manifest.run(), noted.stream().map(TombstoneTable::succeeded).toList());
      addAll(manifest.run(), deleted, MOST_NONCES);
    }
  }

  /** Whether this catalog has made or recalled the deletion that the note tells of. */
  public boolean knowsOf(Note deletion) throws Unavailable {
    return !Collections.disjoint(nonces(deletion.name()), deletion.ids())
        || nonces(SEEN + deletion.name()).containsAll(deletion.ids());
  }

  /** Puts back a deletion that had seen these {@linkplain RunRecord#calls calls}. */
  void recall(String run, List<Long> identities) throws Unavailable {
    addAll(SEEN + run, identities, MOST_SEEN_OF_A_RUN);
  }

  /**
   * Records that the batch's rejections, bindings or start with these ids are deleted or mended.
   */
  void clearOf(String batch, List<Long> ids) throws Unavailable {
    addAll(SEEN + BATCH + batch, ids, MOST_SEEN_OF_A_BATCH);
  }

  public Set<Long> clearedOf(String batch) throws Unavailable {
    return Set.copyOf(nonces(SEEN + BATCH + batch));
  }

  private void addAll(String key, List<Long> ids, int most) throws Unavailable {
    // The last are the latest, where notes are read in the order of their clocks.
    List<Long> kept = ids.stream().distinct().toList();
    kept = kept.subList(Math.max(0, kept.size() - most), kept.size());
    for (int attempt = 0; !Set.copyOf(nonces(key)).containsAll(kept); attempt++) {
      if (attempt == Catalog.ATTEMPTS) {
        throw Catalog.contended(key);
      }
      znodes.commit(add(key, kept, most));
    }
  }

  /** Those of the deleted runs of this name, the latest first. */
  public List<Long> nonces(String run) throws Unavailable {
    return znodes
        .read(CatalogPaths.tombstone(run))
        .map(znode -> znode.as(Tombstone.class).nonces())
        .orElse(List.of());
  }

  /** Whether any run of this name was deleted. */
  public boolean containsName(String run) throws Unavailable {
    return has(run) || has(SEEN + run);
  }

  /** Records that a client deletes the batch. No run can have the name under which that is kept. */
  public void addBatch(String batch) throws Unavailable {
    for (int attempt = 0; !znodes.commit(add(BATCH + batch, List.of())); attempt++) {
      if (attempt == Catalog.ATTEMPTS) {
        throw Catalog.contended(batch);
      }
    }
  }

  /** Whether any batch of this name was deleted. */
  public boolean containsBatch(String batch) throws Unavailable {
    return has(BATCH + batch);
  }

  private boolean has(String key) throws Unavailable {
    return znodes.read(CatalogPaths.tombstone(key)).isPresent();
  }

  /** Forgets the tombstones from before that time, in the next of the table's shards. */
  public void expireSome(long before) throws Unavailable {
    List<String> shards = CatalogPaths.tombstoneShards();
    String shard = shards.get(shardsSwept++ % shards.size());
    List<String> paths = znodes.children(shard).stream().map(run -> shard + "/" + run).toList();
    List<Optional<Znode>> found = znodes.readAll(paths);
    var deletes = new ArrayList<ZnodeOp>();
    for (int i = 0; i < paths.size(); i++) {
      if (found.get(i).orElse(null) instanceof Znode old
          && old.as(Tombstone.class).clock() < before) {
        deletes.add(znodes.delete(paths.get(i), old.version()));
      }
    }
    for (List<ZnodeOp> some : deletes.stream().gather(Gatherers.windowFixed(1000)).toList()) {
      znodes.commit(some);
    }
  }

  /** The step of a transaction that records these deletions. */
  ZnodeOp add(String run, List<Long> nonces) throws Unavailable {
    return add(run, nonces, MOST_NONCES);
  }

  private ZnodeOp add(String run, List<Long> nonces, int most) throws Unavailable {
    String path = CatalogPaths.tombstone(run);
    Optional<Znode> old = znodes.read(path);
    Stream<Long> earlier =
        old.stream().flatMap(znode -> znode.as(Tombstone.class).nonces().stream());
    var tombstone =
        new Tombstone(
            Stream.concat(nonces.stream(), earlier).distinct().limit(most).toList(), clock.now());
    return old.isEmpty()
        ? znodes.create(path, tombstone)
        : znodes.set(path, tombstone, old.get().version());
  }
}
