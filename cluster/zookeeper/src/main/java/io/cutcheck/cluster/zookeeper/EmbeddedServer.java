package io.cutcheck.cluster.zookeeper;

import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.zookeeper.ServerStatus.Phase;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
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
  private static final Duration POLL_WHILE_SERVING = Duration.ofMillis(500);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(2);
  private static final Duration STOP_WAIT = Duration.ofSeconds(10);
  private static final Duration PAUSE_BETWEEN_READINGS = Duration.ofSeconds(5);

  /** After so long a file that can't be read is given up, if the others work without it. */
  private static final Duration LASTING_READ_ERROR = Duration.ofMinutes(5);

  /** A server without a quorum announces itself this often. */
  private static final Duration ANNOUNCING = Duration.ofMillis(500);

  /** Blank servers listen for that so long, before they begin a history of their own. */
  private static final Duration LISTENING = ANNOUNCING.multipliedBy(4);

  /** Only so long after its own start does a founder go on without those that may be starting. */
  private static final Duration STRAGGLERS = Duration.ofSeconds(15);

  /** A {@code cluster init} that has been given up must leave no permission behind. */
  private static final Duration FOUNDING_ALLOWED = Duration.ofSeconds(3);

  /** Names the reconfiguration that has made it a server, so that a forgotten flag does nothing. */
  private static final String JOINED_BY = "joined-by";

  private static final int POLLS_BETWEEN_SURVEYS = 5;
  private static final long LEAST_FREE_MIB = 64;
  private static final int POLLS_BETWEEN_PURGES = 120;

  private final EmbeddedServerOptions options;
  private final Ensemble founders;
  private final Optional<Reconfiguration> pending;
  private final StatusProtocol statuses;
  private final ServerSocket statusPort;
  private final Thread thread =
      Thread.ofPlatform().name("zookeeper-server").daemon().unstarted(this::run);
  private final Thread announcer =
      Thread.ofPlatform().name("zookeeper-announcer").daemon().unstarted(this::announce);
  private final long started = System.nanoTime();
  private volatile boolean impatient;
  private volatile Supplier<ServerStatus> status = () -> null;

  /** As the ensemble spells it, which may not be as the flags do. */
  private volatile ServerAddress self;

  private volatile boolean retired;
  private volatile boolean everRetired;
  private volatile boolean candidate;
  private volatile Optional<String> mistake = Optional.empty();
  private volatile Runnable onRoleChange = () -> {};
  private volatile Long foundingAllowedAtNanos;
  private volatile boolean closed;
  private boolean hasServed;
  private String lastSaid = "";

  private EmbeddedServer(EmbeddedServerOptions options) throws IOException {
    this.options = options;
    self = options.self();
    founders = Ensemble.foundedBy(options.founders());
    pending = options.reconfiguration().filter(asked -> !hasJoinedBy(asked, options.folder()));
    candidate = pending.isPresent();
    statuses = new StatusProtocol(options.credentials());
    statusPort =
        statuses.serve(new InetSocketAddress(options.listen(), self.statusPort()), this::status);
  }

  /** Returns at once. The server joins the others in the background. */
  public static EmbeddedServer start(EmbeddedServerOptions options) throws IOException {
    ServerTuning.applyToProcess(options);
    keepHandlerOfErrors();
    EmbeddedServer server = new EmbeddedServer(options);
    server.thread.start();
    server.announcer.start();
    return server;
  }

  /** When this class of ZooKeeper's is first used, it has every thread's death merely logged. */
  private static synchronized void keepHandlerOfErrors() {
    Thread.UncaughtExceptionHandler own = Thread.getDefaultUncaughtExceptionHandler();
    try {
      MethodHandles.lookup().ensureInitialized(NIOServerCnxnFactory.class);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
    if (own != null) {
      Thread.setDefaultUncaughtExceptionHandler(own);
    }
  }

  private static boolean hasJoinedBy(Reconfiguration asked, Path folder) {
    try {
      return Files.readString(folder.resolve(JOINED_BY)).equals(asked.inWords());
    } catch (IOException never) {
      return false;
    }
  }

  private void noteHowItJoined() throws IOException {
    Path file = options.folder().resolve(JOINED_BY);
    if (!(options.reconfiguration().orElse(null) instanceof Reconfiguration done)) {
      Files.deleteIfExists(file);
    } else if (!hasJoinedBy(done, options.folder())) {
      DurableFiles.publish(
          Files.writeString(file.resolveSibling(JOINED_BY + ".new"), done.inWords()), file);
    }
  }

  /** The one that the flags ask for, unless an earlier process has carried it out. */
  public Optional<Reconfiguration> reconfiguration() {
    return pending;
  }

  /** Why it will never become the server that it was told to be. */
  public Optional<String> mistake() {
    return mistake;
  }

  /** Whether it has caught up with a quorum, or has learnt that it is no server any more. */
  public boolean isSettled() {
    return retired && mistake.isEmpty() || status().filter(ServerStatus::serving).isPresent();
  }

  /** Whether it has learnt that another server has taken its place. */
  public boolean isRetired() {
    return retired;
  }

  /** Whether it has asked to become a server, and is not yet known to be one. */
  public boolean isCandidate() {
    return candidate && !retired;
  }

  /**
   * The listener hears when {@link #isRetired} or {@link #isCandidate} changes. It must not block.
   */
  public void onRoleChange(Runnable listener) {
    onRoleChange = listener;
  }

  public ServerAddress address() {
    return self;
  }

  public boolean isLeader() {
    return status().filter(s -> s.phase() == Phase.LEADING).isPresent();
  }

  /** Whether a silent leader is given up in half the usual time. */
  public void setImpatient(boolean value) {
    impatient = value;
  }

  private Optional<ServerStatus> status() {
    return Optional.ofNullable(status.get()).map(this::withOperatorsWord);
  }

  /** For the next seconds, a majority of blank servers may start without the rest. */
  public void allowFounding() {
    foundingAllowedAtNanos = System.nanoTime();
  }

  private ServerStatus withOperatorsWord(ServerStatus own) {
    return foundingAllowedAtNanos instanceof Long at
            && !hasPassed(FOUNDING_ALLOWED, at)
            && hasPassed(STRAGGLERS, started)
        ? own.asFounding()
        : own;
  }

  private void run() {
    try {
      while (!closed) {
        try {
          serveUntilFoundForeign();
          Path aside = DataDirectory.setAside(options.folder(), "foreign");
          LOG.error(
              "the ZooKeeper server's disk is of another history than the cluster's, and is kept in"
                  + " {}",
              aside);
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

  private void serveUntilFoundForeign() throws IOException, InterruptedException {
    try (DataDirectory disk = openOrReplace()) {
      if (disk.marker(options.self()).holds()) {
        disk.setCurrent();
      }
      awaitRoom(disk);
      while (true) {
        EnsembleSurvey survey = survey(disk.status(Phase.WAITING));
        if (survey.mustGiveWay()) {
          return;
        }
        if (admits(survey)) {
          serve(disk, survey.check());
          return;
        }
      }
    }
  }

  private DataDirectory openOrReplace() throws IOException, InterruptedException {
    ServerStatus damaged = ServerStatus.blank(Phase.DAMAGED, founders);
    long began = System.nanoTime();
    boolean replaceable = false;
    String lastFailure = "";
    status = () -> null;
    while (true) {
      try {
        return DataDirectory.open(options.folder(), founders);
      } catch (DamagedDisk damage) {
        status = () -> damaged;
        if (!damage.getMessage().equals(lastFailure)) {
          LOG.error("the ZooKeeper server's disk is damaged: {}", damage.getMessage());
          lastFailure = damage.getMessage();
        } else if (replaceable) {
          DataDirectory.setAsideDamaged(options.folder());
          continue;
        }
        began = System.nanoTime();
        replaceable = false;
        while (!replaceable && !hasPassed(PAUSE_BETWEEN_READINGS, began)) {
          replaceable = admits(survey(damaged));
        }
      } catch (IOException e) {
        status = () -> null; // The disk may have writes that no other has, so it is no blank one.
        replaceable = false;
        say("waits: it can't read its folder: " + e);
        if (hasPassed(LASTING_READ_ERROR, began) && survey(damaged).othersWork()) {
          Path aside = DataDirectory.setAside(options.folder(), "unreadable");
          LOG.error("the ZooKeeper server has given up its folder, which is kept in {}", aside);
          began = System.nanoTime();
        }
        Thread.sleep(PAUSE_AFTER_FAILURE);
      }
    }
  }

  private static boolean hasPassed(Duration time, long sinceNanos) {
    return System.nanoTime() - sinceNanos > time.toNanos();
  }

  /** Meanwhile it answers the others, who can't restart without its word. */
  private void awaitRoom(DataDirectory disk) throws IOException, InterruptedException {
    status = () -> disk.status(Phase.WAITING);
    while (Files.getFileStore(options.folder()).getUsableSpace() >> 20 < LEAST_FREE_MIB) {
      say("waits: " + options.folder() + " has less than " + LEAST_FREE_MIB + " MiB free");
      Thread.sleep(POLL);
    }
  }

  private EnsembleSurvey survey(ServerStatus own) {
    Set<ServerAddress> known = new HashSet<>(options.founders());
    if (!founders.hasOneServer()) {
      known.addAll(statuses.callers());
    }
    known.remove(options.self());
    return statuses.survey(self, withOperatorsWord(own), founders, known);
  }

  /** If the server may not start yet, this says why and pauses. */
  private boolean admits(EnsembleSurvey survey) throws InterruptedException {
    RecoveryCheck check = survey.check();
    Ensemble ensemble = check.ensemble();
    boolean outsider = !ensemble.has(self);
    if (outsider && otherNameIn(ensemble).orElse(null) instanceof ServerAddress name) {
      self = name;
      return false;
    }
    boolean wasRetired = retired;
    // Not on this disk's word alone, which may be another cluster's.
    boolean confirmed = retired || check.others().values().stream().anyMatch(s -> !s.blank());
    Optional<Reconfiguration> asked = pending.filter(_ -> !hasServed);
    boolean joining = asked.filter(it -> it.appliesTo(ensemble)).isPresent();
    // One whose disk is not blank has been a server, perhaps under a version that noted nothing.
    mistake =
        asked
            .filter(_ -> outsider && confirmed && !joining && check.own().blank())
            .flatMap(Reconfiguration::replaced)
            .map(
                old ->
                    "--replace-keeper names %s, but the ZooKeeper servers are %s. Correct or drop the flag"
                        .formatted(old, ensemble.addresses()));
    retired = outsider && confirmed && !joining;
    everRetired |= retired;
    boolean wasCandidate = candidate;
    candidate = wasCandidate && outsider;
    if (retired != wasRetired || candidate != wasCandidate) {
      onRoleChange.run();
    }
    Optional<String> obstacle =
        outsider
            ? Optional.of("it is not among " + ensemble.addresses())
            : survey.obstacle().or(check::obstacle).or(() -> listening(check));
    if (obstacle.isPresent()) {
      say("waits: " + obstacle.get());
      Thread.sleep(retired ? POLL.multipliedBy(25) : POLL);
    }
    return obstacle.isEmpty();
  }

  /** Only one process can listen there, so that server is this one. */
  private Optional<ServerAddress> otherNameIn(Ensemble ensemble) {
    return ensemble.addresses().stream()
        .filter(server -> !ensemble.hasOneServer() && server.port() == self.port())
        .filter(server -> server.reaches(options.listen()))
        .findFirst();
  }

  /** Servers that were added later may still have the catalog, though --keepers lacks them. */
  private Optional<String> listening(RecoveryCheck check) {
    boolean first =
        check.founds() && check.others().values().stream().noneMatch(ServerStatus::running);
    return first && !founders.hasOneServer() && !hasPassed(LISTENING, started)
        ? Optional.of("all disks are blank, so it listens for servers that --keepers lacks")
        : Optional.empty();
  }

  /** One that was replaced keeps quiet: its old catalog is no use to blank servers. */
  private void announce() {
    try {
      while (!closed) {
        Thread.sleep(ANNOUNCING);
        try {
          status()
              .filter(own -> !own.serving() && !own.blank() && !everRetired)
              .filter(own -> own.committed().has(self))
              .ifPresent(own -> statuses.announce(self, own.committed()));
        } catch (OutOfMemoryError passing) {
          Thread.sleep(ANNOUNCING);
        }
      }
    } catch (InterruptedException e) {
      LOG.debug("the ZooKeeper server was closed");
    }
  }

  /** Returns only if the disk turns out to be of another history. */
  private void serve(DataDirectory disk, RecoveryCheck check)
      throws IOException, InterruptedException {
    everRetired = false;
    hasServed = true;
    RestartMarker marker = disk.marker(options.self());
    long position = check.own().position();
    if (check.provenCurrent()) {
      say("is at 0x%x, where its last life ended".formatted(position));
      marker.issue();
    } else {
      say("is at 0x%x, and needs a leader at 0x%x or later".formatted(position, check.floor()));
      marker.revokeWithId();
    }
    disk.prepare(check);
    noteHowItJoined();
    ServiceUtils.setSystemExitProcedure(
        code -> {
          IllegalStateException fatal = new IllegalStateException("ZooKeeper's error " + code);
          disk.fail(fatal);
          throw fatal;
        });
    GuardedQuorumPeer peer = new GuardedQuorumPeer(disk, statuses, founders, check);
    ServerTuning.apply(peer, options);
    try {
      peer.start();
      status = peer::status;
      watchDespiteFullHeap(peer, disk);
    } finally {
      ServerStatus last = disk.status(Phase.WAITING);
      status = () -> last;
      peer.shutdown();
      peer.join(); // However long a hung disk takes: two servers must never share the folder.
    }
  }

  /** Most shortages are another thread's, and have not touched the server. */
  private void watchDespiteFullHeap(GuardedQuorumPeer peer, DataDirectory disk)
      throws IOException, InterruptedException {
    while (true) {
      try {
        watch(peer, disk);
        return;
      } catch (OutOfMemoryError passing) {
        Thread.sleep(PAUSE_AFTER_FAILURE);
      }
    }
  }

  private void watch(GuardedQuorumPeer peer, DataDirectory disk)
      throws IOException, InterruptedException {
    int pollsWithoutQuorum = 0;
    for (int polls = 1; peer.isAlive() && disk.failure().isEmpty(); polls++) {
      peer.setImpatient(impatient);
      ServerStatus now = peer.status();
      if (!now.committed().has(self)) {
        throw new IOException("another node has taken its place");
      }
      // The cluster may have gone on with another history while this server was cut off.
      pollsWithoutQuorum = now.serving() ? 0 : pollsWithoutQuorum + 1;
      if (!now.serving()
          && pollsWithoutQuorum % POLLS_BETWEEN_SURVEYS == 0
          && survey(now).isForeign()) {
        throw new IOException("its disk seems to be of another history than the cluster's");
      }
      say("is %s in epoch %d".formatted(now.phase(), disk.epochs().currentEpoch()));
      disk.marker(options.self()).renew();
      if (polls % POLLS_BETWEEN_PURGES == 0) {
        disk.purge();
      }
      Thread.sleep(now.serving() ? POLL_WHILE_SERVING : POLL);
    }
    if (!disk.isForeign()) {
      throw new IOException(disk.failure().map(Object::toString).orElse("ZooKeeper ended"));
    }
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
    announcer.interrupt();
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
