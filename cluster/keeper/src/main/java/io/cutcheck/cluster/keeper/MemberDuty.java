package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.cluster.Join;
import io.cutcheck.cluster.catalog.cluster.Leave;
import io.cutcheck.cluster.catalog.cluster.NodeRow;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Has the leader log who joins and leaves, and raise the format level once all members read it. */
final class MemberDuty {
  private final Peers peers;
  private List<Member> recordedMembers;
  private List<Member> recordedWorkers;

  MemberDuty(Peers peers) {
    this.peers = peers;
  }

  /** Those that were members at this state of the rows. */
  static List<String> listed(Rows rows) {
    return NodeRow.TABLE.values(rows).filter(NodeRow::up).map(NodeRow::id).toList();
  }

  /** The lists are the same objects until they change. */
  boolean isDue() {
    return peers.all() != recordedMembers || peers.workers() != recordedWorkers;
  }

  /** A member that can't read the catalog's level is left out. */
  void record(Transaction tx) {
    if (!isDue()) {
      return;
    }
    recordedMembers = peers.all();
    recordedWorkers = peers.workers();
    Set<Member> workers = new HashSet<>(recordedWorkers);
    Map<String, NodeRow> absent = new TreeMap<>();
    NodeRow.TABLE.values(tx).filter(NodeRow::up).forEach(row -> absent.put(row.id(), row));
    int level = HistoryTable.level(tx);
    List<Member> fit =
        recordedMembers.stream().filter(node -> node.formatLevel() >= level).toList();
    for (Member member : fit) {
      var row =
          new NodeRow(
              member.id(),
              member.incarnation(),
              member.url(),
              member.zone(),
              workers.contains(member),
              member.formatLevel(),
              true);
      if (!row.equals(absent.remove(member.id()))) {
        new Join(row).apply(tx);
      }
    }
    absent.values().forEach(row -> new Leave(row.id(), row.incarnation()).apply(tx));
    HistoryTable.raiseLevel(tx, fit.stream().mapToInt(Member::formatLevel).min().orElse(level));
  }
}
