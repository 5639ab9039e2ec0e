package io.cutcheck.cluster.catalog.node;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import java.util.List;

/**
 * Takes nodes off the {@link DrainList}.
 *
 * @param nodes null for all
 */
public record CancelDrain(Call call, List<String> nodes) implements Command<Void> {
  @Override
  public Void apply(Transaction tx) {
    DrainList before = DrainList.read(tx);
    List<String> left = without(before.nodes());
    long at =
        call.replace(tx, before.at(), !left.equals(before.nodes()), "the list of draining nodes");
    new DrainList(left, without(before.givenUp()), at).write(tx);

    // Or a drained node, machine or zone would be waited for again once its name is off the list.
    for (String node : before.nodes()) {
      if (!left.contains(node) && !NodeRow.isUp(tx, node)) {
        NodeLimits.TABLE.delete(tx, node);
        NodeRow.TABLE.get(tx, node).ifPresent(row -> NodeRow.TABLE.put(tx, row.retired(), node));
      }
    }
    Layout.derive(tx);
    return null;
  }

  private List<String> without(List<String> list) {
    return list.stream().filter(node -> nodes != null && !nodes.contains(node)).toList();
  }
}
