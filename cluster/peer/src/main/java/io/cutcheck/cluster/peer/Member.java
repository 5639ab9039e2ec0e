package io.cutcheck.cluster.peer;

import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;

/**
 * A node's membership of the cluster, which lasts for one ZooKeeper session.
 *
 * @param id the same after a restart, whatever became of the disk
 * @param incarnation the session's id: new after every restart or lost session, and the owner of
 *     the node's ephemeral znodes. One whose session has ended never returns.
 * @param zone empty if none was given
 * @param kernel the same for all that runs on one machine, in containers too, until it reboots.
 *     Empty if the node can't tell, or is of an older version
 * @param address what the host in its URL means to the node itself; empty if the kernel is
 */
public record Member(
    String id,
    long incarnation,
    URI url,
    String zone,
    boolean runsZooKeeper,
    String kernel,
    String address) {
  public Member(String id, long incarnation, URI url, String zone, boolean runsZooKeeper) {
    this(id, incarnation, url, zone, runsZooKeeper, "", "");
  }

  /**
   * What tells the machines of these nodes apart: their kernels or, if they have only one, their
   * hosts. Whoever gives such nodes different addresses means them to be lost separately.
   */
  public static Function<Member, String> machinesOf(List<Member> nodes) {
    return allTellTheirKernel(nodes)
            && nodes.stream().anyMatch(node -> !node.kernel.equals(nodes.getFirst().kernel))
        ? Member::kernel
        : hostsOf(nodes);
  }

  /** Their addresses, since one may have several names. Older versions tell only the name. */
  public static Function<Member, String> hostsOf(List<Member> nodes) {
    return allTellTheirKernel(nodes) ? Member::address : Member::hostName;
  }

  public static boolean allTellTheirKernel(List<Member> nodes) {
    return nodes.stream().noneMatch(node -> node.kernel.isEmpty());
  }

  public String hostName() {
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
    return inSession(session, runsZooKeeper);
  }

  public Member inSession(long session, boolean withServer) {
    return new Member(id, session, url, zone, withServer, kernel, address);
  }
}
