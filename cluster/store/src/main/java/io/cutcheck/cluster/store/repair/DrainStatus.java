package io.cutcheck.cluster.store.repair;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.node.DrainList;
import io.cutcheck.cluster.catalog.node.NodeRow;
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
 */
public record DrainStatus(
    SortedMap<String, Integer> nodes, boolean mayGo, List<String> away, List<String> keepers) {
  private static final int MOST_COUNTED = 200_000;

  public DrainStatus {
    keepers = Objects.requireNonNullElse(keepers, List.of());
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
      List<String> away =
          draining.stream()
              .filter(node -> nodes.get(node) > 0 && !NodeRow.isUp(rows, node))
              .filter(node -> !drain.givenUp().contains(node))
              .toList();
      return new DrainStatus(
          nodes,
          !nodes.isEmpty() && nodes.values().stream().allMatch(runs -> runs == 0),
          away,
          List.of());
    }
  }
}
