package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.Roster;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * How far a drain has come.
 *
 * @param nodes for each draining node, how many runs still count on it as a replica
 * @param mayGo whether there are some, and all of them may be destroyed together
 * @param away the nodes that are waited for, since they are down and may have the only copies of
 *     runs that a restore has lost
 */
public record DrainStatus(SortedMap<String, Integer> nodes, boolean mayGo, List<String> away) {
  private static final int USUAL_COPIES = 3;
  private static final Duration FIRST_LOOK = Duration.ofSeconds(1);

  /**
   * Reads every run's record. A node is taken off a record only when another has its files. No
   * record tells what a restore has lost, so at the end the nodes themselves are asked.
   *
   * @throws ForeignCatalog if one holds acknowledged runs that the catalog lacks
   */
  public static DrainStatus read(Catalog catalog, Peers peers) throws IOException {
    SortedMap<String, Integer> nodes = count(catalog);
    return isMoved(nodes)
        ? afterAsking(catalog, peers, nodes, Unrecorded.LONGEST_SCAN)
        : new DrainStatus(nodes, false, List.of());
  }

  /** The same, but the nodes are asked at once and briefly, since they may be away at the end. */
  public static DrainStatus atStart(Catalog catalog, Peers peers) throws IOException {
    return afterAsking(catalog, peers, count(catalog), FIRST_LOOK);
  }

  private static boolean isMoved(SortedMap<String, Integer> nodes) {
    return !nodes.isEmpty() && nodes.values().stream().allMatch(runs -> runs == 0);
  }

  private static SortedMap<String, Integer> count(Catalog catalog) throws Unavailable {
    catalog.catchUp();
    return AbsentHolders.countRuns(catalog, catalog.draining().nodes());
  }

  /** For one that is down and has not given its word, all who may share its runs are asked. */
  private static DrainStatus afterAsking(
      Catalog catalog, Peers peers, SortedMap<String, Integer> nodes, Duration patience)
      throws IOException {
    List<Member> all = peers.all();
    List<String> ids = all.stream().map(Member::id).toList();
    Roster roster = catalog.roster().read();
    List<String> unheard =
        roster.holders(node -> !ids.contains(node) && roster.is(node, Roster.Standing.HOLDS));
    boolean missed = unheard.stream().anyMatch(nodes::containsKey);
    List<Member> asked =
        all.stream().filter(node -> missed || nodes.containsKey(node.id())).toList();
    Map<Member, Unrecorded> answers = Unrecorded.ask(peers, asked, patience);
    var vouching = new ArrayList<String>();
    for (Member node : asked) {
      if (answers.get(node) == Unrecorded.SOME) {
        throw new ForeignCatalog(
            node.id()
                + " holds acknowledged runs that the catalog lacks, as after a restore, and the"
                + " draining nodes may have the only copies. Run \"cutcheck cluster rebuild"
                + " --server URL\", and then drain again");
      }
      if (answers.get(node) == Unrecorded.NONE && nodes.containsKey(node.id())) {
        vouching.add(node.id());
      }
    }
    List<String> away =
        missed && roster.mayHaveOnlyCopies(unheard, copies(catalog)) ? unheard : List.of();
    boolean mayGo = isMoved(nodes) && away.isEmpty() && !answers.containsValue(Unrecorded.UNKNOWN);
    catalog.roster().update(now -> mayGo ? now.releasing(nodes.keySet()) : now.vouchedBy(vouching));
    return new DrainStatus(nodes, mayGo, away);
  }

  private static int copies(Catalog catalog) throws Unavailable {
    return catalog.terms().read().copies().stream()
        .mapToInt(promise -> (int) promise.value())
        .max()
        .orElse(USUAL_COPIES);
  }
}
