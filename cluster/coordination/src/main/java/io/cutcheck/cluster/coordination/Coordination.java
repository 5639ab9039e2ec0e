package io.cutcheck.cluster.coordination;

import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Membership;
import io.cutcheck.cluster.zookeeper.EmbeddedServer;
import io.cutcheck.cluster.zookeeper.Ensemble;
import io.cutcheck.cluster.zookeeper.Reconfiguration;
import io.cutcheck.cluster.zookeeper.ServerAddress;
import io.cutcheck.cluster.zookeeper.ZooKeeperTls;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.ExponentialBackoffRetry;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;

/**
 * A node's connection to ZooKeeper, and its embedded server if it has one. It joins the cluster in
 * the background, and joins again after any outage.
 */
public final class Coordination implements Membership, AutoCloseable {
  /** Versions before 3.0 have {@code /cutcheck}, and must not take this node for one of theirs. */
  private static final String NAMESPACE = "cutcheck-log";

  /** An operation waits this long for a connection, on each of its three attempts. */
  private static final Duration CONNECTION_WAIT = Duration.ofSeconds(2);

  private static final Duration LEAVING_POLL = Duration.ofMillis(10);
  private static final int LEAVING_POLLS = 100;

  /** ZooKeeper can't list children by the page. Servers don't limit an answer; only clients do. */
  private static final int LISTING_BYTES = 128 << 20;

  private final Optional<EmbeddedServer> server;
  private final CuratorFramework curator;
  private final MemberList members = new MemberList();
  private final MembershipWatcher watcher;
  private final Optional<Thread> reconfiguring;
  private final CoordinationOptions options;
  private final boolean expectsSeveralServers;

  private Coordination(CoordinationOptions options, Optional<EmbeddedServer> server) {
    this.server = server;
    this.options = options;
    expectsSeveralServers = !options.externalEnsemble() && options.ensemble().contains(",");
    var length = new SessionLength(options);
    curator = session(options, length, this::crowd).build();
    Member self = OwnMachine.member(options, server.isPresent());
    watcher =
        new MembershipWatcher(curator, length, members, self, () -> serverAddress().isPresent());
    server.ifPresent(embedded -> embedded.onRoleChange(watcher::refresh));
    curator.start();
    reconfiguring =
        server
            .flatMap(EmbeddedServer::reconfiguration)
            .map(
                reconfiguration ->
                    Thread.startVirtualThread(() -> reconfigure(reconfiguration, options)));
  }

  /** Returns at once, without waiting for the other nodes. */
  public static Coordination start(CoordinationOptions options) throws IOException {
    Coordination coordination = connect(options);
    coordination.setMember(true);
    return coordination;
  }

  /** The same, but the node is no member until {@link #setMember} says so. */
  public static Coordination connect(CoordinationOptions options) throws IOException {
    System.setProperty(
        ZKClientConfig.JUTE_MAXBUFFER, String.valueOf(EmbeddedServer.MAX_PACKET_BYTES));
    Optional<EmbeddedServer> server =
        options.server().isEmpty()
            ? Optional.empty()
            : Optional.of(EmbeddedServer.start(options.server().get()));
    return new Coordination(options, server);
  }

  /**
   * Joins the cluster or leaves it, in the background. Peers replace the copies of a member that
   * does not answer, and wait for a node that is away, so a node should be a member only while it
   * can answer. Its ZooKeeper server votes either way. This needs neither a disk nor a virtual
   * thread.
   */
  public void setMember(boolean member) {
    watcher.setMember(member);
  }

  /**
   * Whether this node's ZooKeeper server gives a silent leader up after one second, and not two.
   */
  public void setImpatient(boolean impatient) {
    server.ifPresent(embedded -> embedded.setImpatient(impatient));
  }

  /** Leaves, and waits a moment for that to be recorded. */
  public void leave() throws InterruptedException {
    setMember(false);
    for (int i = 0; i < LEAVING_POLLS && watcher.isListed(); i++) {
      Thread.sleep(LEAVING_POLL);
    }
  }

  /** Paths are within the cluster's own namespace, where {@code /members} is taken. */
  public CuratorFramework curator() {
    return curator;
  }

  /**
   * Whether the node is connected and a member, and its ZooKeeper server, if it has one, has caught
   * up.
   */
  public boolean ready() {
    return watcher.isPresent() && server.map(EmbeddedServer::isSettled).orElse(true);
  }

  /** What to tell a caller while it is not {@link #ready}. */
  public String whyNotReady() {
    if (isMember() && server.filter(EmbeddedServer::isCandidate).isPresent()) {
      return "this node waits to become a ZooKeeper server. The servers that are up must be a"
          + " majority of the new ensemble without it, so replace a lost one with"
          + " --replace-keeper before adding any";
    }
    return watcher.isRootless()
        ? "the chroot of --zookeeper %s does not exist. Create that znode, or correct the flag"
            .formatted(options.ensemble())
        : server
            .flatMap(EmbeddedServer::mistake)
            .orElse(
                "this node can't reach a majority of the ZooKeeper servers, or its own has not"
                    + " caught up");
  }

  /** For the next seconds, a majority of blank ZooKeeper servers may start without the rest. */
  public void allowFounding() {
    server.ifPresent(EmbeddedServer::allowFounding);
  }

  /** Whether the node is connected and a member, whatever its own ZooKeeper server does. */
  public boolean isMember() {
    return watcher.isPresent();
  }

  /** Whether the session of this {@link Member#incarnation} goes on. */
  public boolean isInSession(long incarnation) {
    return watcher.isInSession(incarnation);
  }

  /** Why the session's server is not the cluster's, though it has one of their addresses. */
  public Optional<String> strayServer() throws IOException {
    try {
      return Optional.ofNullable(expectsSeveralServers ? Ensemble.servedTo(curator) : null)
          .filter(Ensemble::hasOneServer)
          .map(
              alone ->
                  "this node has reached the ZooKeeper server %s, which runs alone, but --keepers"
                          .formatted(alone.addresses())
                      + " names several. Restart that node with the same --keepers");
    } catch (Exception e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw new IOException("can't read the list of ZooKeeper servers: " + e, e);
    }
  }

  @Override
  public boolean leadsEnsemble() {
    return server.map(EmbeddedServer::isLeader).orElse(false);
  }

  @Override
  public Member self() {
    return watcher.self();
  }

  @Override
  public List<Member> list() {
    return members.list();
  }

  @Override
  public void onChange(Runnable listener) {
    members.onChange(listener);
  }

  /**
   * A further session, which the caller closes. It shares no fate with the node's membership. A
   * node with a server of its own uses only that, so no other machine's silence holds up its calls.
   *
   * @param timeout how long it outlives its last sign of life, if the servers allow that
   */
  public ZooKeeper newSession(Duration timeout, Watcher events) throws IOException {
    return session(timeout, events, 0, PersistentSession.noPassword());
  }

  /** The same, but it takes over the session with this id and password, unless the id is zero. */
  public ZooKeeper session(Duration timeout, Watcher events, long id, byte[] password)
      throws IOException {
    return new PersistentSession(
        serverAddress().map(ServerAddress::toString).orElse(options.ensemble()),
        (int) timeout.toMillis(),
        events,
        clientConfig(options),
        this::crowd,
        options.externalEnsemble(),
        id,
        password);
  }

  /** The servers, whether they are the operator's own, and how they are reached. */
  public CoordinationOptions options() {
    return options;
  }

  /** The address of this node's ZooKeeper server, if it has one that is in the ensemble. */
  public Optional<ServerAddress> serverAddress() {
    return server
        .filter(embedded -> !embedded.isCandidate() && !embedded.isRetired())
        .map(EmbeddedServer::address);
  }

  /** The embedded servers that ZooKeeper's configuration lists, whether or not they are up. */
  public List<ServerAddress> configuredServers() {
    if (options.externalEnsemble()) {
      return List.of();
    }
    return Stream.ofNullable(curator.getCurrentConfig())
        .flatMap(config -> Ensemble.of(config).addresses().stream())
        .sorted(Comparator.comparing(ServerAddress::toString))
        .toList();
  }

  /** How many of those belong to no member. */
  @Override
  public int serversDown() {
    return (int)
        Math.max(
            0,
            configuredServers().size()
                - list().stream().filter(Member::runsZooKeeper).map(Member::id).distinct().count());
  }

  public MemberList members() {
    return members;
  }

  /** The ZooKeeper servers are few, and go first. */
  private int crowd() {
    return server.isPresent() ? 1 : members.list().size();
  }

  /** Reconfiguring takes ZooKeeper's administrative client, which Curator makes by default. */
  private static void reconfigure(Reconfiguration reconfiguration, CoordinationOptions options) {
    try (CuratorFramework admin = client(options).zkClientConfig(clientConfig(options)).build()) {
      admin.start();
      reconfiguration.carryOut(admin);
    }
  }

  private static CuratorFrameworkFactory.Builder session(
      CoordinationOptions options, SessionLength length, IntSupplier crowd) {
    return client(options)
        .connectionTimeoutMs(
            (int) Math.min(options.sessionTimeout().toMillis(), CONNECTION_WAIT.toMillis()))
        .zookeeperFactory(
            (ensemble, _, watcher, _) ->
                length.open(
                    timeout ->
                        new PersistentSession(
                            ensemble,
                            (int) timeout.toMillis(),
                            watcher,
                            clientConfig(options),
                            crowd,
                            options.externalEnsemble(),
                            0,
                            PersistentSession.noPassword())))
        .namespace(NAMESPACE)
        .defaultData(new byte[0])
        .dontUseContainerParents();
  }

  private static CuratorFrameworkFactory.Builder client(CoordinationOptions options) {
    return CuratorFrameworkFactory.builder()
        .connectString(options.ensemble())
        .sessionTimeoutMs((int) options.sessionTimeout().toMillis())
        .connectionTimeoutMs((int) CONNECTION_WAIT.toMillis())
        .retryPolicy(new ExponentialBackoffRetry(100, 2));
  }

  private static ZKClientConfig clientConfig(CoordinationOptions options) {
    ZKClientConfig config = new ZKClientConfig();
    config.setProperty(ZKClientConfig.JUTE_MAXBUFFER, String.valueOf(LISTING_BYTES));
    if (options.ensembleTls()) {
      ZooKeeperTls.use(options.credentials().orElseThrow(), "zookeeper.ssl.")
          .forEach(config::setProperty);
      config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
      config.setProperty(
          ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
    }
    return config;
  }

  @Override
  public void close() {
    reconfiguring.ifPresent(Thread::interrupt);
    watcher.close();
    members.close();
    curator.close();
    server.ifPresent(EmbeddedServer::close);
  }
}
