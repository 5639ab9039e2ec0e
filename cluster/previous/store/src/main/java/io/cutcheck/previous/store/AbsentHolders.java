package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.Roster;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunTable;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * Takes nodes that have left off the {@link Roster}, once nothing can depend on their disks: no
 * record names them, and they have no run that a restore has lost. For that it has their own word,
 * from this session, or the word of all the nodes that would have such a run too.
 */
final class AbsentHolders {
  private static final int RUNS_AT_ONCE = RunTable.READS_AT_ONCE;
  private static final Duration SHORTEST_ROUND = Duration.ofSeconds(2);
  private static final Duration PAUSE_A_RUN = Duration.ofMillis(5);

  private final Catalog catalog;
  private final Peers peers;
  private final ClusterTerms terms;
  private final BackgroundTasks tasks;

  /** Those that had nothing but what the catalog knows. It can't go back within a session. */
  private final Map<String, Member> clean = new HashMap<>();

  private long session;
  private List<Member> settledWith = List.of();

  AbsentHolders(Catalog catalog, Peers peers, ClusterTerms terms, BackgroundTasks tasks) {
    this.catalog = catalog;
    this.peers = peers;
    this.terms = terms;
    this.tasks = tasks;
  }

  void start() {
    tasks.repeat("absent holders", SHORTEST_ROUND, this::review);
  }

  /** For each of these nodes, how many records name it as a replica. */
  static SortedMap<String, Integer> countRuns(Catalog catalog, Collection<String> ids)
      throws Unavailable {
    var nodes = new TreeMap<String, Integer>();
    ids.forEach(node -> nodes.put(node, 0));
    List<String> names = nodes.isEmpty() ? List.of() : catalog.runs().names();
    for (List<String> some : names.stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).toList()) {
      catalog.runs().readAll(some).stream()
          .filter(RunEntry::exists)
          .flatMap(run -> run.record().replicas().stream())
          .forEach(node -> nodes.computeIfPresent(node, (_, runs) -> runs + 1));
    }
    return nodes;
  }

  private void review() throws Unavailable, InterruptedException {
    if (session != catalog.session()) {
      session = catalog.session();
      clean.clear();
      settledWith = List.of();
    }
    List<Member> members = peers.all();
    if (!peers.isCoordinator() || members.equals(settledWith)) {
      return;
    }
    List<Member> unasked = members.stream().filter(n -> !n.equals(clean.get(n.id()))).toList();
    Unrecorded.ask(peers, unasked, Unrecorded.LONGEST_SCAN)
        .forEach((node, answer) -> clean.put(node.id(), answer == Unrecorded.NONE ? node : null));
    boolean allClean = members.stream().allMatch(node -> node.equals(clean.get(node.id())));
    catalog.catchUp();
    Roster roster = catalog.roster().read();
    if (roster.loss() == null || roster.loss().session() != null) {
      boolean versionsKnown = terms.hasAskedAll();
      enrolOlderVersions(members);
      if (release(roster, members, allClean) && allClean && versionsKnown) {
        settledWith = members;
        return;
      }
    }
    tasks.clock().sleep(PAUSE_A_RUN.multipliedBy(catalog.runs().count()));
  }

  /** Those don't enrol themselves. */
  private void enrolOlderVersions(List<Member> members) throws Unavailable {
    for (Member node : members) {
      if (terms.isOfAnOlderVersion(node) && !peers.draining().contains(node.id())) {
        catalog
            .roster()
            .update(all -> all.enrolling(node.id(), node.url().toString(), node.hostName()));
      }
    }
  }

  /** Returns whether no holder is left that is absent. */
  private boolean release(Roster roster, List<Member> members, boolean allClean)
      throws Unavailable {
    List<String> ids = members.stream().map(Member::id).toList();
    List<String> absent = roster.holders(node -> !ids.contains(node));
    List<String> unheard =
        absent.stream()
            .filter(node -> clean.get(node) == null && roster.is(node, Roster.Standing.HOLDS))
            .toList();
    boolean vouchedFor = allClean && !roster.mayHaveOnlyCopies(unheard, terms.copies());
    SortedMap<String, Integer> free =
        countRuns(
            catalog,
            absent.stream().filter(node -> vouchedFor || !unheard.contains(node)).toList());
    free.values().removeIf(runs -> runs > 0);
    if (session == catalog.session() && members.equals(peers.all())) {
      catalog.roster().update(all -> all.releasing(free.keySet()));
      return free.size() == absent.size();
    }
    return false;
  }
}
