package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.run.Repack;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes each pack again of which a part is no longer used, so that a deleted run's bytes go though
 * its neighbours stay. The new file is stored as durably as an upload. Doing it twice is harmless.
 */
public record Repacker(Catalog catalog, RunStore store, Peers peers, BackgroundTasks tasks) {
  private static final Logger LOG = LoggerFactory.getLogger(Repacker.class);

  /**
   * Neighbours mostly go together, within this time. Each further node of a pack waits as long
   * again, in case the one before can't do it.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private static final Duration LOOK_EVERY = Duration.ofSeconds(5);
  private static final Duration PAUSE_A_NODE = Duration.ofMillis(50);
  private static final int PAGE = 500;
  private static final int AT_ONCE = 2;

  /** A pack, and for how long it has had an unused part. */
  public record Sparse(FileRow file, long millis) {}

  /** Reads a page of those, after a name or else from the first. */
  public record ReadSparse(String after) implements Query<List<Sparse>> {
    @Override
    public List<Sparse> read(Rows rows) {
      long now = ClusterState.clock(rows);
      return FileTable.SPARSE
          .after(rows, after)
          .limit(PAGE)
          .map(
              row ->
                  new Sparse(
                      FileTable.FILES.get(rows, row.text(0)).orElseThrow(), now - row.value()))
          .toList();
    }
  }

  void start() {
    tasks.repeat("repacking", LOOK_EVERY, this::repackAll);
  }

  private void repackAll() throws IOException, InterruptedException {
    tasks.clock().sleep(PAUSE_A_NODE.multipliedBy(peers.all().size()));
    for (String after = null; peers.isWorker(); ) {
      List<Sparse> page = catalog.readRecent(new ReadSparse(after));
      SideBySide.forEach(
          tasks,
          AT_ONCE,
          page.stream().filter(this::isOwnTurn).map(Sparse::file).toList(),
          this::attempt);
      if (page.size() < PAGE) {
        return;
      }
      after = page.getLast().file().name();
    }
  }

  private boolean isOwnTurn(Sparse pack) {
    int place = store.nodesFor(pack.file()).indexOf(peers.self().id());
    return place >= 0 && pack.millis() >= PATIENCE.toMillis() * (1 + place);
  }

  /** One that can't be read now must not keep the others. */
  private void attempt(FileRow old) throws InterruptedException {
    try {
      repack(old);
    } catch (IOException e) {
      LOG.debug("can't repack {} now", old.name(), e);
    }
  }

  private void repack(FileRow old) throws IOException, InterruptedException {
    List<FileSlice> used = catalog.readRecent(new Repack.UsedSlices(old.name()));
    // A part that can't be read stays behind.

    Map<FileSlice, byte[]> parts = Pack.read(store, used, tasks);
    if (parts.isEmpty()) {
      return;
    }
    var pack = new Pack();
    var packed = new HashSet<Blob>();
    for (FileSlice slice : used) {
      if (parts.containsKey(slice) && packed.add(slice.blob())) {
        pack.add(parts.get(slice), slice.blob());
      }
    }
    try (HashedFile spool = store.scratch().write(pack::writeTo)) {
      StoredFile file = store.storeTrace(Pack.newFolder(tasks.random()), spool, Optional.empty());
      move(catalog, store, new Repack(old.name(), file, pack.slices(file)));
    }
  }

  /**
   * Gives a run whose pack is damaged or out of reach a file of its own. Empty unless it is in a
   * pack, and a repeated upload has brought its very bytes.
   */
  public static Optional<FileSlice> rescue(
      Catalog catalog, RunStore store, RunRow run, HashedFile uploaded)
      throws IOException, InterruptedException {
    if (Slices.isWhole(run.logs()) || !run.logs().blob().equals(uploaded.blob())) {
      return Optional.empty();
    }
    StoredFile file = store.storeTrace(run.name(), uploaded, Optional.empty());
    move(catalog, store, new Repack(run.logs().file(), file, List.of(file.whole())));
    return Optional.of(file.whole());
  }

  private static void move(Catalog catalog, RunStore store, Repack repack) throws Unavailable {
    try {
      catalog.execute(repack);
    } catch (Unavailable e) {
      store.discard(repack.file());
      throw e;
    }
  }
}
