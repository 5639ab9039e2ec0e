package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Remembers which runs were deleted or have expired. That the catalog does not know a run is no
 * reason to remove its files, since the catalog may have been restored from a backup. A tombstone
 * is one, and {@link #contains(String, RunRecord)} alone says for which copies.
 */
public final class TombstoneTable {
  static final int MOST_NONCES = 100;
  private static final String BATCH = "batch,";

  /** What {@link Note}s name lies under keys of its own, which older nodes don't read. */
  private static final String SEEN = "seen,";

  private static final String HAD = "had,";
  private static final String REJECTED = "rejected,";
  private static final int REJECTED_SHARDS = 8;

  /** Stands for all copies without tokens. */
  private static final long DOUBTED = SharedRecords.idOf("doubted", "");

  private static final int MOST_SEEN_OF_A_RUN = 1000;
  private static final int MOST_SEEN_OF_A_BATCH = 30_000;
  private static final int MOST_INDIRECT_BYTES = 32 << 10;

  /**
   * @param nonces tell the runs of this name apart, the latest first
   * @param clock the {@link ClusterClock} at the latest deletion
   * @param indirect those of the deletions, made or recalled, that spare some copies
   */
  record Tombstone(
      List<Long> nonces,
      long clock,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<IndirectDeletion> indirect) {
    Tombstone {
      indirect = indirect == null ? List.of() : indirect;
    }

    /** One has no say once the run has come back from it, and has been deleted again. */
    boolean spares(RunRecord copy) {
      return indirect.stream()
          .filter(one -> one.isOf(copy) && one.spares(copy))
          .anyMatch(one -> indirect.stream().noneMatch(other -> other.follows(one)));
    }
  }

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
    Tombstone made = read(run);
    boolean isSpared = made.spares(record);
    if (made.nonces().contains(record.nonce()) && !isSpared) {
      return true;
    }
    List<Long> seen = nonces(SEEN + run);
    if (isInDoubt(seen, record)) {
      return false;
    }
    return seen.contains(record.lastCall())
        || !isSpared
            && (seen.contains(withBatch(record.lastCall()))
                || record.acks() == null && seen.contains(succeeded(record.nonce())));
  }

  /**
   * The record under which a copy comes back. One that a deletion has spared is born anew, so that
   * it stays when the reason for that has gone.
   */
  RunRecord revived(String run, RunRecord copy, RandomGenerator random) throws Unavailable {
    Tombstone made = read(run);
    if (!made.spares(copy)) {
      return isInDoubt(nonces(SEEN + run), copy) ? copy.reborn(random) : copy;
    }
    RunRecord rest = copy;
    for (IndirectDeletion deletion : made.indirect()) {
      rest = deletion.isOf(copy) ? deletion.remainsOf(rest) : rest;
    }
    return rest.reborn(random);
  }

  /** Whether a recalled deletion has seen this copy, though it spares it. */
  boolean mayContain(RunManifest manifest) throws Unavailable {
    List<Long> seen = nonces(SEEN + manifest.run());
    long call = manifest.record().lastCall();
    return isInDoubt(seen, manifest.record())
        && (seen.contains(call) || seen.contains(withBatch(call)));
  }

  /** Whether an {@linkplain OlderVersions older version} may have acknowledged it since. */
  private static boolean isInDoubt(List<Long> seen, RunRecord copy) {
    return copy.acks() == null && seen.contains(DOUBTED) || seen.contains(doubted(copy.lastCall()));
  }

  private static long doubted(long call) {
    return SharedRecords.idOf("doubted", Long.toString(call));
  }

  /** Stands for a call that the deletion of a batch had seen. */
  private static long withBatch(long call) {
    return SharedRecords.idOf("with batch", Long.toString(call));
  }

  /** Stands for all copies without tokens, once a later run is known to have had the name. */
  private static long succeeded(long nonce) {
    return SharedRecords.idOf("succeeded", Long.toString(nonce));
  }

  /** Puts back the deletions that the manifest knows of, but for those that a note tells better. */
  public void restore(RunManifest manifest) throws Unavailable {
    var deleted = new ArrayList<>(manifest.deletedBefore());
    if (!deleted.isEmpty()) {
      List<Long> seen = nonces(SEEN + manifest.run());
      List<Long> noted =
          deleted.stream().filter(it -> seen.contains(it) || seen.contains(withBatch(it))).toList();
      deleted.removeAll(noted);
      List<Long> made = nonces(manifest.run());
      addIndirect(
          manifest.run(),
          manifest.expiredBefore().stream()
              .filter(expiry -> !made.contains(expiry.seen().nonce()))
              .toList());
      addAll(
          SEEN + manifest.run(),
          noted.stream().map(TombstoneTable::succeeded).toList(),
          MOST_SEEN_OF_A_RUN);
      addAll(manifest.run(), deleted, MOST_NONCES);
    }
  }

  /** Whether this catalog has made or recalled the deletion that the note tells of. */
  public boolean knowsOf(Note deletion) throws Unavailable {
    return !Collections.disjoint(nonces(deletion.name()), deletion.ids())
        || nonces(SEEN + deletion.name()).containsAll(callsOf(deletion));
  }

  /**
   * Puts back the deletions of which these notes tell. What they spare comes first.
   *
   * @param inDoubt whether they are to spare the copies that an older version has written
   * @param spared the last calls of the copies that they are to spare besides
   */
  void recall(String run, List<Note> deletions, boolean inDoubt, List<Long> spared)
      throws Unavailable {
    addIndirect(
        run, deletions.reversed().stream().map(Note::withBatch).filter(Objects::nonNull).toList());
    var ids = new ArrayList<Long>();
    deletions.forEach(note -> ids.addAll(callsOf(note)));
    if (inDoubt) {
      ids.add(DOUBTED);
    }
    spared.forEach(call -> ids.add(doubted(call)));
    addAll(SEEN + run, ids, MOST_SEEN_OF_A_RUN);
  }

  void recallForAllWithoutTokens(String run, long nonce) throws Unavailable {
    addAll(SEEN + run, List.of(succeeded(nonce)), MOST_SEEN_OF_A_RUN);
  }

  void recallDoubts(String run, List<Long> doubts) throws Unavailable {
    addAll(SEEN + run, doubts, MOST_SEEN_OF_A_RUN);
  }

  boolean isDoubted(Note deletion) throws Unavailable {
    return nonces(SEEN + deletion.name()).contains(deletion.doubt());
  }

  private static List<Long> callsOf(Note deletion) {
    return deletion.withBatch() == null
        ? deletion.ids()
        : deletion.ids().stream().map(TombstoneTable::withBatch).toList();
  }

  private void addIndirect(String run, List<IndirectDeletion> more) throws Unavailable {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      if (more.isEmpty()
          || read(run).indirect().containsAll(more)
          || znodes.commit(add(run, List.of(), MOST_NONCES, known -> both(known, more)))) {
        return;
      }
    }
    throw Catalog.contended(run);
  }

  /** As many as fit, and at least one. */
  private static List<IndirectDeletion> both(
      List<IndirectDeletion> first, List<IndirectDeletion> second) {
    var kept = new ArrayList<IndirectDeletion>();
    int bytes = 0;
    for (var deletion : Stream.concat(first.stream(), second.stream()).distinct().toList()) {
      if (bytes < MOST_INDIRECT_BYTES) {
        kept.add(deletion);
        bytes += CatalogJson.toBytes(deletion).length;
      }
    }
    return kept;
  }

  /**
   * Records that the batch's rejections, bindings or start with these ids are deleted or mended.
   */
  void clearOf(String batch, List<Long> ids) throws Unavailable {
    addAll(SEEN + BATCH + batch, ids, MOST_SEEN_OF_A_BATCH);
  }

  /** The condition that not all of these are cleared, or empty if they are. */
  Optional<List<ZnodeOp>> unlessCleared(String batch, List<Long> ids) throws Unavailable {
    String path = CatalogPaths.tombstone(SEEN + BATCH + batch);
    Optional<Znode> found = znodes.read(path);
    return parse(found).nonces().containsAll(ids)
        ? Optional.empty()
        : Optional.of(
            found
                .map(znode -> List.of(znodes.expect(path, znode.version())))
                .orElseGet(() -> znodes.expectNone(path)));
  }

  public Set<Long> clearedOf(String batch) throws Unavailable {
    return Set.copyOf(nonces(SEEN + BATCH + batch));
  }

  /**
   * Records that this catalog has had the rejection with these ids. If that is gone, no restore has
   * lost it then: an older version has removed it, and leaves no other sign of that. The same goes
   * for a binding's receipt.
   */
  void addRejection(String batch, List<Long> ids) throws Unavailable {
    if (!ids.isEmpty()) {
      String key = rejectedKey(batch, Math.floorMod(ids.getFirst(), REJECTED_SHARDS));
      int most = MOST_SEEN_OF_A_BATCH / REJECTED_SHARDS;
      // Without the record it may come back, which is no reason to fail the call.
      for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
        if (znodes.commit(add(key, ids, most, known -> known))) {
          return;
        }
      }
    }
  }

  /**
   * The ids that no copy need bring back: those of its own rejections, and all that are cleared.
   */
  Set<Long> rejectionsOf(String batch) throws Unavailable {
    var ids = new HashSet<>(clearedOf(batch));
    List<String> paths =
        IntStream.range(0, REJECTED_SHARDS)
            .mapToObj(shard -> CatalogPaths.tombstone(rejectedKey(batch, shard)))
            .toList();
    znodes.readAll(paths).forEach(found -> ids.addAll(parse(found).nonces()));
    return ids;
  }

  /** Records that this catalog has the run as it is, unless it is short of room. */
  public void addHad(RunEntry run) throws Unavailable {
    if (run.exists()
        && !nonces(HAD + run.name()).contains(run.record().lastCall())
        && znodes.children(CatalogPaths.FULL).isEmpty()) {
      ZnodeOp sign = add(HAD + run.name(), List.of(run.record().lastCall()), MOST_NONCES, it -> it);
      // It is no part of a client's call, and must not leave that one's marks.
      znodes
          .tree()
          .commit(List.of(znodes.expect(CatalogPaths.run(run.name()), run.version()), sign));
    }
  }

  /**
   * Whether this catalog is known to have had all of the manifest's calls. A restore that loses one
   * loses that knowledge too. So if the run is gone, it was deleted or has expired.
   */
  public boolean hasHad(RunManifest manifest) throws Unavailable {
    return nonces(HAD + manifest.run()).contains(manifest.record().lastCall());
  }

  private static String rejectedKey(String batch, int shard) {
    return REJECTED + shard + "," + batch;
  }

  private void addAll(String key, List<Long> ids, int most) throws Unavailable {
    // The last are the latest, where notes are read in the order of their clocks.
    List<Long> kept = ids.stream().distinct().toList();
    kept = kept.subList(Math.max(0, kept.size() - most), kept.size());
    for (int attempt = 0; !Set.copyOf(nonces(key)).containsAll(kept); attempt++) {
      if (attempt == Catalog.ATTEMPTS) {
        throw Catalog.contended(key);
      }
      znodes.commit(add(key, kept, most, known -> known));
    }
  }

  /** Those of the deleted runs of this name, the latest first. */
  public List<Long> nonces(String run) throws Unavailable {
    return read(run).nonces();
  }

  Tombstone read(String key) throws Unavailable {
    return parse(znodes.read(CatalogPaths.tombstone(key)));
  }

  private static Tombstone parse(Optional<Znode> found) {
    return found.map(znode -> znode.as(Tombstone.class)).orElse(new Tombstone(List.of(), 0, null));
  }

  /** Whether any run of this name was deleted. */
  public boolean containsName(String run) throws Unavailable {
    return has(run) || has(SEEN + run);
  }

  /** Records that a client deletes the batch. No run can have the name under which that is kept. */
  public void addBatch(String batch) throws Unavailable {
    for (int attempt = 0;
        !znodes.commit(add(BATCH + batch, List.of(), MOST_NONCES, known -> known));
        attempt++) {
      if (attempt == Catalog.ATTEMPTS) {
        throw Catalog.contended(batch);
      }
    }
  }

  /** Whether any batch of this name was deleted. */
  public boolean containsBatch(String batch) throws Unavailable {
    return has(BATCH + batch);
  }

  /** The same after this time of day, by the clock of ZooKeeper's leader. */
  boolean wasBatchDeletedAfter(String batch, long millis) throws Unavailable {
    return znodes
        .read(CatalogPaths.tombstone(BATCH + batch))
        .filter(found -> found.modifiedMillis() > millis)
        .isPresent();
  }

  /** When this catalog last made or recalled a deletion of the batch or in it, by that clock. */
  Optional<Long> lastClearedMillis(String batch) throws Unavailable {
    List<String> paths =
        Stream.of(BATCH + batch, SEEN + BATCH + batch).map(CatalogPaths::tombstone).toList();
    return znodes.readAll(paths).stream()
        .flatMap(Optional::stream)
        .map(Znode::modifiedMillis)
        .max(Long::compare);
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

  /**
   * The step of a transaction that records the run's deletion.
   *
   * @param indirect null if it is to hit every copy
   */
  ZnodeOp add(RunEntry run, IndirectDeletion indirect) throws Unavailable {
    List<Long> same = run.record().identities();
    return add(
        run.name(),
        List.of(run.record().nonce()),
        MOST_NONCES,
        known ->
            both(
                Stream.ofNullable(indirect).toList(),
                known.stream().filter(one -> !same.contains(one.seen().nonce())).toList()));
  }

  private ZnodeOp add(
      String run, List<Long> nonces, int most, UnaryOperator<List<IndirectDeletion>> indirect)
      throws Unavailable {
    String path = CatalogPaths.tombstone(run);
    Optional<Znode> old = znodes.read(path);
    Tombstone earlier = parse(old);
    var tombstone =
        new Tombstone(
            Stream.concat(nonces.stream(), earlier.nonces().stream())
                .distinct()
                .limit(most)
                .toList(),
            clock.now(),
            indirect.apply(earlier.indirect()));
    return old.isEmpty()
        ? znodes.create(path, tombstone)
        : znodes.set(path, tombstone, old.get().version());
  }
}
