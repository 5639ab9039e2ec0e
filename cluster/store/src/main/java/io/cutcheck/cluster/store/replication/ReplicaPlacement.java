package io.cutcheck.cluster.store.replication;

import io.cutcheck.cluster.common.Placed;
import io.cutcheck.cluster.peer.Machines;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Spread;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Chooses further replicas for a run: in zones and on machines that have none yet, if there are
 * such, and otherwise in an order that depends only on the run's name, so that two nodes choose
 * alike.
 */
public final class ReplicaPlacement {
  private static final int MOST = 6;

  private ReplicaPlacement() {}

  /** The best of the ranked nodes to join those chosen, the best first. */
  static List<Member> candidates(List<Member> chosen, List<Member> ranked) {
    return best(chosen, ranked, Machines.of(chosen, ranked));
  }

  private static List<Member> best(
      List<Member> chosen, List<Member> ranked, Function<Placed, String> machine) {
    Set<String> ids =
        chosen.stream().map(Member::id).collect(Collectors.toCollection(HashSet::new));
    var rest = new ArrayList<>(ranked.stream().filter(member -> ids.add(member.id())).toList());

    var all = new ArrayList<>(chosen);
    while (!rest.isEmpty() && all.size() < chosen.size() + MOST) {
      Member next = Spread.farthest(all, rest, machine);
      rest.remove(next);
      all.add(next);
    }
    return List.copyOf(all.subList(chosen.size(), all.size()));
  }

  /** The workers that should each take over one of these copies, which lie too close together. */
  public static List<Member> fartherApart(
      Peers peers, String run, List<Member> copies, int wanted) {
    return Spread.fallsShort(copies, peers.workers(), wanted)
        ? candidates(peers, run, copies).stream()
            .filter(node -> Spread.displacedBy(node, copies, wanted).isPresent())
            .toList()
        : List.of();
  }

  /** Those that have just failed a call come last. */
  public static List<Member> candidates(Peers peers, String run, List<Member> chosen) {
    List<Member> workers = peers.workers();
    return peers.trustedFirst(best(chosen, Peers.rank(run, workers), Machines.of(chosen, workers)));
  }
}
