package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.TermsTable.Machine;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;

/**
 * A few of the cluster's machines, which the catalog remembers while they are away. Without them, a
 * machine that is cut off from all others would take itself for the whole cluster, and acknowledge
 * runs that its own loss destroys. A machine is forgotten when it is drained, or another has come.
 */
final class KnownMachines {
  private static final int MOST = 3;

  private KnownMachines() {}

  /** What to remember now. Nodes that see the same members agree, and keep what is still true. */
  static List<Machine> revised(List<Machine> known, Peers peers) {
    List<Member> workers = peers.workers();
    var byHost = new LinkedHashMap<String, Machine>();
    for (Machine machine : known) {
      if (workers.stream().map(KnownMachines::of).anyMatch(machine::equals)) {
        byHost.put(machine.host(), machine);
      }
    }
    workers.forEach(node -> byHost.putIfAbsent(node.machine(), of(node)));
    for (Machine machine : known) {
      if (peers.find(machine.node()).isEmpty() && !peers.draining().contains(machine.node())) {
        byHost.putIfAbsent(machine.host(), machine);
      }
    }
    return byHost.values().stream().limit(MOST).toList();
  }

  /** Fails if the nodes that take runs are on one machine, and the cluster has another. */
  static void requireTwo(List<Machine> known, List<Member> staying, Set<String> draining)
      throws Unavailable {
    List<String> hosts = staying.stream().map(Member::machine).distinct().limit(2).toList();
    List<String> away =
        known.stream()
            .filter(machine -> !hosts.contains(machine.host()))
            .map(Machine::node)
            .filter(node -> !draining.contains(node))
            .toList();
    if (hosts.size() == 1 && !away.isEmpty()) {
      throw new Unavailable(
          "a run needs a copy on two machines, and only "
              + hosts.getFirst()
              + " is in the cluster now. Start a node on another. If the others are gone for good,"
              + " run \"cutcheck cluster drain --server URL "
              + String.join(" ", away)
              + "\"");
    }
  }

  private static Machine of(Member node) {
    return new Machine(node.machine(), node.id());
  }
}
