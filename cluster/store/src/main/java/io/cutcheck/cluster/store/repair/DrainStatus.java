package io.cutcheck.cluster.store.repair;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.node.DrainList;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.catalog.run.StoreReturns;
import io.cutcheck.cluster.store.RunsOfFiles;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How far a drain has come. A node is taken off a file's row only when another has the file, and no
 * command can name it anew.
 *
 * @param nodes for each draining node, how many runs still count on it, at least
 * @param mayGo whether there are some, and no file counts on any of them
 * @param away those that files count on, and that have gone down since they were drained
 * @param keepers those that could go, but for the ZooKeeper server that they may run
 * @param restoring those that have yet to return the runs that a forced rebuild forgot
 * @param oversized those that keep such runs, since no node can take them back
 * @param unconfirmed those that have yet to say that their disks have no copy which others need
 */
public record DrainStatus(
    SortedMap<String, Integer> nodes,
    boolean mayGo,
    List<String> away,
    List<String> keepers,
    List<String> restoring,
    List<String> oversized,
    List<String> unconfirmed) {
  private static final int MOST_COUNTED = 200_000;

  public DrainStatus {
    keepers = Objects.requireNonNullElse(keepers, List.of());
    restoring = Objects.requireNonNullElse(restoring, List.of());
    oversized = Objects.requireNonNullElse(oversized, List.of());
    unconfirmed = Objects.requireNonNullElse(unconfirmed, List.of());
  }

  /** With what the rows don't tell. */
  public DrainStatus heldBy(List<String> servers, List<String> silent, boolean archive) {
    boolean isFree = mayGo && servers.isEmpty() && silent.isEmpty() && !archive;
    return new DrainStatus(nodes, isFree, away, servers, restoring, oversized, silent);
  }

  /** Counts in the index of files by replica. */
  public record Read() implements Query<DrainStatus> {
    @Override
    public DrainStatus read(Rows rows) {
      DrainList drain = DrainList.read(rows);
      List<String> draining = drain.nodes();
      var nodes = new TreeMap<String, Integer>();
      for (String node : draining) {
        long runs =
            FileTable.BY_REPLICA
                .scan(rows, node)
                .flatMap(entry -> RunsOfFiles.in(rows, entry.text(1)))
                .limit(1 + MOST_COUNTED / draining.size())
                .distinct()
                .count();
        nodes.put(node, (int) runs);
      }
      // One that has been down since the rebuild was drained before it, or has been given up.
      List<String> stores =
          draining.stream()
              .filter(_ -> Terms.DISKS.equals(Terms.read(rows).location()))
              .filter(
                  node ->
                      NodeRow.isUp(rows, node)
                          || !drain.givenUp().contains(node)
                              && StoreReturns.stage(rows, node).isPresent())
              .toList();
      List<String> restoring =
          stores.stream().filter(node -> new StoreReturns.Owed(node).read(rows) > 0).toList();
      List<String> oversized =
          stores.stream()
              .filter(node -> !restoring.contains(node) && StoreReturns.keepsLogs(rows, node))
              .toList();
      List<String> needed =
          draining.stream()
              .filter(
                  node ->
                      nodes.get(node) > 0 || restoring.contains(node) || oversized.contains(node))
              .toList();
      List<String> away =
          needed.stream()
              .filter(node -> !NodeRow.isUp(rows, node) && !drain.givenUp().contains(node))
              .toList();
      boolean mayGo = !nodes.isEmpty() && needed.isEmpty();
      return new DrainStatus(nodes, mayGo, away, List.of(), restoring, oversized, List.of());
    }
  }
}
