package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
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
  private static final Duration FIRST_LOOK = Duration.ofSeconds(1);
  private static final Duration LONGEST_SCAN = Duration.ofSeconds(50);

  /** What a node says of acknowledged runs that it holds and the catalog lacks. */
  private enum Unrecorded {
    NONE,
    SOME,
    UNKNOWN
  }

  /**
   * Reads every run's record. A node is taken off a record only when another has its files. No
   * record tells what a restore has lost, so at the end the nodes themselves are asked.
   *
   * @throws ForeignCatalog if one holds acknowledged runs that the catalog lacks
   */
  public static DrainStatus read(Catalog catalog, Peers peers) throws IOException {
    SortedMap<String, Integer> nodes = count(catalog);
    return new DrainStatus(
        nodes, isMoved(nodes) && holdNothingElse(peers, nodes.keySet(), LONGEST_SCAN));
  }

  /** The same, but the nodes are asked at once and briefly, since they may be away at the end. */
  public static DrainStatus atStart(Catalog catalog, Peers peers) throws IOException {
    SortedMap<String, Integer> nodes = count(catalog);
    return new DrainStatus(
        nodes, holdNothingElse(peers, nodes.keySet(), FIRST_LOOK) && isMoved(nodes));
  }

  private static boolean isMoved(SortedMap<String, Integer> nodes) {
    return !nodes.isEmpty() && nodes.values().stream().allMatch(runs -> runs == 0);
  }

  private static SortedMap<String, Integer> count(Catalog catalog) throws Unavailable {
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
    return nodes;
  }

  /** Asks those that are members. False if one does not answer. */
  private static boolean holdNothingElse(Peers peers, Set<String> nodes, Duration patience)
      throws ForeignCatalog {
    List<Member> members = peers.live(List.copyOf(nodes));
    List<Unrecorded> answers =
        members.stream()
            .gather(Gatherers.mapConcurrent(NODES_AT_ONCE, node -> ask(peers, node, patience)))
            .toList();
    if (answers.contains(Unrecorded.SOME)) {
      throw new ForeignCatalog(
          members.get(answers.indexOf(Unrecorded.SOME)).id()
              + " holds acknowledged runs that the catalog lacks, as after a restore, and may have"
              + " the only copies. Run \"cutcheck cluster rebuild --server URL\", and then drain"
              + " again");
    }
    return !answers.contains(Unrecorded.UNKNOWN);
  }

  private static Unrecorded ask(Peers peers, Member node, Duration patience) {
    try {
      return peers.post(node, UNRECORDED_PATH, "", Boolean.class, patience)
          ? Unrecorded.SOME
          : Unrecorded.NONE;
    } catch (IOException e) {
      // A node that lacks the call uses a bucket, or is of an older version.
      return Transport.ErrorReply.isUnknownCall(e) ? Unrecorded.NONE : Unrecorded.UNKNOWN;
    }
  }
}
