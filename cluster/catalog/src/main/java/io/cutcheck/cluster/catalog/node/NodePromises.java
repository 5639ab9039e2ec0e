package io.cutcheck.cluster.catalog.node;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.StartupCommand;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.Terms;
import java.time.Duration;
import java.util.Optional;

/**
 * What one node's flags have last promised. The {@link Terms} name only a few nodes, since every
 * node reads them, so these rows tell whether a promise may end.
 */
public record NodePromises(long copies, long retentionMillis, long passedRetentionMillis) {
  /** For so long after it has left, a node can't be outvoted. */
  public static final Duration A_RESTART = Duration.ofMinutes(1);

  /** By node. */
  private static final Table<NodePromises> TABLE = new Table<>("node-promises", NodePromises.class);

  /** One of the flags. */
  public enum Flag {
    COPIES,
    RETENTION,
    PASSED_RETENTION
  }

  /** Replaces what was known of a node. */
  public record Declare(String node, NodePromises promises) implements StartupCommand<Void> {
    @Override
    public Void apply(Transaction tx) {
      if (!TABLE.get(tx, node).equals(Optional.of(promises))) {
        TABLE.put(tx, promises, node);
      }
      return null;
    }
  }

  /**
   * Who stands by a promise, of the nodes that are members or may be restarting.
   *
   * @param node one that does, or null
   * @param anyUntold whether any has yet to say
   */
  public record Backing(String node, boolean anyUntold) {}

  /** Reads that for one value. */
  public record ReadBacking(Flag flag, long value) implements Query<Backing> {
    @Override
    public Backing read(Rows rows) {
      boolean anyUntold = false;
      for (NodeRow node : NodeRow.TABLE.values(rows).toList()) {
        if (node.up() || CountAbsent.hasLeftWithin(rows, node.id(), A_RESTART)) {
          Optional<NodePromises> told = TABLE.get(rows, node.id());
          if (told.filter(it -> it.of(flag) == value).isPresent()) {
            return new Backing(node.id(), anyUntold);
          }
          anyUntold |= told.isEmpty();
        }
      }
      return new Backing(null, anyUntold);
    }
  }

  private long of(Flag flag) {
    return switch (flag) {
      case COPIES -> copies;
      case RETENTION -> retentionMillis;
      case PASSED_RETENTION -> passedRetentionMillis;
    };
  }
}
