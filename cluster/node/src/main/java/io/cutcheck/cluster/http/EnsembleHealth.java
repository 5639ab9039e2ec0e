package io.cutcheck.cluster.http;

import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.zookeeper.ServerAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The embedded ZooKeeper servers. The list comes from ZooKeeper's own configuration, so a server
 * that was destroyed stays on it until it is replaced, whichever nodes restart meanwhile.
 *
 * @param down how many of them are not known to be up
 */
record EnsembleHealth(List<ServerHealth> servers, long down) {
  /** {@code node} is the member that runs it, or null if none that answered does. */
  record ServerHealth(String address, String node, boolean up) {}

  static EnsembleHealth of(
      List<ServerAddress> configured, List<Member> members, Map<String, NodeStatus> heard) {
    var servers = new ArrayList<ServerHealth>();
    var unmatched =
        new ArrayList<>(members.stream().filter(member -> heard.containsKey(member.id())).toList());
    for (ServerAddress address : configured) {
      Optional<Member> node =
          unmatched.stream()
              .filter(
                  member -> heard.get(member.id()).zookeeperAddress().equals(address.toString()))
              .findFirst();
      node.ifPresent(unmatched::remove);
      servers.add(
          new ServerHealth(
              address.toString(),
              node.map(Member::id).orElse(null),
              node.filter(member -> heard.get(member.id()).ready()).isPresent()));
    }
    return new EnsembleHealth(servers, servers.stream().filter(server -> !server.up()).count());
  }
}
