package io.cutcheck.cluster.store;

import io.cutcheck.cluster.peer.Member;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * How far apart some copies lie, compared with what a set of nodes offers. A node without a zone
 * has its machine for one.
 */
final class Spread {
  private Spread() {}

  /** Whether the copies are on two machines and in two zones, as far as these nodes have two. */
  static boolean survivesOneLoss(List<Member> copies, List<Member> nodes) {
    return !fallsShort(copies, nodes, 2);
  }

  /** Whether the nodes have further machines or zones, up to so many, than the copies use. */
  static boolean fallsShort(List<Member> copies, List<Member> nodes, int wanted) {
    return count(copies, Member::machine, wanted) < count(nodes, Member::machine, wanted)
        || count(copies, Spread::zone, wanted) < count(nodes, Spread::zone, wanted);
  }

  /** Whether one disk, or one of several machines, would take all the copies with it. */
  static boolean isLastCopy(List<Member> copies, List<Member> nodes) {
    return copies.size() <= 1
        || count(copies, Member::machine, 2) < count(nodes, Member::machine, 2);
  }

  /** The first of the nodes that lie farthest from those chosen. */
  static Member farthest(List<Member> chosen, List<Member> nodes) {
    List<String> machines = chosen.stream().map(Member::machine).toList();
    List<String> zones = chosen.stream().map(Spread::zone).toList();
    boolean oneMachine = Set.copyOf(machines).size() == 1;
    Member best = nodes.getFirst();
    long least = Long.MAX_VALUE;
    for (int i = 0; i < nodes.size() && least > 0; i++) {
      long onMachine = Collections.frequency(machines, nodes.get(i).machine());
      long inZone = Collections.frequency(zones, zone(nodes.get(i)));
      // A second machine counts most, then zones, and then further machines.
      long crowding = ((oneMachine ? onMachine : 0) << 40) + (inZone << 20) + onMachine;
      if (crowding < least) {
        least = crowding;
        best = nodes.get(i);
      }
    }
    return best;
  }

  /** The copy that the node should take over, if they would lie farther apart then. */
  static Optional<Member> displacedBy(Member node, List<Member> copies, int wanted) {
    Member displaced = null;
    long widest = width(copies, wanted);
    // The first replica has the run's jobs, so it is the last to go.
    for (Member copy : copies.reversed()) {
      long width =
          width(copies.stream().map(other -> other.equals(copy) ? node : other).toList(), wanted);
      if (width > widest) {
        widest = width;
        displaced = copy;
      }
    }
    return Optional.ofNullable(displaced);
  }

  /** Ranks in the same order as {@link #farthest}. */
  private static long width(List<Member> copies, int wanted) {
    long machines = count(copies, Member::machine, wanted);
    return (Math.min(2, machines) << 40) + (count(copies, Spread::zone, wanted) << 20) + machines;
  }

  private static long count(List<Member> nodes, Function<Member, String> place, int most) {
    return nodes.stream().map(place).distinct().limit(most).count();
  }

  private static String zone(Member node) {
    return node.zone().isEmpty() ? "machine " + node.machine() : "zone " + node.zone();
  }
}
