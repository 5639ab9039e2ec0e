package io.cutcheck.cluster.catalog.node;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.StartupCommand;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How large a run one node takes: its {@code --max-*} options, and the memory that a run may have
 * there. That is remembered while it is away, until it is drained.
 */
public record NodeLimits(
    long lineBytes, long processes, long events, long logBytes, long memoryBytes) {
  /** By node. */
  public static final Table<NodeLimits> TABLE = new Table<>("node-limits", NodeLimits.class);

  /**
   * Replaces what was known of a node. Where names keep changing, the absent nodes that it can
   * stand in for make way.
   */
  public record Announce(String node, NodeLimits limits) implements StartupCommand<Void> {
    /** Twice the nodes of the largest cluster. */
    private static final int CROWDED = 2000;

    @Override
    public Void apply(Transaction tx) {
      if (!TABLE.has(tx, node) && TABLE.scan(tx).count() >= CROWDED) {
        TABLE.scan(tx).toList().stream()
            .filter(other -> !NodeRow.isUp(tx, other.text(0)) && limits.covers(other.value()))
            .forEach(other -> tx.write(other.key(), null));
      }
      if (!TABLE.get(tx, node).equals(Optional.of(limits))) {
        TABLE.put(tx, limits, node);
      }
      return null;
    }
  }

  /** Those of all nodes, by their ids. */
  public record OfAll() implements Query<SortedMap<String, NodeLimits>> {
    @Override
    public SortedMap<String, NodeLimits> read(Rows rows) {
      var all = new TreeMap<String, NodeLimits>();
      TABLE.scan(rows).forEach(entry -> all.put(entry.text(0), entry.value()));
      return all;
    }
  }

  /** By their ids, those of the nodes that take work, or would if they were there. */
  public static SortedMap<String, NodeLimits> ofWorkers(Rows rows) {
    SortedMap<String, NodeLimits> all = new OfAll().read(rows);
    all.keySet().removeAll(DrainList.read(rows).nodes());
    all.keySet()
        .removeIf(node -> NodeRow.TABLE.get(rows, node).filter(it -> !it.works()).isPresent());
    return all;
  }

  /** The most that a run may take on any of those. */
  public static long mostMemoryBytes(Rows rows) {
    return ofWorkers(rows).values().stream().mapToLong(NodeLimits::memoryBytes).max().orElse(0);
  }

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

  /** With this memory, and the higher of each other limit. */
  public NodeLimits withCountsOf(NodeLimits other) {
    return new NodeLimits(
        Math.max(lineBytes, other.lineBytes),
        Math.max(processes, other.processes),
        Math.max(events, other.events),
        Math.max(logBytes, other.logBytes),
        memoryBytes);
  }

  private boolean covers(NodeLimits other) {
    return !other.hasMoreMemoryThan(this) && !other.allowsMoreThan(this);
  }
}
