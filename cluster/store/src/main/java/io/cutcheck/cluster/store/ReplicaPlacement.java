package io.cutcheck.cluster.store;

import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses further replicas for a run: in zones that have none yet, if there are such, and otherwise
 * in an order that depends only on the run's name, so that two nodes choose alike.
 */
final class ReplicaPlacement {
  private static final int MOST = 6;

  private ReplicaPlacement() {}

  /** The best of the ranked nodes to join those chosen, the best first. */
  static List<Member> candidates(List<Member> chosen, List<Member> ranked) {
    var zones = new HashSet<String>();
    var ids = new HashSet<String>();
    for (Member member : chosen) {
      zones.add(member.zone());
      ids.add(member.id());
    }
    var candidates = new ArrayList<Member>();
    for (Member member : ranked) {
      if (candidates.size() < MOST / 2 && !ids.contains(member.id()) && zones.add(member.zone())) {
        ids.add(member.id());
        candidates.add(member);
      }
    }
    for (Member member : ranked) {
      if (candidates.size() < MOST && ids.add(member.id())) {
        candidates.add(member);
      }
    }
    return candidates;
  }

  /** The same, but one that is to be spared comes up only if no other will do, or for its zone. */
  static List<Member> candidates(List<Member> chosen, List<Member> ranked, Set<String> spared) {
    Comparator<Member> sparedLast = Comparator.comparing(member -> spared.contains(member.id()));
    return candidates(chosen, ranked.stream().sorted(sparedLast).toList());
  }

  static List<Member> candidates(Peers peers, String run, List<Member> chosen) {
    return candidates(peers, run, chosen, Set.of());
  }

  /** Those that have just failed a call come last. */
  static List<Member> candidates(Peers peers, String run, List<Member> chosen, Set<String> spared) {
    return peers.trustedFirst(candidates(chosen, Peers.rank(run, peers.workers()), spared));
  }
}
