package io.cutcheck.cluster.store.cleanup;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.repair.Repack;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.ParallelCalls;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.SliceReader;
import io.cutcheck.cluster.store.scratch.HashedFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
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

  public void start() {
    tasks.repeat("repacking", LOOK_EVERY, this::repackAll);
  }

  private void repackAll() throws IOException, InterruptedException {
    tasks.clock().sleep(PAUSE_A_NODE.multipliedBy(peers.all().size()));
    for (String after = null; peers.isWorker(); ) {
      List<Sparse> page = catalog.readRecent(new ReadSparse(after));
      List<FileRow> own = page.stream().filter(this::isOwnTurn).map(Sparse::file).toList();
      ParallelCalls.forEach(tasks, AT_ONCE, own, this::attempt);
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

  /**
   * Saves what can be saved of a file that has no sound copy, if it is a pack: its undamaged parts,
   * and those that a successor has. True if nothing needs the file any more.
   */
  public boolean salvage(FileRow file) throws IOException, InterruptedException {
    if (StoredFile.folderOf(file.name()).startsWith(StoredFile.PACK)
        && file.blob().bytes() <= Pack.MOST_BYTES) {
      repack(file);
      return catalog.readRecent(new Repack.UsedSlices(file.name())).isEmpty();
    }
    return false;
  }

  /** A part that is nowhere to be found stays behind. */
  private void repack(FileRow old) throws IOException, InterruptedException {
    List<FileSlice> used =
        catalog.readRecent(new Repack.UsedSlices(old.name())).stream()
            .filter(slice -> !SliceReader.isWhole(slice))
            .toList();
    var parts = new HashMap<Blob, byte[]>();
    Pack.read(catalog, store, used, used.size(), tasks)
        .forEach((slice, part) -> parts.put(slice.blob(), part));
    List<Blob> wanted = used.stream().map(FileSlice::blob).distinct().toList();
    if (parts.size() < wanted.size()) {
      store.searchBeside(
          FileName.parse(old.name()),
          file -> {
            parts.putAll(Pack.partsOfSuccessor(file));
            parts.keySet().retainAll(wanted);
            return parts.size() == wanted.size();
          });
    }
    if (!parts.isEmpty()) {
      var pack = new Pack();
      var names = new ArrayList<String>();
      Map<String, List<String>> runs = catalog.readRecent(new Repack.RunsByHash(old.name()));
      for (Blob blob : wanted.stream().filter(parts::containsKey).toList()) {
        pack.add(parts.get(blob), blob);
        names.add(String.join(" ", runs.getOrDefault(blob.hash(), List.of())));
      }
      succeed(catalog, store, old.name(), pack, runs.isEmpty() ? List.of() : names);
    }
  }

  /**
   * Moves a run out of a pack that is damaged or out of reach. Empty unless it is in a pack, and a
   * repeated upload has brought its very bytes.
   */
  public static Optional<FileSlice> rescue(
      Catalog catalog, RunStore store, RunRow run, HashedFile uploaded)
      throws IOException, InterruptedException {
    if (SliceReader.isWhole(run.logs()) || !run.logs().blob().equals(uploaded.blob())) {
      return Optional.empty();
    }
    var pack = new Pack();
    pack.add(uploaded.content(), uploaded.blob());
    return Optional.of(
        succeed(catalog, store, run.logs().file(), pack, List.of(run.name())).getFirst());
  }

  /** The new pack lies in the old one's folder, where a restored catalog looks for it. */
  private static List<FileSlice> succeed(
      Catalog catalog, RunStore store, String old, Pack pack, List<String> runs)
      throws IOException, InterruptedException {
    try (HashedFile spool = store.scratch().write(out -> pack.writeWithNames(runs, out))) {
      StoredFile file = store.storeSuccessor(new RunStore.NewFile(StoredFile.folderOf(old), spool));
      try {
        catalog.execute(new Repack(old, file, pack.slices(file)));
        return pack.slices(file);
      } catch (Unavailable e) {
        store.discard(file);
        throw e;
      }
    }
  }
}
