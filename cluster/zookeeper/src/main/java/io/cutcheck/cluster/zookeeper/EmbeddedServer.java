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
 * One embedded ZooKeeper server, at most one a process. Each of its lives reads the disk, compares
 * it with the other keepers', and serves until something fails. Then it begins again, so a disk
 * that was full or failing needs no restart of the node.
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
  private final StatusProtocol standings;
  private final ServerSocket standingPort;
  private final Thread thread = Thread.ofPlatform().name("keeper").daemon().unstarted(this::run);
  private volatile Supplier<ServerStatus> standing = () -> null;
  private volatile boolean retired;
  private volatile Runnable onRoleChange = () -> {};
  private volatile boolean closed;
  private String lastSaid = "";

  private EmbeddedServer(EmbeddedServerOptions options) throws IOException {
    this.options = options;
    founders = Ensemble.foundedBy(options.founders());
    standings = new StatusProtocol(options.credentials());
    standingPort =
        standings.serve(
            new InetSocketAddress(options.listen(), options.self().standingPort()), this::standing);
  }

  /** Returns at once. The keeper joins the others in the background. */
  public static EmbeddedServer start(EmbeddedServerOptions options) throws IOException {
    ServerTuning.applyToProcess(options);
    EmbeddedServer keeper = new EmbeddedServer(options);
    keeper.thread.start();
    return keeper;
  }

  /** Whether it has caught up with a quorum, or has learnt that it is no keeper any more. */
  public boolean isSettled() {
    return retired || standing().filter(s -> s.phase().compareTo(Phase.FOLLOWING) >= 0).isPresent();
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
    return standing().filter(s -> s.phase() == Phase.LEADING).isPresent();
  }

  private Optional<ServerStatus> standing() {
    return Optional.ofNullable(standing.get());
  }

  private void run() {
    try {
      while (!closed) {
        try (DataDirectory disk = openOrReplace()) {
          boolean vouched = disk.voucher(options.self()).holds();
          awaitRoom(disk);
          serve(disk, awaitAdmission(() -> disk.standing(Phase.WAITING), vouched));
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
          LOG.error("the keeper stopped, and will start again: {}", e.toString());
          LOG.debug("the keeper's failure", e);
          Thread.sleep(PAUSE_AFTER_FAILURE);
        }
      }
    } catch (InterruptedException e) {
      LOG.debug("the keeper was closed");
    }
  }

  private DataDirectory openOrReplace() throws IOException, InterruptedException {
    standing = () -> null;
    try {
      return DataDirectory.open(options.folder(), founders);
    } catch (IOException damage) {
      LOG.error("the keeper's disk is damaged: {}", damage.getMessage());
      awaitAdmission(() -> new ServerStatus(Phase.DAMAGED, 0, 0, founders, founders, 0), false);
      DataDirectory.setAside(options.folder());
      return DataDirectory.open(options.folder(), founders);
    }
  }

  /** Meanwhile it answers the others, who can't restart without its word. */
  private void awaitRoom(DataDirectory disk) throws IOException, InterruptedException {
    standing = () -> disk.standing(Phase.WAITING);
    while (Files.getFileStore(options.folder()).getUsableSpace() >> 20 < LEAST_FREE_MIB) {
      say("waits: " + options.folder() + " has less than " + LEAST_FREE_MIB + " MiB free");
      Thread.sleep(POLL);
    }
  }

  private RecoveryCheck awaitAdmission(Supplier<ServerStatus> own, boolean vouched)
      throws InterruptedException {
    standing = own;
    while (true) {
      RecoveryCheck comparison =
          standings.compare(options.self(), own.get(), options.founders()).vouchedIf(vouched);
      Ensemble ensemble = comparison.ensemble();
      boolean outsider = ensemble.idOf(options.self()).isEmpty();
      boolean wasRetired = retired;
      retired = outsider && options.enrolment().filter(e -> e.appliesTo(ensemble)).isEmpty();
      if (retired != wasRetired) {
        onRoleChange.run();
      }
      Optional<String> obstacle =
          outsider ? Optional.of("it is not among " + ensemble.addresses()) : comparison.obstacle();
      if (obstacle.isEmpty()) {
        return comparison;
      }
      say("waits: " + obstacle.get());
      Thread.sleep(retired ? POLL.multipliedBy(25) : POLL);
    }
  }

  private void serve(DataDirectory disk, RecoveryCheck comparison)
      throws IOException, InterruptedException {
    RestartMarker voucher = disk.voucher(options.self());
    long position = comparison.own().position();
    if (comparison.vouched()) {
      say("is at 0x%x, where its last life ended".formatted(position));
      voucher.issue();
    } else {
      say(
          "is at 0x%x, and needs a leader at 0x%x or later"
              .formatted(position, comparison.floor()));
      voucher.revoke();
    }
    disk.prepare(comparison);
    ServiceUtils.setSystemExitProcedure(
        code -> {
          IllegalStateException fatal = new IllegalStateException("ZooKeeper's error " + code);
          disk.fail(fatal);
          throw fatal;
        });
    GuardedQuorumPeer peer = new GuardedQuorumPeer(disk, standings, comparison);
    ServerTuning.apply(peer, options);
    try {
      peer.start();
      standing = peer::standing;
      watch(peer, disk);
    } finally {
      ServerStatus last = disk.standing(Phase.WAITING);
      standing = () -> last;
      peer.shutdown();
      peer.join(); // However long a hung disk takes: two servers must never share the folder.
    }
  }

  private void watch(GuardedQuorumPeer peer, DataDirectory disk)
      throws IOException, InterruptedException {
    for (int polls = 1; peer.isAlive() && disk.failure().isEmpty(); polls++) {
      ServerStatus now = peer.standing();
      if (now.committed().idOf(options.self()).isEmpty()) {
        throw new IOException("another node has taken its place");
      }
      say("is %s in epoch %d".formatted(now.phase(), disk.seal().currentEpoch()));
      disk.voucher(options.self()).renew();
      if (polls % POLLS_BETWEEN_PURGES == 0) {
        disk.purge();
      }
      Thread.sleep(POLL);
    }
    throw new IOException(disk.failure().map(Object::toString).orElse("ZooKeeper ended"));
  }

  private void say(String state) {
    if (!state.equals(lastSaid)) {
      LOG.info("the keeper {}", state);
      lastSaid = state;
    }
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    try {
      thread.join(STOP_WAIT);
      standingPort.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      LOG.debug("could not close the keeper's port", e);
    }
  }
}
