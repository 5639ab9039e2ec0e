package io.cutcheck.cluster.peer;

import java.net.URI;

/**
 * A node's membership of the cluster, which lasts for one ZooKeeper session.
 *
 * @param id the same after a restart, whatever became of the disk
 * @param incarnation the session's id: new after every restart or lost session, and the owner of
 *     the node's ephemeral znodes. One whose session has ended never returns.
 * @param zone empty if none was given
 */
public record Member(String id, long incarnation, URI url, String zone, boolean runsZooKeeper) {
  /** The same node in another session. */
  public Member inSession(long session) {
    return new Member(id, session, url, zone, runsZooKeeper);
  }
}
