package io.cutcheck.cluster.simulation;

import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.node.Join;
import io.cutcheck.cluster.catalog.node.Leave;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import java.util.List;
import java.util.TreeMap;

/** Stands in for the keepers: one catalog that all nodes share, and the faults of calls to it. */
public final class SimulatedKeepers {
  private final MemoryCatalog catalog = new MemoryCatalog();
  private double lostAnswers;
  private double lateCommands;
  private long stalledUntilNanos;

  SimulatedKeepers() {}

  /** The catalog itself, without delays or faults. */
  public MemoryCatalog catalog() {
    return catalog;
  }

  /** From now on logs who joins and leaves, as the leader does. */
  public void recordMembersOf(SimulatedZooKeeper ensemble) {
    ensemble.onChange(() -> record(ensemble.members()));
    record(ensemble.members());
  }

  private void record(List<Member> members) {
    var absent = new TreeMap<String, NodeRow>();
    catalog
        .inspect(rows -> NodeRow.TABLE.values(rows).filter(NodeRow::up).toList())
        .forEach(row -> absent.put(row.id(), row));
    try {
      for (Member node : members) {
        var row =
            new NodeRow(
                node.id(),
                node.incarnation(),
                node.url(),
                node.zone(),
                true,
                node.formatLevel(),
                true,
                false,
                node.machine(),
                node.address());
        if (!row.equals(absent.remove(node.id()))) {
          catalog.execute(new Join(row));
        }
      }
      for (NodeRow row : absent.values()) {
        catalog.execute(new Leave(row.id(), row.incarnation()));
      }
    } catch (Unavailable e) {
      throw new IllegalStateException("a change of members was refused", e);
    }
  }

  /** This share of the commands is carried out, and then fails or is carried out again. */
  public void loseAnswers(double share) {
    lostAnswers = share;
  }

  /** This share of the commands fails, and is carried out up to half a minute later. */
  public void delayCommands(double share) {
    lateCommands = share;
  }

  /** Until that time of the cluster's clock, calls wait, as in an election. Then they succeed. */
  public void stallUntil(long nanos) {
    stalledUntilNanos = nanos;
  }

  long stalledUntilNanos() {
    return stalledUntilNanos;
  }

  public void heal() {
    lostAnswers = 0;
    lateCommands = 0;
  }

  double lostAnswers() {
    return lostAnswers;
  }

  double lateCommands() {
    return lateCommands;
  }
}
