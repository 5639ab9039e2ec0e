package io.cutcheck.cluster.zookeeper;

import io.cutcheck.cluster.security.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;

/** The settings of the embedded server, each with its reason. */
final class ServerTuning {
  private static final int TICK_MILLIS = 500;

  /** A follower is given up after 3 s, within which it must also sync each write. */
  static final int SILENCE_TICKS = 6;

  /** A leader after 2 s, which is eight pings. They need no disk, and all writes wait meanwhile. */
  static final int LEADERS_SILENCE_TICKS = 4;

  private static final int FAST_LEADER_ELECTION = 3;
  private static final int MAX_SESSION_MILLIS = 120_000;
  private static final int BACKLOG = 2048;

  /** Up to so many callers that say nothing, as strangers may, hold up no other server. */
  static final int SILENT_CALLERS = 1024;

  /** ZooKeeper reads these from system properties only. A -D on the command line wins. */
  private static final Map<String, String> PROPERTIES =
      Map.ofEntries(
          Map.entry("admin.enableServer", "false"),
          Map.entry("4lw.commands.whitelist", ""),
          // Whoever may connect at all is a node, and a node may replace a server.
          // ACLs only keep older programs from writing to their tree.
          Map.entry("DigestAuthenticationProvider.superDigest", Reconfiguration.SUPERUSER_DIGEST),
          // A server that was away for a minute catches up without a snapshot.
          Map.entry("commitLogCount", "20000"),
          // The tree is small and the catalog's blocks are large. A start reads all logs through.
          Map.entry("snapSizeLimitInKb", "65536"),
          Map.entry("preAllocSize", "4096"),
          Map.entry("tcpKeepAlive", "true"),
          Map.entry("electionPortBindRetry", "0"),
          // After a long outage, an election must not wait out a back-off of a minute.
          Map.entry("fastleader.maxNotificationInterval", "2000"),
          // A winner whom its voters refuse steps down at once.
          Map.entry("leader.maxTimeToWaitForEpoch", "500"),
          // A thousand nodes reconnect at once. Handshakes must not starve the election. They are
          // not limited in number, or a stranger's idle connections could take all the places.
          Map.entry("netty.server.earlyDropSecureConnectionHandshakes", "true"),
          // Closing a TLS socket to a frozen peer would hold up the next election.
          Map.entry("leader.closeSocketAsync", "true"),
          Map.entry("learner.closeSocketAsync", "true"));

  private ServerTuning() {}

  static void applyToProcess(EmbeddedServerOptions options) throws IOException {
    PROPERTIES.forEach(
        (name, value) -> System.getProperties().putIfAbsent("zookeeper." + name, value));
    QuorumPeerConfig.setStandaloneEnabled(false);
    QuorumPeerConfig.setReconfigEnabled(true);
    if (options.credentials().isPresent()) {
      Credentials credentials = options.credentials().get();
      ZooKeeperTls.use(credentials, "zookeeper.ssl.").forEach(System::setProperty);
      ZooKeeperTls.use(credentials, "zookeeper.ssl.quorum.").forEach(System::setProperty);
      System.setProperty(
          "zookeeper.authProvider.x509", ZooKeeperTls.ClientAuthenticator.class.getName());
      System.setProperty(
          ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY, NettyServerCnxnFactory.class.getName());
      try {
        QuorumPeerConfig.configureSSLAuth();
      } catch (QuorumPeerConfig.ConfigException e) {
        throw new IOException(e);
      }
    }
  }

  static void apply(QuorumPeer peer, EmbeddedServerOptions options) throws IOException {
    boolean tls = options.credentials().isPresent();
    peer.setElectionType(FAST_LEADER_ELECTION);
    peer.setTickTime(TICK_MILLIS);
    peer.setSyncLimit(SILENCE_TICKS);
    peer.setConnectToLearnerMasterLimit(SILENCE_TICKS);
    peer.setMinSessionTimeout(2 * TICK_MILLIS);
    peer.setMaxSessionTimeout(MAX_SESSION_MILLIS);
    peer.setQuorumListenOnAllIPs(options.listen().isAnyLocalAddress());
    peer.setSslQuorum(tls);
    peer.initConfigInZKDatabase();
    ServerCnxnFactory clients = ServerCnxnFactory.createFactory();
    clients.configure(
        new InetSocketAddress(options.listen(), options.self().port()), 0, BACKLOG, tls);
    peer.setCnxnFactory(clients);
  }

  /**
   * How long a follower may take to catch up. The same limit ends the wait for a leader that froze
   * just after its election, so it is only as long as sending the catalog needs on a slow core.
   */
  static int catchUpTicks(int znodes) {
    return 20 + znodes / 5_000;
  }
}
