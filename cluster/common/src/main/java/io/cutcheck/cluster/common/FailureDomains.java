package io.cutcheck.cluster.common;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Tells apart the machines and the zones of some nodes. */
public final class FailureDomains {
  /** What its own name means to every machine that runs Debian or Ubuntu. */
  private static final String OWN_NAME = "127.0.1.1";

  private FailureDomains() {}

  /**
   * Nodes that share a {@link Placed#machine} or a host name are on one machine. If that leaves
   * only one, their addresses or else their names decide: whoever gives such nodes different hosts
   * means them to be lost separately.
   */
  public static Function<Placed, String> machinesOf(List<? extends Placed> nodes) {
    Function<Placed, String> joined = joinedByName(nodes);
    if (count(nodes, joined, 2) > 1) {
      return joined;
    }
    boolean addressesDiffer =
        nodes.stream().noneMatch(node -> node.address().isEmpty())
            && count(nodes, FailureDomains::host, 2) > 1;
    return addressesDiffer ? FailureDomains::host : Placed::hostName;
  }

  /** A node without a zone has its machine for one. */
  public static Function<Placed, String> zones(Function<Placed, String> machine) {
    return node -> node.zone().isEmpty() ? "machine " + machine.apply(node) : "zone " + node.zone();
  }

  /** In how many places the nodes are, up to so many. */
  public static long count(List<? extends Placed> nodes, Function<Placed, String> place, int most) {
    return nodes.stream().map(place).distinct().limit(most).count();
  }

  private static Function<Placed, String> joinedByName(List<? extends Placed> nodes) {
    var parents = new HashMap<String, String>();
    var firstByName = new HashMap<String, String>();
    for (Placed node : nodes) {
      String first = root(parents, firstByName.computeIfAbsent(node.hostName(), _ -> told(node)));
      String own = root(parents, told(node));
      if (!own.equals(first)) {
        parents.put(own, first);
      }
    }
    return node -> root(parents, told(node));
  }

  private static String told(Placed node) {
    return node.machine().isEmpty() ? "host " + node.hostName() : node.machine();
  }

  private static String root(Map<String, String> parents, String machine) {
    String root = machine;
    while (parents.containsKey(root)) {
      root = parents.get(root);
    }
    return root;
  }

  private static String host(Placed node) {
    return OWN_NAME.equals(node.address()) ? node.hostName() : node.address();
  }
}
