package io.cutcheck.cluster.peer;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * How far apart some copies lie, compared with what a set of nodes offers. A node without a zone
 * has its machine for one.
 */
public final class Spread {
  private Spread() {}

  /** Whether the copies are on two machines and in two zones, as far as these nodes have two. */
  public static boolean survivesOneLoss(List<Member> copies, List<Member> nodes) {
    return !fallsShort(copies, nodes, 2);
  }

  /** Whether the nodes have further machines or zones, up to so many, than the copies use. */
  public static boolean fallsShort(List<Member> copies, List<Member> nodes, int wanted) {
    return fallsShort(copies, nodes, wanted, Machines.of(copies, nodes));
  }

  /** The same, for a caller that can tell their machines apart already. */
  public static boolean fallsShort(
      List<Member> copies, List<Member> nodes, int wanted, Function<Member, String> machine) {
    return count(copies, machine, wanted) < count(nodes, machine, wanted)
        || count(copies, zone(machine), wanted) < count(nodes, zone(machine), wanted);
  }

  /** Whether one disk, or one of several machines, would take all the copies with it. */
  public static boolean isLastCopy(List<Member> copies, List<Member> nodes) {
    Function<Member, String> machine = Machines.of(copies, nodes);
    return copies.size() <= 1 || count(copies, machine, 2) < count(nodes, machine, 2);
  }

  /** The first of the nodes that lie farthest from those chosen. */
  public static Member farthest(List<Member> chosen, List<Member> nodes) {
    return farthest(chosen, nodes, Machines.of(chosen, nodes));
  }

  public static Member farthest(
      List<Member> chosen, List<Member> nodes, Function<Member, String> machine) {
    Function<Member, String> zone = zone(machine);
    List<String> machines = chosen.stream().map(machine).toList();
    List<String> zones = chosen.stream().map(zone).toList();
    boolean oneMachine = Set.copyOf(machines).size() == 1;
    Member best = nodes.getFirst();
    long least = Long.MAX_VALUE;
    for (int i = 0; i < nodes.size() && least > 0; i++) {
      long onMachine = Collections.frequency(machines, machine.apply(nodes.get(i)));
      long inZone = Collections.frequency(zones, zone.apply(nodes.get(i)));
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
  public static Optional<Member> displacedBy(Member node, List<Member> copies, int wanted) {
    Member displaced = null;
    Function<Member, String> machine = Machines.of(copies, List.of(node));
    long widest = width(copies, machine, wanted);
    // The first replica has the run's jobs, so it is the last to go.
    for (Member copy : copies.reversed()) {
      long width =
          width(
              copies.stream().map(other -> other.equals(copy) ? node : other).toList(),
              machine,
              wanted);
      if (width > widest) {
        widest = width;
        displaced = copy;
      }
    }
    return Optional.ofNullable(displaced);
  }

  /** Ranks in the same order as {@link #farthest}. */
  private static long width(List<Member> copies, Function<Member, String> machine, int wanted) {
    long machines = count(copies, machine, wanted);
    return (Math.min(2, machines) << 40) + (count(copies, zone(machine), wanted) << 20) + machines;
  }

  private static long count(List<Member> nodes, Function<Member, String> place, int most) {
    return nodes.stream().map(place).distinct().limit(most).count();
  }

  private static Function<Member, String> zone(Function<Member, String> machine) {
    return node -> node.zone().isEmpty() ? "machine " + machine.apply(node) : "zone " + node.zone();
  }
}
