package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** How large a run each node takes. That is remembered while it is away, until it is drained. */
public final class LimitsTable {
  /** Twice the nodes of the largest cluster. */
  private static final int CROWDED = 2000;

  /** One node's {@code --max-*} options, and the memory that a run may take there. */
  public record NodeLimits(
      long lineBytes, long processes, long events, long logBytes, long memoryBytes) {
    public boolean hasMoreMemoryThan(NodeLimits other) {
      return memoryBytes > other.memoryBytes;
    }

    /** Whether it has a higher limit on anything but memory. */
    public boolean allowsMoreThan(NodeLimits other) {
      return lineBytes > other.lineBytes
          || processes > other.processes
          || events > other.events
          || logBytes > other.logBytes;
    }

    /** Whether it takes every run that the other does. */
    public boolean covers(NodeLimits other) {
      return !other.hasMoreMemoryThan(this) && !other.allowsMoreThan(this);
    }
  }

  private final Znodes znodes;

  LimitsTable(Znodes znodes) {
    this.znodes = znodes;
  }

  /** By node. Those of earlier versions are missing. */
  public SortedMap<String, NodeLimits> all() throws Unavailable {
    List<String> nodes = znodes.children(CatalogPaths.LIMITS);
    List<Optional<Znode>> found = znodes.readAll(nodes.stream().map(LimitsTable::path).toList());
    var all = new TreeMap<String, NodeLimits>();
    for (int i = 0; i < nodes.size(); i++) {
      if (found.get(i).isPresent()) {
        all.put(nodes.get(i), found.get(i).get().as(NodeLimits.class));
      }
    }
    return all;
  }

  /**
   * Replaces what was known of this node. Where names keep changing, the absent nodes that it can
   * stand in for make way.
   */
  public void record(String node, NodeLimits limits, Predicate<String> isAbsent)
      throws Unavailable {
    if (znodes.countChildren(CatalogPaths.LIMITS) >= CROWDED) {
      for (var other : all().entrySet()) {
        if (isAbsent.test(other.getKey()) && limits.covers(other.getValue())) {
          znodes.commit(znodes.delete(path(other.getKey()), -1));
        }
      }
    }
    if (!znodes.commit(znodes.set(path(node), limits, -1))
        && !znodes.commit(znodes.create(path(node), limits))) {
      throw Catalog.contended("the limits of " + node);
    }
  }

  /** These nodes take nothing. Without an entry, they would pass for nodes of an older version. */
  public void forget(Set<String> nodes) throws Unavailable {
    for (String node : nodes) {
      if (znodes.read(path(node)).isPresent()) {
        znodes.commit(znodes.set(path(node), new NodeLimits(0, 0, 0, 0, 0), -1));
      }
    }
  }

  private static String path(String node) {
    return CatalogPaths.LIMITS + "/" + node;
  }
}
