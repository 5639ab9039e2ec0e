package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * How far a drain has come.
 *
 * @param nodes for each draining node, how many runs still count on it as a replica
 * @param mayGo whether there are some, and all of them may be destroyed together
 */
public record DrainStatus(SortedMap<String, Integer> nodes, boolean mayGo) {
  static final String UNRECORDED_PATH = "/peer/unrecorded";
  private static final int RUNS_AT_ONCE = 5000;
  private static final int NODES_AT_ONCE = 32;
  private static final Duration LONGEST_SCAN = Duration.ofSeconds(50);

  /**
   * Reads every run's record. A node is taken off a record only when another has its files.
   *
   * @throws ForeignCatalog if they could go but for runs that the catalog has lost
   */
  public static DrainStatus read(Catalog catalog, Peers peers) throws IOException {
    catalog.catchUp();
    var nodes = new TreeMap<String, Integer>();
    catalog.draining().nodes().forEach(node -> nodes.put(node, 0));
    List<String> names = nodes.isEmpty() ? List.of() : catalog.runs().names();
    for (List<String> some : names.stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).toList()) {
      catalog.runs().readAll(some).stream()
          .filter(RunEntry::exists)
          .flatMap(run -> run.record().replicas().stream())
          .forEach(node -> nodes.computeIfPresent(node, (_, runs) -> runs + 1));
    }
    boolean mayGo = !nodes.isEmpty() && nodes.values().stream().allMatch(runs -> runs == 0);
    if (mayGo) {
      requireRecorded(peers, List.copyOf(nodes.keySet()));
    }
    return new DrainStatus(nodes, mayGo);
  }

  /**
   * Asks those of the nodes that are members, since no record tells what a restore has lost.
   *
   * @throws ForeignCatalog if one holds acknowledged runs that the catalog lacks
   */
  public static void requireRecorded(Peers peers, List<String> nodes) throws IOException {
    List<String> holders;
    try {
      holders =
          peers.live(nodes).stream()
              .gather(
                  Gatherers.mapConcurrent(
                      NODES_AT_ONCE,
                      node -> Optional.of(node.id()).filter(_ -> holdsUnrecorded(peers, node))))
              .flatMap(Optional::stream)
              .sorted()
              .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    if (!holders.isEmpty()) {
      throw new ForeignCatalog(
          holders
              + " hold acknowledged runs that the catalog lacks, as after a restore, and may have"
              + " the only copies. Run \"cutcheck cluster rebuild --server URL\" first");
    }
  }

  private static boolean holdsUnrecorded(Peers peers, Member node) {
    try {
      return peers.post(node, UNRECORDED_PATH, "", Boolean.class, LONGEST_SCAN);
    } catch (IOException e) {
      if (Transport.ErrorReply.isUnknownCall(e)) {
        return false; // It uses a bucket, or is of an older version.
      }
      throw new UncheckedIOException(e);
    }
  }
}
