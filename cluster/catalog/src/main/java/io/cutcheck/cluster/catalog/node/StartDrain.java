package io.cutcheck.cluster.catalog.node;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import java.util.List;
import java.util.TreeSet;

/**
 * Adds nodes to the {@link DrainList}, and raises the fence, so that no writer who has not seen the
 * list can name them as replicas.
 *
 * @param down those of the nodes that are no members now
 * @param members the nodes that are
 * @param mustStay how many members must be left, if it takes one away. With fewer it answers false,
 *     and changes nothing
 */
public record StartDrain(
    Call call, List<String> nodes, List<String> down, List<String> members, int mustStay)
    implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    DrainList before = DrainList.read(tx);
    var all = new TreeSet<>(before.nodes());
    boolean grows = all.addAll(nodes);
    if (nodes.stream().anyMatch(members::contains)
        && members.stream().filter(node -> !all.contains(node)).count() < mustStay) {
      return false;
    }
    var givenUp = new TreeSet<>(before.givenUp());
    givenUp.addAll(down);
    members.forEach(givenUp::remove);
    boolean changes = grows || !List.copyOf(givenUp).equals(before.givenUp());
    long at = call.set(tx, before.at(), changes, "the list of draining nodes");
    new DrainList(List.copyOf(all), List.copyOf(givenUp), at).write(tx);
    if (grows) {
      ClusterState.raiseFence(tx, tx.position());
      Layout.derive(tx);
    }
    return true;
  }
}
