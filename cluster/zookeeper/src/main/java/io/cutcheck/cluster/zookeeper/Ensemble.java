package io.cutcheck.cluster.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.io.StringReader;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig.ConfigException;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.apache.zookeeper.server.quorum.flexible.QuorumVerifier;

/**
 * Who the servers are, by ZooKeeper's server id.
 *
 * @param version the zxid at which ZooKeeper made it so, or 0 before the first election
 */
public record Ensemble(long version, @JsonProperty("keepers") Map<Long, ServerAddress> servers) {
  public Ensemble {
    servers = Map.copyOf(servers);
  }

  /** Ids follow the sorted addresses, so the order on a command line doesn't matter. */
  static Ensemble foundedBy(List<ServerAddress> founders) {
    Map<Long, ServerAddress> servers = new HashMap<>();
    founders.stream()
        .sorted(Comparator.comparing(ServerAddress::toString))
        .forEach(founder -> servers.put(servers.size() + 1L, founder));
    return new Ensemble(0, servers);
  }

  public static Ensemble of(QuorumVerifier verifier) {
    Map<Long, ServerAddress> servers = new HashMap<>();
    verifier
        .getAllMembers()
        .forEach(
            (id, server) -> {
              String host = server.hostname;
              int port = server.addr.getOne().getPort() - 1;
              servers.put(id, new ServerAddress(host, port));
            });
    return new Ensemble(verifier.getVersion(), servers);
  }

  /** That of the server which has this client's session. */
  public static Ensemble servedTo(CuratorFramework client) throws Exception {
    return of(parse(new String(client.getConfig().forEnsemble(), UTF_8)));
  }

  /** Reads ZooKeeper's own notation. */
  static QuorumVerifier parse(String config) throws IOException {
    Properties lines = new Properties();
    lines.load(new StringReader(config));
    try {
      return new QuorumMaj(lines);
    } catch (ConfigException e) {
      throw new IOException("not a list of ZooKeeper servers: " + config, e);
    }
  }

  static String line(long id, ServerAddress server) {
    return "server.%d=%s:%d:%d:participant;%s"
        .formatted(id, server.host(), server.quorumPort(), server.electionPort(), server);
  }

  QuorumVerifier verifier() throws IOException {
    StringBuilder config = new StringBuilder("version=" + Long.toHexString(version));
    servers.forEach((id, server) -> config.append('\n').append(line(id, server)));
    return parse(config.toString());
  }

  public Collection<ServerAddress> addresses() {
    return servers.values();
  }

  Optional<Long> idOf(ServerAddress server) {
    return servers.keySet().stream().filter(id -> servers.get(id).equals(server)).findFirst();
  }

  boolean has(ServerAddress server) {
    return servers.containsValue(server);
  }

  boolean hasMajorityIn(Collection<ServerAddress> some) {
    return addresses().stream().filter(some::contains).count() > servers.size() / 2;
  }

  public boolean hasOneServer() {
    return servers.size() == 1;
  }

  Ensemble orNewer(Ensemble other) {
    return other.version > version ? other : this;
  }
}
