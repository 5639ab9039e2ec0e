package io.cutcheck.cluster.store.policy;

import io.cutcheck.cluster.catalog.cluster.Terms.Promise;
import io.cutcheck.cluster.catalog.node.NodePromises;
import io.cutcheck.cluster.peer.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;

/**
 * How the promises of one setting change with a node's flag. A promise binds while its nodes are
 * away. It ends when they have all been started with less. If some never return, it ends once more
 * nodes have withdrawn it than are away.
 */
final class PromisedSetting {
  private static final int MOST_NAMED = 5;
  private static final int MOST_WITHDRAWN = 1000;

  private PromisedSetting() {}

  /**
   * The promises once this node's flag has this value.
   *
   * @param absent for a higher value, how many absent nodes may have promised it. It counts where a
   *     promise has had more nodes than it can name
   * @param backing for a higher value, who still stands by it, named or not
   */
  static List<Promise> revised(
      List<Promise> promises,
      String node,
      long value,
      Peers peers,
      LongUnaryOperator absent,
      LongFunction<NodePromises.Backing> backing) {
    long former =
        promises.stream()
            .filter(p -> p.nodes().contains(node))
            .mapToLong(Promise::value)
            .max()
            .orElse(0);
    var all = new ArrayList<>(promises);
    if (all.stream().noneMatch(promise -> promise.value() == value)) {
      all.add(new Promise(value, List.of(), List.of()));
    }
    var revised = new ArrayList<Promise>();
    for (Promise promise : all) {
      var nodes = new TreeSet<>(promise.nodes());
      var withdrawn = new TreeSet<>(promise.withdrawn());
      if (promise.value() != value) {
        nodes.remove(node);
      } else if (!nodes.contains(node)
          && (nodes.size() < MOST_NAMED || dropOneThatIsAway(nodes, peers))) {
        nodes.add(node);
      }
      boolean mayHaveUnnamed = promise.nodes().size() + promise.withdrawn().size() >= MOST_NAMED;
      long away =
          promise.value() > value && mayHaveUnnamed ? absent.applyAsLong(promise.value()) : 0;
      if (promise.value() <= value) {
        withdrawn.remove(node);
      } else if (promise.value() <= former
          && withdrawn.size() <= Math.clamp(away, MOST_NAMED, MOST_WITHDRAWN)) {
        withdrawn.add(node);
      }
      boolean outvoted =
          withdrawn.size() > nodes.size()
              && nodes.stream().noneMatch(it -> it.equals(node) || isAbout(it, peers));
      boolean binds = !nodes.isEmpty() && !outvoted;
      if (!binds && promise.value() > value && mayHaveUnnamed) {
        NodePromises.Backing left = backing.apply(promise.value());
        binds = left.anyUntold() || left.node() != null;
        if (left.node() != null && !left.node().equals(node)) {
          nodes.add(left.node());
        }
      }
      if (binds || away >= Math.max(1, withdrawn.size())) {
        revised.add(new Promise(promise.value(), List.copyOf(nodes), List.copyOf(withdrawn)));
      }
    }
    return revised;
  }

  private static boolean isAbout(String node, Peers peers) {
    return peers.find(node).isPresent() || peers.leftWithin(node, NodePromises.A_RESTART);
  }

  private static boolean dropOneThatIsAway(Set<String> nodes, Peers peers) {
    return nodes.stream()
        .filter(node -> peers.find(node).isEmpty())
        .findFirst()
        .map(nodes::remove)
        .orElse(false);
  }
}
