package io.cutcheck.cluster.catalog.cluster;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import java.net.URI;

/**
 * A node that is, or was, a member.
 *
 * @param incarnation its last session
 * @param works whether it stores and checks runs
 */
public record NodeRow(
    String id, long incarnation, URI url, String zone, boolean works, int formatLevel, boolean up) {
  /** By id. */
  public static final Table<NodeRow> TABLE = new Table<>("node", NodeRow.class);

  public static boolean isUp(Rows rows, String id) {
    return TABLE.get(rows, id).filter(NodeRow::up).isPresent();
  }

  NodeRow down() {
    return new NodeRow(id, incarnation, url, zone, works, formatLevel, false);
  }
}
