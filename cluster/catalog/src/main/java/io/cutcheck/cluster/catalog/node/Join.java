package io.cutcheck.cluster.catalog.node;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.common.Placed;
import java.util.stream.Stream;

/** The leader has seen a member, or that its row is out of date. */
public record Join(NodeRow node) implements Command<Void> {
  @Override
  public Void apply(Transaction tx) {
    NodeRow former = NodeRow.TABLE.get(tx, node.id()).orElse(null);
    boolean sameSession = former != null && former.incarnation() == node.incarnation();
    if (former != null && !sameSession && isRebootOfOnlyMachine(former, Layout.read(tx))) {
      // Or those that stay down would pass for a second machine.
      for (NodeRow other : NodeRow.TABLE.values(tx).toList()) {
        if (other.machine().equals(former.machine())) {
          NodeRow.TABLE.put(tx, other.on(node.machine()), other.id());
        }
      }
      Layout.derive(tx);
    }
    NodeRow row = sameSession && !former.machine().isEmpty() ? node.on(former.machine()) : node;
    NodeRow.TABLE.put(tx, row, row.id());
    Layout.note(tx, row);

    return null;
  }

  private boolean isRebootOfOnlyMachine(NodeRow former, Layout layout) {
    return !former.machine().equals(node.machine())
        && former.hostName().equals(node.hostName())
        && Stream.of(former.machine(), node.machine())
            .noneMatch(it -> it.isEmpty() || it.startsWith(Placed.STATED))
        && layout.samples().stream().allMatch(it -> it.machine().equals(former.machine()));
  }
}
