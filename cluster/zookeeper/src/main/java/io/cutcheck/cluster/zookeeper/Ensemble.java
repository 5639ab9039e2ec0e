package io.cutcheck.cluster.zookeeper;

import java.io.IOException;
import java.io.StringReader;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig.ConfigException;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.apache.zookeeper.server.quorum.flexible.QuorumVerifier;

/**
 * Who the keepers are, by ZooKeeper's server id.
 *
 * @param version the zxid at which ZooKeeper made it so, or 0 before the first election
 */
public record Ensemble(long version, Map<Long, ServerAddress> keepers) {
  public Ensemble {
    keepers = Map.copyOf(keepers);
  }

  /** Ids follow the sorted addresses, so the order on a command line doesn't matter. */
  static Ensemble foundedBy(List<ServerAddress> founders) {
    Map<Long, ServerAddress> keepers = new HashMap<>();
    founders.stream()
        .sorted(Comparator.comparing(ServerAddress::toString))
        .forEach(founder -> keepers.put(keepers.size() + 1L, founder));
    return new Ensemble(0, keepers);
  }

  public static Ensemble of(QuorumVerifier verifier) {
    Map<Long, ServerAddress> keepers = new HashMap<>();
    verifier
        .getAllMembers()
        .forEach(
            (id, server) -> {
              String host = server.hostname;
              int port = server.addr.getOne().getPort() - 1;
              keepers.put(id, new ServerAddress(host, port));
            });
    return new Ensemble(verifier.getVersion(), keepers);
  }

  /** Reads ZooKeeper's own notation. */
  static QuorumVerifier parse(String config) throws IOException {
    Properties lines = new Properties();
    lines.load(new StringReader(config));
    try {
      return new QuorumMaj(lines);
    } catch (ConfigException e) {
      throw new IOException("not a list of keepers: " + config, e);
    }
  }

  static String line(long id, ServerAddress keeper) {
    return "server.%d=%s:%d:%d:participant;%s"
        .formatted(id, keeper.host(), keeper.quorumPort(), keeper.electionPort(), keeper);
  }

  QuorumVerifier verifier() throws IOException {
    StringBuilder config = new StringBuilder("version=" + Long.toHexString(version));
    keepers.forEach((id, keeper) -> config.append('\n').append(line(id, keeper)));
    return parse(config.toString());
  }

  public Collection<ServerAddress> addresses() {
    return keepers.values();
  }

  Optional<Long> idOf(ServerAddress keeper) {
    return keepers.keySet().stream().filter(id -> keepers.get(id).equals(keeper)).findFirst();
  }

  Ensemble orNewer(Ensemble other) {
    return other.version > version ? other : this;
  }
}
