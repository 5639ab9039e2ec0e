package io.cutcheck.cluster.simulation;

import io.cutcheck.cluster.peer.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The simulated ensemble as nodes see it: their sessions, and the list of members. */
public final class SimulatedZooKeeper {
  private final List<SimulatedSession> sessions = new ArrayList<>();
  private final SortedMap<String, Member> members = new TreeMap<>();
  private long sessionsMade;
  private boolean down;
  private String leader;
  private Runnable listener = () -> {};
  private int servers;

  SimulatedZooKeeper() {}

  /** Without this, no node knows of a server that is on no member. */
  public void configureServers(int count) {
    servers = count;
  }

  int servers() {
    return servers;
  }

  /** While it is down, every call to the catalog fails. */
  public void setDown(boolean down) {
    this.down = down;
  }

  public boolean isDown() {
    return down;
  }

  /** Makes this node's server the ensemble's leader. */
  public void elect(String node) {
    leader = node;
  }

  /** The node is no member any more, and its session goes on, as when its disk fails. */
  public void unlist(String node) {
    members.remove(node);
    announce();
  }

  /** As when most servers' disks may be old. The nodes that run join again. */
  public void endSessions() {
    members.clear();
    List.copyOf(sessions).forEach(SimulatedSession::expire);
  }

  public List<Member> members() {
    return List.copyOf(members.values());
  }

  boolean isLedBy(String node) {
    return node.equals(leader);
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

  void onChange(Runnable step) {
    listener = step;
  }

  private void announce() {
    listener.run();
    sessions.forEach(SimulatedSession::hearOfMembers);
  }
}
