package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.io.Closeable;
import java.util.List;
import java.util.function.Consumer;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.watch.PersistentWatcher;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.Watcher.Event.EventType;

/** The unfinished checks, by owner. A node watches only its own queue, so there are no herds. */
public final class QueueTable {
  /** One entry of a queue. */
  public record Queued(CheckId id, Lane lane) {}

  private final Znodes znodes;
  private final CuratorFramework curator;

  QueueTable(Znodes znodes, CuratorFramework curator) {
    this.znodes = znodes;
    this.curator = curator;
  }

  /** Makes the node's queue ahead of its first job. */
  public void open(String node) throws Unavailable {
    znodes.commit(znodes.create(CatalogPaths.queue(node), null));
  }

  /** The nodes that have a queue, dead ones included. */
  public List<String> owners() throws Unavailable {
    return znodes.children(CatalogPaths.JOBS);
  }

  public List<Queued> of(String node) throws Unavailable {
    return znodes.children(CatalogPaths.queue(node)).stream()
        .sorted()
        .map(QueueTable::parse)
        .toList();
  }

  public int length(String node) throws Unavailable {
    return znodes.countChildren(CatalogPaths.queue(node));
  }

  public long length(String node, Lane lane) throws Unavailable {
    return znodes.children(CatalogPaths.queue(node)).stream()
        .filter(n -> n.startsWith(lane + ","))
        .count();
  }

  public void removeIfEmpty(String node) throws Unavailable {
    znodes.commit(znodes.delete(CatalogPaths.queue(node), -1));
  }

  /** Reports each new entry, and each time that entries may have been missed. */
  public Closeable watch(String node, Consumer<Queued> added, Runnable missed) {
    var watcher = new PersistentWatcher(curator, CatalogPaths.queue(node), true);
    watcher
        .getListenable()
        .addListener(
            event -> {
              if (event.getType() == EventType.NodeCreated && event.getPath().contains(",")) {
                added.accept(parse(ZKPaths.getNodeFromPath(event.getPath())));
              }
            });
    watcher.getResetListenable().addListener(missed);
    watcher.start();
    return watcher;
  }

  private static Queued parse(String name) {
    String[] parts = name.split(",");
    return new Queued(new CheckId(parts[1], parts[2]), Lane.valueOf(parts[0]));
  }
}
