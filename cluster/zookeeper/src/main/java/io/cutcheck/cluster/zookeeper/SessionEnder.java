package io.cutcheck.cluster.zookeeper;

import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends all sessions where the tree may not be the one that their clients had. A keeper asks the
 * archive what follows the head only in a new session, and not after each election.
 */
final class SessionEnder {
  private static final Logger LOG = LoggerFactory.getLogger(SessionEnder.class);

  /** Followers wait 10 s for their leader to start. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(6);

  private final ZooKeeperServer server;
  private final Set<Long> sessions;

  /** For the sessions that the tree has now. */
  SessionEnder(ZooKeeperServer server) {
    this.server = server;
    // Not getSessions(), which has only those that own a znode.
    sessions = Set.copyOf(server.getZKDatabase().getSessionWithTimeOuts().keySet());
  }

  /**
   * Whether most servers know that their disks have all that they have acknowledged, and have
   * nothing that the leader lacks, so that no committed write can be missing. It waits for a silent
   * server only if that decides it.
   *
   * @param leader one that has not begun its epoch, and so has changed no disk
   * @param end the position at which its history ends
   */
  static boolean mostAreCurrent(
      ServerStatus leader, long end, Function<ServerAddress, Optional<ServerStatus>> ask)
      throws InterruptedException {
    Ensemble ensemble = leader.committed();
    record Answer(ServerAddress server, boolean current) {}
    var answers = new LinkedBlockingQueue<Answer>();
    for (ServerAddress server : ensemble.addresses()) {
      Runnable question =
          () -> {
            boolean current = false;
            try {
              // Twice, since a server may be slow while all clients call it.
              current =
                  ask.apply(server)
                      .or(() -> ask.apply(server))
                      .filter(ServerStatus::current)
                      .filter(other -> other.position() <= end && !other.contradicts(leader))
                      .isPresent();
            } finally {
              answers.add(new Answer(server, current));
            }
          };
      Thread.ofPlatform().name("zookeeper-question").daemon().start(question);
    }
    var sure = new HashSet<ServerAddress>();
    var possible = new HashSet<>(ensemble.addresses());
    long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
    while (!ensemble.hasMajorityIn(sure)
        && ensemble.hasMajorityIn(possible)
        && answers.poll(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)
            instanceof Answer answer) {
      if (answer.current()) {
        sure.add(answer.server());
      } else {
        possible.remove(answer.server());
      }
    }
    return ensemble.hasMajorityIn(sure);
  }

  /** For a leader that takes no requests yet: no client gets one of these sessions back. */
  void refuseRenewal() {
    if (!sessions.isEmpty()) {
      LOG.warn("most ZooKeeper servers' disks may be old, so all sessions end");
    }
    sessions.forEach(server.getSessionTracker()::setSessionClosing);
  }

  void end() {
    sessions.forEach(server::expire);
  }
}
