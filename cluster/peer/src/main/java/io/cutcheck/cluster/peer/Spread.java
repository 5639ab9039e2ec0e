package io.cutcheck.cluster.peer;

import static io.cutcheck.cluster.common.FailureDomains.count;
import static io.cutcheck.cluster.common.FailureDomains.zones;

import io.cutcheck.cluster.common.Placed;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Chooses among the members where copies go, so that they lie as far apart as can be. Whether they
 * lie far enough apart to be acknowledged is for the catalog's {@code Layout} to say.
 */
public final class Spread {
  private Spread() {}

  /** Whether the nodes have further machines or zones, up to so many, than the copies use. */
  public static boolean fallsShort(List<Member> copies, List<Member> nodes, int wanted) {
    return fallsShort(copies, nodes, wanted, Machines.of(copies, nodes));
  }

  /** The same, for a caller that can tell their machines apart already. */
  public static boolean fallsShort(
      List<Member> copies, List<Member> nodes, int wanted, Function<Placed, String> machine) {
    return count(copies, machine, wanted) < count(nodes, machine, wanted)
        || count(copies, zones(machine), wanted) < count(nodes, zones(machine), wanted);
  }

  /** Whether one disk, or one of several machines, would take all the copies with it. */
  public static boolean isLastCopy(List<Member> copies, List<Member> nodes) {
    Function<Placed, String> machine = Machines.of(copies, nodes);
    return copies.size() <= 1 || count(copies, machine, 2) < count(nodes, machine, 2);
  }

  /** The first of the nodes that lie farthest from those chosen. */
  public static Member farthest(List<Member> chosen, List<Member> nodes) {
    return farthest(chosen, nodes, Machines.of(chosen, nodes));
  }

  public static Member farthest(
      List<Member> chosen, List<Member> nodes, Function<Placed, String> machine) {
    Function<Placed, String> zone = zones(machine);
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
    Function<Placed, String> machine = Machines.of(copies, List.of(node));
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
  private static long width(List<Member> copies, Function<Placed, String> machine, int wanted) {
    long machines = count(copies, machine, wanted);
    return (Math.min(2, machines) << 40) + (count(copies, zones(machine), wanted) << 20) + machines;
  }
}
