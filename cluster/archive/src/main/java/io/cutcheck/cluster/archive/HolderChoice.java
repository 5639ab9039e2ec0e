package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Spread;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Says which nodes should be holders, and when enough of them have a thing. */
final class HolderChoice {
  private static final int HOLDERS = 3;
  private static final Duration AVOID_FOR = Duration.ofSeconds(30);

  private record Grounds(
      List<Member> members,
      List<Member> workers,
      List<String> listed,
      Set<String> avoided,
      Set<String> unable) {}

  private record Choice(Grounds grounds, List<Member> wanted, List<Member> able) {}

  private final Peers peers;
  private final HolderDirectory holders;
  private final Clock clock;

  private final Map<String, Long> failedAtNanos = new ConcurrentHashMap<>();
  private final Set<String> refused = ConcurrentHashMap.newKeySet();
  private volatile Choice last = new Choice(null, List.of(), List.of());

  HolderChoice(HolderDirectory holders) {
    this.peers = holders.peers();
    this.holders = holders;
    this.clock = holders.tasks().clock();
    peers.onChange(failedAtNanos::remove, failedAtNanos::remove);
  }

  /** The node has failed or held a block up. */
  void avoid(Member node) {
    failedAtNanos.put(node.id(), clock.nanoTime());
  }

  /** Whether the node's archive has refused the last block that it was sent. */
  void noteRefusal(Member node, boolean refuses) {
    if (refuses) {
      refused.add(node.id());
    } else {
      refused.remove(node.id());
    }
  }

  /**
   * All members, the best first. Keepers come late, since the archive is what is left when their
   * folders are lost. Otherwise a listed node stays, since a newcomer has much to fetch.
   */
  List<Member> ranking(List<String> listed) {
    Set<String> storing = storing();
    Set<String> avoided = avoided();
    return holders.all().stream()
        .sorted(
            Comparator.comparing((Member node) -> !storing.contains(node.id()))
                .thenComparing(node -> avoided.contains(node.id()))
                .thenComparing(Member::runsZooKeeper)
                .thenComparing(node -> !listed.contains(node.id()))
                .thenComparing(Member::id))
        .toList();
  }

  /** Up to three storing nodes, which share a machine or a zone only if there are too few. */
  List<Member> wanted(List<String> listed) {
    return choice(listed).wanted;
  }

  /** The same, with others in the place of those that refuse, though that costs a zone. */
  List<Member> able(List<String> listed) {
    return choice(listed).able;
  }

  private Choice choice(List<String> listed) {
    Set<String> avoided = avoided();
    Set<String> unable = new HashSet<>(avoided);
    unable.retainAll(refused);
    // Lists that have not changed are the same objects, so this compares nothing for each node.
    var grounds = new Grounds(holders.all(), peers.workers(), listed, avoided, unable);
    Choice known = last;
    if (!grounds.equals(known.grounds())) {
      List<Member> wanted = choose(listed, Set.of());
      last =
          known = new Choice(grounds, wanted, unable.isEmpty() ? wanted : choose(listed, unable));
    }
    return known;
  }

  private Set<String> avoided() {
    Set<String> avoided = new HashSet<>(failedAtNanos.keySet());
    avoided.removeIf(node -> clock.hasElapsed(AVOID_FOR, failedAtNanos.getOrDefault(node, 0L)));
    return avoided;
  }

  private List<Member> choose(List<String> listed, Set<String> unable) {
    Set<String> storing = storing();
    List<Member> ranking = ranking(listed);
    List<Member> fit = ranking.stream().filter(node -> storing.contains(node.id())).toList();
    List<Member> all = fit.isEmpty() ? ranking : fit;
    List<Member> able =
        spread(all.stream().filter(node -> !unable.contains(node.id())).toList(), HOLDERS);
    return Stream.concat(able.stream(), all.stream()).distinct().limit(HOLDERS).toList();
  }

  /** So many of the nodes, each as far as can be from those before it. */
  List<Member> spread(List<Member> nodes, int most) {
    var left = new ArrayList<>(nodes);
    var chosen = new ArrayList<Member>();
    while (chosen.size() < most && !left.isEmpty()) {
      chosen.add(Spread.farthest(chosen, left, holders.machine()));
      left.remove(chosen.getLast());
    }
    return chosen;
  }

  /**
   * The list for the next block. A node is listed only once it has taken a block, since a blank
   * holder can't say what follows the head. One that is away stays until another replaces it.
   */
  List<String> next(List<String> listed, Predicate<Member> hasTakenABlock, boolean oneCopyWillDo) {
    var chosen = new ArrayList<String>();
    able(listed).stream()
        .filter(node -> listed.contains(node.id()) || hasTakenABlock.test(node))
        .forEach(node -> chosen.add(node.id()));
    int fewest = oneCopyWillDo ? 1 : 2;
    Comparator<String> presentFirst = Comparator.comparing(node -> peers.find(node).isEmpty());
    for (String old : listed.stream().sorted(presentFirst).toList()) {
      boolean leaves = peers.draining().contains(old) || oneCopyWillDo && peers.find(old).isEmpty();
      if (!chosen.contains(old) && chosen.size() < (leaves ? fewest : HOLDERS)) {
        chosen.add(old);
      }
    }
    return chosen.stream().sorted().toList();
  }

  /**
   * Two nodes, on two machines and in two zones if the members are; or the only node there is. That
   * is the most that can be had, and lets a leader start. It decides itself what it acknowledges.
   */
  boolean suffice(Collection<Member> synced, List<String> listed, boolean oneCopyWillDo) {
    return suffice(synced, listed, oneCopyWillDo, Set.of());
  }

  /**
   * The same, but no zone is waited for whose nodes have all refused. A full disk stays a member,
   * and what would relieve it needs a block.
   */
  boolean suffice(
      Collection<Member> synced, List<String> listed, boolean oneCopyWillDo, Set<Member> refusing) {
    List<Member> members = holders.all();
    List<Member> copies = List.copyOf(synced);
    List<Member> willing =
        refusing.isEmpty() || Spread.isLastCopy(copies, members)
            ? members
            : members.stream().filter(node -> !refusing.contains(node)).toList();
    if (Spread.fallsShort(copies, willing, 2, holders.machine())) {
      return false;
    }
    boolean alone = members.size() == 1 && (oneCopyWillDo || listed.size() < 2);
    return synced.size() >= (alone ? 1 : 2);
  }

  boolean lieCloserThan(List<Member> nodes, List<Member> others) {
    return Spread.fallsShort(nodes, others, HOLDERS, holders.machine());
  }

  private Set<String> storing() {
    var storing = new HashSet<String>();
    peers.workers().forEach(node -> storing.add(node.id()));
    return storing;
  }
}
