package io.cutcheck.cluster.peer;

import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * A node's membership of the cluster, which lasts for one ZooKeeper session.
 *
 * @param id the same after a restart, whatever became of the disk
 * @param incarnation the session's id: new after every restart or lost session, and the owner of
 *     the node's ephemeral znodes. One whose session has ended never returns.
 * @param zone empty if none was given
 */
public record Member(String id, long incarnation, URI url, String zone, boolean runsZooKeeper) {
  /** Nodes that are reached by the same host name are lost together. */
  public String machine() {
    String authority = url.getAuthority().toLowerCase(Locale.ROOT);
    int colon = authority.lastIndexOf(':');
    String host = colon > authority.lastIndexOf(']') ? authority.substring(0, colon) : authority;
    return "localhost".equals(host) || "[::1]".equals(host) ? "127.0.0.1" : host;
  }

  /** Another node that claims this one's address. At most one of the two can be reached there. */
  public Optional<Member> rivalAmong(List<Member> members) {
    return members.stream()
        .filter(other -> other.url.equals(url) && !other.id.equals(id))
        .findFirst();
  }

  /** The same node in another session. */
  public Member inSession(long session) {
    return new Member(id, session, url, zone, runsZooKeeper);
  }
}
