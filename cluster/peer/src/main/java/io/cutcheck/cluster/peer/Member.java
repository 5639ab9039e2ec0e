package io.cutcheck.cluster.peer;

import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.common.Placed;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/**
 * A node's membership of the cluster, which lasts for one ZooKeeper session.
 *
 * @param id the same after a restart, whatever became of the disk
 * @param incarnation the session's id: new after every restart or lost session, and the owner of
 *     the node's ephemeral znodes. One whose session has ended never returns.
 * @param formatLevel the newest {@link FormatLevel} that it reads
 */
public record Member(
    String id,
    long incarnation,
    URI url,
    String zone,
    boolean runsZooKeeper,
    String machine,
    String address,
    int formatLevel)
    implements Placed {

  /** A node of this program's version. */
  public Member(
      String id,
      long incarnation,
      URI url,
      String zone,
      boolean runsZooKeeper,
      String machine,
      String address) {
    this(id, incarnation, url, zone, runsZooKeeper, machine, address, FormatLevel.NEWEST);
  }

  public Member(String id, long incarnation, URI url, String zone, boolean runsZooKeeper) {
    this(id, incarnation, url, zone, runsZooKeeper, "", "");
  }

  /** Another node that claims this one's address. At most one of the two can be reached there. */
  public Optional<Member> rivalAmong(List<Member> members) {
    return members.stream()
        .filter(other -> other.url.equals(url) && !other.id.equals(id))
        .findFirst();
  }

  /** The same node in another session. */
  public Member inSession(long session) {
    return inSession(session, runsZooKeeper);
  }

  public Member inSession(long session, boolean withServer) {
    return new Member(id, session, url, zone, withServer, machine, address, formatLevel);
  }
}
