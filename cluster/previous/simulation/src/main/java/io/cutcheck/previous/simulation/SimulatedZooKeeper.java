package io.cutcheck.previous.simulation;

import io.cutcheck.previous.catalog.ZnodeOp;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.peer.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The simulated ensemble: its znodes, its sessions, and the faults that it can have. */
public final class SimulatedZooKeeper {
  private final VersionedTree tree = new VersionedTree();
  private final Clock clock;
  private final List<SimulatedSession> sessions = new ArrayList<>();
  private final SortedMap<String, Member> members = new TreeMap<>();
  private long sessionsMade;
  private long treesReplaced;
  private boolean down;
  private String leader;
  private long electedAtNanos;
  private double lostReplies;

  SimulatedZooKeeper(Clock clock) {
    this.clock = clock;
  }

  /** While it is down, every call fails. */
  public void setDown(boolean down) {
    this.down = down;
  }

  /** Makes this node the leader. For the time that it takes, calls wait, and then they succeed. */
  public void elect(String node, Duration time) {
    leader = node;
    electedAtNanos = clock.nanoTime() + time.toNanos();
  }

  /**
   * This share of the transactions is applied, though the caller hears of a conflict or an outage.
   */
  public void loseReplies(double share) {
    lostReplies = share;
  }

  /** The node is no member any more, and its session goes on, as when its disk fails. */
  public void unlist(String node) {
    members.remove(node);
    announce();
  }

  /** The present state, as an argument for {@link #restore}. */
  public long backUp() {
    return tree.save();
  }

  /** Goes back to an earlier state, or with 0 to an empty one. Every session ends. */
  public void restore(long backup) {
    tree.rollBack(backup);
    members.clear();
    List.copyOf(sessions).forEach(SimulatedSession::expire);
  }

  /**
   * The same while all sessions go on, as when a server with other znodes gives way. Its clients
   * connect to another.
   */
  public void replaceTree(long backup) {
    tree.rollBack(backup);
    treesReplaced++;
  }

  long treesReplaced() {
    return treesReplaced;
  }

  /** Takes the other's present state, before any node has started. */
  public void copy(SimulatedZooKeeper original) {
    tree.copy(original.tree);
  }

  VersionedTree tree() {
    return tree;
  }

  boolean isDown() {
    return down;
  }

  boolean isLedBy(String node) {
    return node.equals(leader);
  }

  Duration untilElected() {
    return Duration.ofNanos(Math.max(0, electedAtNanos - clock.nanoTime()));
  }

  double lostReplies() {
    return lostReplies;
  }

  boolean commit(List<ZnodeOp> operations) {
    boolean applied = tree.commit(operations, clock.now().toEpochMilli());
    if (applied) {
      sessions.forEach(session -> operations.forEach(session::hear));
    }
    return applied;
  }

  /** Starts a session. It takes the place of any other of that node. */
  Member join(SimulatedSession session, Member node) {
    Member member = node.inSession(++sessionsMade);
    sessions.add(session);
    members.put(member.id(), member);
    announce();
    return member;
  }

  void leave(SimulatedSession session, Member member) {
    sessions.remove(session);
    members.remove(member.id(), member);
    announce();
  }

  List<Member> members() {
    return List.copyOf(members.values());
  }

  private void announce() {
    sessions.forEach(SimulatedSession::hearOfMembers);
  }
}
