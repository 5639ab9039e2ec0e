package io.cutcheck.cluster.peer;

import io.cutcheck.cluster.common.FormatLevel;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
 *     Empty if the node can't tell
 * @param address what the host in its URL means to the node itself; empty if the kernel is
 * @param formatLevel the newest {@link FormatLevel} that it reads
 */
public record Member(
    String id,
    long incarnation,
    URI url,
    String zone,
    boolean runsZooKeeper,
    String kernel,
    String address,
    int formatLevel) {
  /** What its own name means to every machine that runs Debian or Ubuntu. */
  private static final String OWN_NAME = "127.0.1.1";

  /** A node of this program's version. */
  public Member(
      String id,
      long incarnation,
      URI url,
      String zone,
      boolean runsZooKeeper,
      String kernel,
      String address) {
    this(id, incarnation, url, zone, runsZooKeeper, kernel, address, FormatLevel.NEWEST);
  }

  public Member(String id, long incarnation, URI url, String zone, boolean runsZooKeeper) {
    this(id, incarnation, url, zone, runsZooKeeper, "", "");
  }

  /**
   * What tells the machines of these nodes apart. Those that share a kernel or a host name are on
   * one, since containers may have either to themselves. If that leaves only one machine, whatever
   * differs decides: whoever gives such nodes different hosts means them to be lost separately.
   */
  public static Function<Member, String> machinesOf(List<Member> nodes) {
    if (!allTellTheirKernel(nodes)) {
      return Member::hostName;
    }
    if (differ(nodes, Member::kernel)) {
      Function<Member, String> joined = kernelsJoinedByName(nodes);
      return differ(nodes, joined) ? joined : Member::kernel;
    }
    return differ(nodes, Member::host) ? Member::host : Member::hostName;
  }

  private static Function<Member, String> kernelsJoinedByName(List<Member> nodes) {
    var parents = new HashMap<String, String>();
    var firstByName = new HashMap<String, String>();
    for (Member node : nodes) {
      String first = root(parents, firstByName.computeIfAbsent(node.hostName(), _ -> node.kernel));
      String own = root(parents, node.kernel);
      if (!own.equals(first)) {
        parents.put(own, first);
      }
    }
    return node -> root(parents, node.kernel);
  }

  private static String root(Map<String, String> parents, String kernel) {
    String root = kernel;
    while (parents.containsKey(root)) {
      root = parents.get(root);
    }
    return root;
  }

  /** Whether that tells any two of the nodes apart. */
  public static boolean differ(List<Member> nodes, Function<Member, String> place) {
    return nodes.stream().map(place).distinct().limit(2).count() > 1;
  }

  /**
   * Their addresses, since one may have several names. A node that knows no kernel tells only its
   * name.
   */
  public static Function<Member, String> hostsOf(List<Member> nodes) {
    return allTellTheirKernel(nodes) ? Member::host : Member::hostName;
  }

  public static boolean allTellTheirKernel(List<Member> nodes) {
    return nodes.stream().noneMatch(node -> node.kernel.isEmpty());
  }

  private String host() {
    return OWN_NAME.equals(address) ? hostName() : address;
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
    return new Member(id, session, url, zone, withServer, kernel, address, formatLevel);
  }
}
