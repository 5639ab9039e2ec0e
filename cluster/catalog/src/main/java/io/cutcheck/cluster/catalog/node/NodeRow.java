package io.cutcheck.cluster.catalog.node;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.common.Placed;
import java.net.URI;
import java.util.Objects;

/**
 * A node that is, or was, a member.
 *
 * @param incarnation its last session
 * @param works whether it stores and checks runs
 */
public record NodeRow(
    String id,
    long incarnation,
    URI url,
    String zone,
    boolean works,
    int formatLevel,
    boolean up,
    boolean runsZooKeeper,
    String machine,
    String address)
    implements Placed {
  /** By id. */
  public static final Table<NodeRow> TABLE = new Table<>("node", NodeRow.class);

  public NodeRow {
    machine = Objects.requireNonNullElse(machine, "");
    address = Objects.requireNonNullElse(address, "");
  }

  /** One that runs no ZooKeeper server, and is known by its host name alone. */
  public NodeRow(
      String id,
      long incarnation,
      URI url,
      String zone,
      boolean works,
      int formatLevel,
      boolean up) {
    this(id, incarnation, url, zone, works, formatLevel, up, false, "", "");
  }

  /** Whether it ran a ZooKeeper server when it was last a member, for all that the rows know. */
  public static boolean mayRunZooKeeper(Rows rows, String id) {
    return TABLE.get(rows, id).map(NodeRow::runsZooKeeper).orElse(true);
  }

  public static boolean isUp(Rows rows, String id) {
    return TABLE.get(rows, id).filter(NodeRow::up).isPresent();
  }

  NodeRow down() {
    return new NodeRow(
        id, incarnation, url, zone, works, formatLevel, false, runsZooKeeper, machine, address);
  }

  NodeRow on(String other) {
    return new NodeRow(
        id, incarnation, url, zone, works, formatLevel, up, runsZooKeeper, other, address);
  }

  NodeRow retired() {
    return new NodeRow(
        id, incarnation, url, zone, false, formatLevel, false, runsZooKeeper, machine, address);
  }
}
