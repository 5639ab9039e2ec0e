package io.cutcheck.cluster.keeper;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.Properties;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;

/** One embedded ZooKeeper server. */
public final class Keeper implements AutoCloseable {
  public static final int MAX_PACKET_BYTES = 16 << 20;

  private final QuorumPeer peer;

  private Keeper(QuorumPeer peer) {
    this.peer = peer;
  }

  public static Keeper start(KeeperOptions options) throws IOException {
    System.setProperty("zookeeper.admin.enableServer", "false");
    Properties servers = new Properties();
    for (KeeperAddress k : options.founders()) {
      servers.put(
          "server." + (servers.size() + 1),
          k.host() + ":" + k.quorumPort() + ":" + k.electionPort());
    }
    var folder = Files.createDirectories(options.folder()).toFile();
    var clients =
        ServerCnxnFactory.createFactory(
            new InetSocketAddress(options.listen(), options.self().port()), 0);
    long id = options.founders().indexOf(options.self()) + 1;
    try {
      var members = new QuorumMaj(servers).getAllMembers();
      var peer = new QuorumPeer(members, folder, folder, 3, id, 500, 60, 6, 6, clients);
      peer.initialize();
      peer.start();
      return new Keeper(peer);
    } catch (QuorumPeerConfig.ConfigException e) {
      throw new IOException(e);
    }
  }

  public boolean isServing() {
    return peer.getActiveServer() != null && peer.getActiveServer().isRunning();
  }

  @Override
  public void close() {
    peer.shutdown();
  }
}
