package io.cutcheck.cluster.store.disk;

import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.store.ForeignCatalog;
import io.cutcheck.cluster.store.StoreViewReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The empty file {@code cluster-ID}, which says whose files a disk has. Without it, a node that was
 * pointed at another cluster would take them all for strays. No torn write harms a file's name.
 */
public final class DiskMark implements StoreViewReader.Owner {
  private static final String PREFIX = "cluster-";

  private final Path store;
  private final RunFolders folders;
  private final SetAsideFolder setAside;
  private final ReentrantLock lock = new ReentrantLock();
  private volatile String marked;

  DiskMark(Path store, RunFolders folders, SetAsideFolder setAside) {
    this.setAside = setAside;
    this.store = store;
    this.folders = folders;
  }

  @Override
  public void require(String storeId) throws IOException {
    // An empty id may come from an answer that was overtaken. Nothing is written or removed by it.
    if (storeId.equals(marked) || storeId.isEmpty() && marked != null) {
      return;
    }
    lock.lock();
    try {
      Path mark = store.resolve(PREFIX + storeId);
      List<Path> others =
          ids().stream()
              .map(id -> store.resolve(PREFIX + id))
              .filter(file -> !file.equals(mark))
              .toList();
      if (!others.isEmpty() && runs() > 0) {
        throw foreign();
      }
      if (!storeId.isEmpty()) {
        for (Path other : others) {
          Files.delete(other);
        }
        if (Files.notExists(mark)) {
          Files.createFile(mark);
        }
        DurableFiles.syncFolder(store);
        marked = storeId;
      }
    } finally {
      lock.unlock();
    }
  }

  private List<String> ids() throws IOException {
    return DurableFiles.list(store).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.matches(PREFIX + "[0-9a-f-]+"))
        .map(name -> name.substring(PREFIX.length()))
        .toList();
  }

  public List<String> ownersOfRuns() throws IOException {
    return runs() > 0 ? ids() : List.of();
  }

  @Override
  public void succeed(List<String> formerIds, String storeId) throws IOException {
    if (formerIds.isEmpty() || storeId.equals(marked)) {
      return;
    }
    lock.lock();
    try {
      for (String id : ids()) {
        if (formerIds.contains(id)) {
          Files.move(
              store.resolve(PREFIX + id),
              store.resolve(PREFIX + storeId),
              StandardCopyOption.ATOMIC_MOVE);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  /** A volume may be mounted, or a copy put back, under a running node. */
  void requireNoOther() throws IOException {
    if (!ids().stream().allMatch(id -> id.equals(marked))) {
      throw foreign();
    }
  }

  /** Those count too that are set aside, can't be read now, or were put here since the start. */
  private long runs() throws IOException {
    return folders.runs() > 0
        ? folders.runs()
        : setAside.count()
            + DurableFiles.list(folders.root()).stream().filter(Files::isDirectory).count();
  }

  public boolean isMade() {
    return marked != null;
  }

  /** False while the volume is away, when no file's absence means anything. */
  boolean isInPlace() {
    return marked != null
        && Files.exists(store.resolve(PREFIX + marked))
        && Files.isDirectory(folders.root());
  }

  private ForeignCatalog foreign() throws IOException {
    return new ForeignCatalog(
        store
            + " holds "
            + runs()
            + " runs of another catalog than this cluster's. Nothing is removed. If the catalog was"
            + " lost, start all nodes and run \"cutcheck cluster rebuild --server URL\". If this"
            + " node has joined the wrong cluster, correct its --keepers or --zookeeper. To give"
            + " those runs up, move that folder away");
  }
}
