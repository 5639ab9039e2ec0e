package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.cluster.Terms.Machine;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A few of the cluster's machines, which the catalog remembers while they are away. Without them, a
 * machine that is cut off from all others would take itself for the whole cluster, and acknowledge
 * runs that its own loss destroys. A machine is forgotten when it is drained, or another has come.
 *
 * <p>They are remembered by their hosts, and by their kernels, since containers have many hosts.
 */
final class KnownMachines {
  private static final int MOST = 3;

  private KnownMachines() {}

  static List<Machine> revisedHosts(List<Machine> known, Peers peers) {
    return revised(known, peers, peers.workers(), Member.hostsOf(peers.workers()));
  }

  /**
   * Sessions outlast a reboot for a while, so a second kernel counts only once it has answered.
   *
   * @param answered the members that have answered this node in their present session
   */
  static List<Machine> revisedKernels(List<Machine> known, Peers peers, Set<Member> answered) {
    if (known.isEmpty() && onOtherKernels(peers).noneMatch(answered::contains)) {
      return known;
    }
    List<Member> telling =
        peers.workers().stream().filter(node -> !node.kernel().isEmpty()).toList();
    return revised(known, peers, telling, Member::kernel);
  }

  static Stream<Member> onOtherKernels(Peers peers) {
    String own = peers.self().kernel();
    return peers.workers().stream()
        .filter(node -> !node.kernel().isEmpty() && !node.kernel().equals(own));
  }

  /** What to remember now. Nodes that see the same members agree, and keep what is still true. */
  private static List<Machine> revised(
      List<Machine> known, Peers peers, List<Member> workers, Function<Member, String> place) {
    List<Machine> present =
        workers.stream().map(node -> new Machine(place.apply(node), node.id())).toList();
    var byName = new LinkedHashMap<String, Machine>();
    known.stream().filter(present::contains).forEach(it -> byName.put(it.name(), it));
    present.forEach(it -> byName.putIfAbsent(it.name(), it));
    for (Machine machine : known) {
      if (peers.find(machine.node()).isEmpty() && !peers.draining().contains(machine.node())) {
        byName.putIfAbsent(machine.name(), machine);
      }
    }
    // A single machine would pass for a second one after a reboot, or under another name.
    return byName.size() < 2 ? List.of() : byName.values().stream().limit(MOST).toList();
  }

  /** If these nodes are on one machine, those that were last seen on the cluster's others. */
  static List<String> awaited(Terms known, List<Member> nodes) {
    boolean told = Member.allTellTheirKernel(nodes);
    boolean severalMachines =
        told && Member.differ(nodes, Member::kernel) && Member.differ(nodes, Member::hostName);
    Stream<String> byHost =
        severalMachines
            ? Stream.empty()
            : elsewhere(known.machines(), nodes, Member.hostsOf(nodes));
    Stream<String> byKernel =
        told ? elsewhere(known.kernels(), nodes, Member::kernel) : Stream.empty();
    return Stream.concat(byHost, byKernel).distinct().toList();
  }

  private static Stream<String> elsewhere(
      List<Machine> known, List<Member> nodes, Function<Member, String> place) {
    List<String> here = nodes.stream().map(place).distinct().limit(2).toList();
    return known.stream()
        .filter(machine -> here.size() == 1 && !here.contains(machine.name()))
        .map(Machine::node);
  }

  /** Fails if the nodes that take copies are on one machine, and the cluster has another. */
  static void requireTwo(String what, Terms known, List<Member> staying, List<String> draining)
      throws Unavailable {
    List<String> away =
        awaited(known, staying).stream().filter(node -> !draining.contains(node)).toList();
    if (!away.isEmpty()) {
      throw new Unavailable(
          what
              + " needs a copy on two machines, and only that of "
              + staying.getFirst().id()
              + " is in the cluster now. Start a node on another. If the others are gone for good,"
              + " run \"cutcheck cluster drain --server URL "
              + String.join(" ", away)
              + "\"");
    }
  }
}
