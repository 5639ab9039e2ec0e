package io.cutcheck.cluster.keeper.upkeep;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.node.Join;
import io.cutcheck.cluster.catalog.node.Leave;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Has the leader log who joins and leaves, and raise the format level once all members read it. */
public final class MembershipRecorder {
  /** A node that is away holds the level back for so long. Some never return under their names. */
  private static final long LONGEST_ABSENCE_MILLIS = Duration.ofHours(1).toMillis();

  private final Peers peers;
  private final Map<NodeRow, Long> awaySinceMillis = new HashMap<>();
  private int membersLevel;
  private List<Member> recordedMembers;
  private List<Member> recordedWorkers;

  public MembershipRecorder(Peers peers) {
    this.peers = peers;
  }

  /** Those that were members at this state of the rows. */
  public static List<String> listed(Rows rows) {
    return NodeRow.TABLE.values(rows).filter(NodeRow::up).map(NodeRow::id).toList();
  }

  /** The lists are the same objects until they change. */
  public boolean isDue() {
    return peers.all() != recordedMembers || peers.workers() != recordedWorkers;
  }

  public void record(Transaction tx) {
    if (isDue()) {
      recordMembers(tx);
    }
    int level = HistoryTable.level(tx);
    if (membersLevel > level) {
      long now = ClusterState.clock(tx);
      HistoryTable.raiseLevel(
          tx,
          awaySinceMillis.entrySet().stream()
              .filter(away -> now - away.getValue() < LONGEST_ABSENCE_MILLIS)
              .mapToInt(away -> away.getKey().formatLevel())
              .filter(its -> its >= level)
              .reduce(membersLevel, Math::min));
    }
  }

  /** A member that can't read the catalog's level is left out. */
  private void recordMembers(Transaction tx) {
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
              true,
              member.runsZooKeeper() || leavesAServerDown(tx, member),
              member.machine(),
              member.address());
      if (!row.equals(absent.remove(member.id()))) {
        new Join(row).apply(tx);
      }
    }
    absent.values().forEach(row -> new Leave(row.id(), row.incarnation()).apply(tx));
    membersLevel = fit.stream().mapToInt(Member::formatLevel).min().orElse(level);
    Set<NodeRow> away =
        membersLevel > level
            ? NodeRow.TABLE.values(tx).filter(row -> !row.up()).collect(Collectors.toSet())
            : Set.of();
    awaySinceMillis.keySet().retainAll(away);
    away.forEach(row -> awaySinceMillis.putIfAbsent(row, ClusterState.clock(tx)));
  }

  /** A keeper that is started without its server stays one, until that server is replaced. */
  private boolean leavesAServerDown(Rows rows, Member member) {
    return peers.serversDown() > 0
        && NodeRow.TABLE.get(rows, member.id()).filter(NodeRow::runsZooKeeper).isPresent();
  }
}
