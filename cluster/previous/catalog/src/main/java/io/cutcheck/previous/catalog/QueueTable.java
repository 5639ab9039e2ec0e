package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.io.Closeable;
import java.util.List;
import java.util.function.Consumer;

/**
 * Each node's queue of unfinished checks. A node watches only its own queue, so a new job wakes one
 * node.
 */
public final class QueueTable {
  /** One entry of a queue. */
  public record Queued(CheckId id, JobOrigin origin) {}

  private final Znodes znodes;

  QueueTable(Znodes znodes) {
    this.znodes = znodes;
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

  /** In the order given. */
  public List<Integer> lengths(List<String> nodes) throws Unavailable {
    return znodes.readAll(nodes.stream().map(CatalogPaths::queue).toList()).stream()
        .map(queue -> queue.map(Znode::children).orElse(0))
        .toList();
  }

  public long length(String node, JobOrigin origin) throws Unavailable {
    return znodes.children(CatalogPaths.queue(node)).stream()
        .filter(n -> n.startsWith(origin + ","))
        .count();
  }

  public void removeIfEmpty(String node) throws Unavailable {
    znodes.commit(znodes.delete(CatalogPaths.queue(node), -1));
  }

  /** Reports each new entry, and each time that entries may have been missed. */
  public Closeable watch(String node, Consumer<Queued> added, Runnable missed) {
    return znodes
        .tree()
        .watchCreations(CatalogPaths.queue(node), name -> added.accept(parse(name)), missed);
  }

  private static Queued parse(String name) {
    String[] parts = name.split(",");
    return new Queued(new CheckId(parts[1], parts[2]), JobOrigin.valueOf(parts[0]));
  }
}
