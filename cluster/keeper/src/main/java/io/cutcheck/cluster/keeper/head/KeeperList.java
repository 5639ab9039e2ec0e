package io.cutcheck.cluster.keeper.head;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.keeper.ConditionWaiter;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The members that hold the rows: those that run ZooKeeper or, beside the operator's, have seats.
 */
public final class KeeperList {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  private final Peers peers;
  private final ConditionWaiter changed;
  private final boolean bySeats;
  private volatile List<String> seated = List.of();
  private volatile Servers servers = new Servers(null, List.of());

  private record Servers(List<Member> among, List<String> nodes) {}

  public KeeperList(Peers peers, boolean bySeats, Clock clock) {
    changed = new ConditionWaiter(clock);
    peers.onChange(_ -> changed.fire(), _ -> changed.fire());
    this.peers = peers;
    this.bySeats = bySeats;
  }

  boolean isBySeats() {
    return bySeats;
  }

  void setSeated(List<String> nodes) {
    seated = nodes;
    changed.fire();
  }

  /** Tests the condition whenever the members or the seats have changed, for a while. */
  public void await(BooleanSupplier condition) throws InterruptedException {
    changed.await(LONGEST_WAIT, condition);
  }

  public List<String> nodes() {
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

  /** More than half of the ZooKeeper servers, up or not, or of the seats that members can fill. */
  public int majority() {
    List<Member> members = peers.all();
    int all =
        bySeats ? Math.min(Arbiter.SEATS, members.size()) : nodes().size() + peers.serversDown();
    return members == peers.all() ? all / 2 + 1 : majority();
  }

  public boolean hasSelf() {
    return nodes().contains(peers.self().id());
  }
}
