package io.cutcheck.cluster.zookeeper;

import io.cutcheck.cluster.zookeeper.ServerStatus.Phase;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.zookeeper.util.ServiceUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one ZooKeeper server inside this process. It reads the folder, checks it against the other
 * servers', and serves until something fails. Then it starts over, so a disk that was full or
 * failing needs no restart of the node.
 */
public final class EmbeddedServer implements AutoCloseable {
  public static final int MAX_PACKET_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(EmbeddedServer.class);
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(2);
  private static final Duration STOP_WAIT = Duration.ofSeconds(10);
  private static final long LEAST_FREE_MIB = 64;
  private static final int POLLS_BETWEEN_PURGES = 300;

  private final EmbeddedServerOptions options;
  private final Ensemble founders;
  private final StatusProtocol statuses;
  private final ServerSocket statusPort;
  private final Thread thread =
      Thread.ofPlatform().name("zookeeper-server").daemon().unstarted(this::run);
  private volatile Supplier<ServerStatus> status = () -> null;
  private volatile boolean retired;
  private volatile Runnable onRoleChange = () -> {};
  private volatile boolean closed;
  private String lastSaid = "";

  private EmbeddedServer(EmbeddedServerOptions options) throws IOException {
    this.options = options;
    founders = Ensemble.foundedBy(options.founders());
    statuses = new StatusProtocol(options.credentials());
    statusPort =
        statuses.serve(
            new InetSocketAddress(options.listen(), options.self().statusPort()), this::status);
  }

  /** Returns at once. The server joins the others in the background. */
  public static EmbeddedServer start(EmbeddedServerOptions options) throws IOException {
    ServerTuning.applyToProcess(options);
    EmbeddedServer server = new EmbeddedServer(options);
    server.thread.start();
    return server;
  }

  /** Whether it has caught up with a quorum, or has learnt that it is no server any more. */
  public boolean isSettled() {
    return retired || status().filter(s -> s.phase().compareTo(Phase.FOLLOWING) >= 0).isPresent();
  }

  /** Whether it has learnt that another server has taken its place. */
  public boolean isRetired() {
    return retired;
  }

  /** The listener hears when {@link #isRetired} changes. It must not block. */
  public void onRoleChange(Runnable listener) {
    onRoleChange = listener;
  }

  public ServerAddress address() {
    return options.self();
  }

  public boolean isLeader() {
    return status().filter(s -> s.phase() == Phase.LEADING).isPresent();
  }

  private Optional<ServerStatus> status() {
    return Optional.ofNullable(status.get());
  }

  private void run() {
    try {
      while (!closed) {
        try (DataDirectory disk = openOrReplace()) {
          boolean provenCurrent = disk.marker(options.self()).holds();
          awaitRoom(disk);
          serve(disk, awaitAdmission(() -> disk.status(Phase.WAITING), provenCurrent));
        } catch (IOException | RuntimeException e) {
          LOG.error("the ZooKeeper server stopped, and will start again: {}", e.toString());
          LOG.debug("the ZooKeeper server's failure", e);
          Thread.sleep(PAUSE_AFTER_FAILURE);
        }
      }
    } catch (InterruptedException e) {
      LOG.debug("the ZooKeeper server was closed");
    }
  }

  private DataDirectory openOrReplace() throws IOException, InterruptedException {
    status = () -> null;
    try {
      return DataDirectory.open(options.folder(), founders);
    } catch (IOException damage) {
      LOG.error("the ZooKeeper server's disk is damaged: {}", damage.getMessage());
      awaitAdmission(() -> new ServerStatus(Phase.DAMAGED, 0, 0, founders, founders, 0), false);
      DataDirectory.setAside(options.folder());
      return DataDirectory.open(options.folder(), founders);
    }
  }

  /** Meanwhile it answers the others, who can't restart without its word. */
  private void awaitRoom(DataDirectory disk) throws IOException, InterruptedException {
    status = () -> disk.status(Phase.WAITING);
    while (Files.getFileStore(options.folder()).getUsableSpace() >> 20 < LEAST_FREE_MIB) {
      say("waits: " + options.folder() + " has less than " + LEAST_FREE_MIB + " MiB free");
      Thread.sleep(POLL);
    }
  }

  private RecoveryCheck awaitAdmission(Supplier<ServerStatus> own, boolean provenCurrent)
      throws InterruptedException {
    status = own;
    while (true) {
      RecoveryCheck check =
          statuses
              .compare(options.self(), own.get(), options.founders())
              .provenCurrentIf(provenCurrent);
      Ensemble ensemble = check.ensemble();
      boolean outsider = ensemble.idOf(options.self()).isEmpty();
      boolean wasRetired = retired;
      retired = outsider && options.reconfiguration().filter(e -> e.appliesTo(ensemble)).isEmpty();
      if (retired != wasRetired) {
        onRoleChange.run();
      }
      Optional<String> obstacle =
          outsider ? Optional.of("it is not among " + ensemble.addresses()) : check.obstacle();
      if (obstacle.isEmpty()) {
        return check;
      }
      say("waits: " + obstacle.get());
      Thread.sleep(retired ? POLL.multipliedBy(25) : POLL);
    }
  }

  private void serve(DataDirectory disk, RecoveryCheck check)
      throws IOException, InterruptedException {
    RestartMarker marker = disk.marker(options.self());
    long position = check.own().position();
    if (check.provenCurrent()) {
      say("is at 0x%x, where its last life ended".formatted(position));
      marker.issue();
    } else {
      say("is at 0x%x, and needs a leader at 0x%x or later".formatted(position, check.floor()));
      marker.revoke();
    }
    disk.prepare(check);
    ServiceUtils.setSystemExitProcedure(
        code -> {
          IllegalStateException fatal = new IllegalStateException("ZooKeeper's error " + code);
          disk.fail(fatal);
          throw fatal;
        });
    GuardedQuorumPeer peer = new GuardedQuorumPeer(disk, statuses, check);
    ServerTuning.apply(peer, options);
    try {
      peer.start();
      status = peer::status;
      watch(peer, disk);
    } finally {
      ServerStatus last = disk.status(Phase.WAITING);
      status = () -> last;
      peer.shutdown();
      peer.join(); // However long a hung disk takes: two servers must never share the folder.
    }
  }

  private void watch(GuardedQuorumPeer peer, DataDirectory disk)
      throws IOException, InterruptedException {
    for (int polls = 1; peer.isAlive() && disk.failure().isEmpty(); polls++) {
      ServerStatus now = peer.status();
      if (now.committed().idOf(options.self()).isEmpty()) {
        throw new IOException("another node has taken its place");
      }
      say("is %s in epoch %d".formatted(now.phase(), disk.epochs().currentEpoch()));
      disk.marker(options.self()).renew();
      if (polls % POLLS_BETWEEN_PURGES == 0) {
        disk.purge();
      }
      Thread.sleep(POLL);
    }
    throw new IOException(disk.failure().map(Object::toString).orElse("ZooKeeper ended"));
  }

  private void say(String state) {
    if (!state.equals(lastSaid)) {
      LOG.info("the ZooKeeper server {}", state);
      lastSaid = state;
    }
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    try {
      thread.join(STOP_WAIT);
      statusPort.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      LOG.debug("could not close the ZooKeeper server's port", e);
    }
  }
}
