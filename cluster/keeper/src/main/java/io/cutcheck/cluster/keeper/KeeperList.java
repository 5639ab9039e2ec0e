package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.util.List;
import java.util.stream.Stream;

/**
 * The members that hold the rows: those that run ZooKeeper or, beside the operator's, have seats.
 */
final class KeeperList {
  private final Peers peers;
  private final boolean bySeats;
  private volatile List<String> seated = List.of();
  private volatile Servers servers = new Servers(null, List.of());

  private record Servers(List<Member> among, List<String> nodes) {}

  KeeperList(Peers peers, boolean bySeats) {
    this.peers = peers;
    this.bySeats = bySeats;
  }

  boolean isBySeats() {
    return bySeats;
  }

  void setSeated(List<String> nodes) {
    seated = nodes;
  }

  List<String> nodes() {
    if (bySeats) {
      return seated.stream().distinct().filter(node -> peers.find(node).isPresent()).toList();
    }
    List<Member> members = peers.all();
    Servers known = servers;
    if (known.among() != members) {
      Stream<Member> running = members.stream().filter(Member::runsZooKeeper);
      servers = known = new Servers(members, running.map(Member::id).distinct().toList());
    }
    return known.nodes();
  }

  boolean hasSelf() {
    return nodes().contains(peers.self().id());
  }
}
