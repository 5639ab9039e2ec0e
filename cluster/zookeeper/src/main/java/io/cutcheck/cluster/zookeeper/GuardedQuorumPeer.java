package io.cutcheck.cluster.zookeeper;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.Optional;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.apache.zookeeper.server.quorum.flexible.QuorumVerifier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * ZooKeeper's server, with four changes. It accepts the result of an election only if the winner's
 * disk is of its own {@link ServerHistory} and, until it has caught up once, has reached the floor
 * of a {@link RecoveryCheck}. As a leader it marks that history, and ends all sessions if it may
 * lack writes. And it keeps its epochs and ensemble in the {@link EpochFile}.
 */
final class GuardedQuorumPeer extends QuorumPeer {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedQuorumPeer.class);

  private static final Duration SETTLED_AFTER = Duration.ofMinutes(1);

  private final DataDirectory disk;
  private final StatusProtocol statuses;
  private final Ensemble founders;
  private volatile RecoveryCheck check;
  private volatile boolean wantsSnapshot;
  private volatile long broadcastAtNanos;

  /**
   * Whether this leader is known to lack no committed write. Only the peer's own thread uses it.
   */
  private boolean whole;

  /** Those that this leader has not renewed. Only the peer's own thread uses it. */
  private Optional<SessionEnder> doubted = Optional.empty();

  GuardedQuorumPeer(
      DataDirectory disk, StatusProtocol statuses, Ensemble founders, RecoveryCheck check)
      throws IOException {
    this.disk = disk;
    this.statuses = statuses;
    this.founders = founders;
    this.check = check;
    setDaemon(true);
    setMyid(check.ensemble().idOf(check.self()).orElseThrow());
    setTxnFactory(disk.log());
    setZKDatabase(disk.database());
    super.setQuorumVerifier(disk.epochs().committed().verifier(), false);
    super.setLastSeenQuorumVerifier(disk.epochs().proposed().verifier(), false);
  }

  ServerStatus status() {
    if (getZabState() != ZabState.BROADCAST) {
      return disk.status(ServerStatus.Phase.JOINING);
    }
    return disk.status(leader != null ? ServerStatus.Phase.LEADING : ServerStatus.Phase.FOLLOWING);
  }

  @Override
  protected Election makeLEStrategy() {
    Election election = super.makeLEStrategy();
    return new Election() {
      @Override
      public Vote lookForLeader() throws InterruptedException {
        Vote winner = election.lookForLeader();
        if (winner == null || disk.failure().isEmpty() && accepts(winner.getId())) {
          return winner;
        }
        Thread.sleep(getTickTime());
        throw new IllegalStateException("refused the winner"); // ZooKeeper holds another election.
      }

      @Override
      public void shutdown() {
        election.shutdown();
      }
    };
  }

  private boolean accepts(long winner) {
    Ensemble known = disk.epochs().proposed();
    Optional<ServerStatus> status =
        winner == getMyId()
            ? Optional.of(status())
            : Optional.ofNullable(known.servers().get(winner))
                .or(() -> Optional.ofNullable(disk.epochs().committed().servers().get(winner)))
                .flatMap(statuses::ask);
    if (status.isEmpty() || status.get().contradicts(status())) {
      LOG.warn(
          "ZooKeeper server {} won an election, but {}",
          winner,
          status.isEmpty() ? "does not answer" : "its disk is of another history");
      return false;
    }
    if (disk.isCurrent() || check.admits(status.get())) {
      wantsSnapshot = !disk.isCurrent() && status().endsBeforeTheMarksOf(status.get());
      return true;
    }
    LOG.warn(
        "ZooKeeper server {} won an election, but may lack writes up to 0x{}",
        winner,
        Long.toHexString(check.floor()));
    // The floor may have been an uncommitted tail that is gone by now. Any full comparison will do.
    EnsembleSurvey again = statuses.survey(check.self(), status(), founders, known.addresses());
    if (again.obstacle().isEmpty() && again.check().heardEnough()) {
      check = again.check();
    }
    return false;
  }

  /**
   * In an election ZooKeeper takes over any later list of servers that a vote carries, and the
   * voter may be of another history. Only such a list comes with no restart of the election.
   */
  @Override
  public boolean processReconfig(QuorumVerifier next, Long leaderId, Long zxid, boolean restart) {
    return (restart || isOfThisHistory(Ensemble.of(next)))
        && super.processReconfig(next, leaderId, zxid, restart);
  }

  private boolean isOfThisHistory(Ensemble next) {
    ServerStatus own = status();
    // The founders' list gets its first version from the first leader.
    boolean founding = own.committed().equals(new Ensemble(0, next.servers()));
    return founding
        || next.equals(own.proposed())
        || statuses.survey(check.self(), own, founders, next.addresses()).knowsOf(next);
  }

  /**
   * A disk from before the first mark can't show whose it is, and a leader would add its writes to
   * any tree with a zxid that it knows. A follower that claims to have nothing gets the whole tree.
   */
  @Override
  public long getLastLoggedZxid() {
    long zxid = super.getLastLoggedZxid();
    return wantsSnapshot && getZabState() == ZabState.DISCOVERY ? 0 : zxid;
  }

  /**
   * A new leader would first write a snapshot, and with a full catalog all would wait seconds for
   * it. Its logs hold the same, and the regular snapshots are written by another thread.
   */
  @Override
  protected Leader makeLeader(FileTxnSnapLog log) throws IOException {
    setSyncLimit(ServerTuning.SILENCE_TICKS);
    Leader elected =
        new Leader(
            this,
            new LeaderZooKeeperServer(log, this, disk.database()) {
              @Override
              public File takeSnapshot() throws IOException {
                return Thread.currentThread() == GuardedQuorumPeer.this
                    ? null
                    : super.takeSnapshot();
              }

              /** No follower serves before this returns. */
              @Override
              public synchronized void startup() {
                super.startup();
                doubted = whole ? Optional.empty() : Optional.of(new SessionEnder(this));
                doubted.ifPresent(SessionEnder::refuseRenewal);
              }
            });
    // Callers wait meanwhile. Once it takes them, it cuts their logs to fit its own.
    whole = !disk.lastLeaderLeftNoMark() && mostAreCurrent();
    return elected;
  }

  @Override
  protected Follower makeFollower(FileTxnSnapLog log) throws IOException {
    setSyncLimit(ServerTuning.LEADERS_SILENCE_TICKS);
    return super.makeFollower(log);
  }

  /** Not within a minute of an election, so that a wrong guess is not repeated. */
  void setImpatient(boolean impatient) {
    if (getZabState() == ZabState.BROADCAST
        && follower instanceof Follower following
        && following.getSocket() instanceof Socket toLeader) {
      boolean isSettled = System.nanoTime() - broadcastAtNanos > SETTLED_AFTER.toNanos();
      int usual = ServerTuning.LEADERS_SILENCE_TICKS * getTickTime();
      try {
        toLeader.setSoTimeout(impatient && isSettled ? usual / 2 : usual);
      } catch (SocketException closed) {
        LOG.debug("an election has begun", closed);
      }
    }
  }

  private boolean mostAreCurrent() {
    ServerStatus own = status();
    try {
      return SessionEnder.mostAreCurrent(
          own,
          Math.max(own.position(), super.getLastLoggedZxid()),
          server -> server.equals(check.self()) ? Optional.of(own) : statuses.ask(server));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /**
   * ZooKeeper greets one caller of the election port at a time, so each that says nothing stalls it
   * for 5 s. Told that there is SASL, it greets them side by side, and changes nothing else.
   */
  @Override
  public QuorumCnxManager createCnxnManager() {
    return new QuorumCnxManager(
        this,
        getMyId(),
        getView(),
        new NullQuorumAuthServer(),
        new NullQuorumAuthLearner(),
        getTickTime() * getSyncLimit(),
        getQuorumListenOnAllIPs(),
        ServerTuning.SILENT_CALLERS,
        isSslQuorum());
  }

  @Override
  public void setZabState(ZabState state) {
    if (state == ZabState.BROADCAST && !disk.isCurrent()) {
      disk.setCurrent();
      try {
        disk.marker(check.self()).issue();
      } catch (IOException e) {
        disk.fail(e);
      }
    }
    if (state == ZabState.BROADCAST && leader != null) {
      doubted.ifPresent(SessionEnder::end);
      HistoryWriter.mark(getActiveServer(), Duration.ofMillis(getTickTime()));
    }
    broadcastAtNanos = System.nanoTime();
    super.setZabState(state);
  }

  @Override
  public int getInitLimit() {
    return ServerTuning.catchUpTicks(Math.max(check.znodes(), disk.database().getNodeCount()));
  }

  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    disk.updateEpochs(epochs -> epochs.inEpoch(epoch, disk.log().syncedZxid()));
    super.setCurrentEpoch(epoch);
  }

  @Override
  public void setAcceptedEpoch(long epoch) throws IOException {
    disk.updateEpochs(epochs -> epochs.accepting(epoch));
    super.setAcceptedEpoch(epoch);
  }

  @Override
  public QuorumVerifier setQuorumVerifier(QuorumVerifier verifier, boolean writeToDisk) {
    QuorumVerifier previous = super.setQuorumVerifier(verifier, false);
    saveEnsembles();
    return previous;
  }

  @Override
  public void setLastSeenQuorumVerifier(QuorumVerifier verifier, boolean writeToDisk) {
    super.setLastSeenQuorumVerifier(verifier, false);
    saveEnsembles();
  }

  private void saveEnsembles() {
    Ensemble committed = Ensemble.of(getQuorumVerifier());
    Ensemble proposed = Ensemble.of(getLastSeenQuorumVerifier());
    try {
      disk.updateEpochs(epochs -> epochs.among(epochs.committed().orNewer(committed), proposed));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
