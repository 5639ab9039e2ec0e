package io.cutcheck.cluster.zookeeper;

import io.cutcheck.cluster.zookeeper.ServerStatus.Phase;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Finds a server that has the same {@link History} as the others and yet other znodes, as an
 * earlier version may have left it. Each transaction has the digest of the leader's tree. ZooKeeper
 * only logs a difference, since there is one for a while after a snapshot that was sent under load.
 * So it counts here only for a transaction that is younger than any such snapshot.
 */
final class TreeComparison {
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final int POLLS_BETWEEN_A_LEADERS_SURVEYS = 5;
  private static final long UNBOUNDED = Long.MAX_VALUE;

  /** A server's tree, beside its leader's. */
  enum Tree {
    SAME,
    OTHER
  }

  private Tree tree;
  private boolean differs;

  /** Counts the times that a difference has ended, so that one is not taken for the next. */
  private long difference;

  private long snapshotsEndAt = UNBOUNDED;

  synchronized void applied(long zxid, boolean matches) {
    if (matches) {
      forget();
      tree = Tree.SAME;
    } else {
      differs = true;
      tree = zxid > snapshotsEndAt ? Tree.OTHER : null;
    }
  }

  /** The tree is replaced, or there is a new leader. */
  synchronized void forget() {
    difference += differs ? 1 : 0;
    differs = false;
    snapshotsEndAt = UNBOUNDED;
    tree = null;
  }

  /** Null while that is not known. */
  synchronized Tree tree() {
    return tree;
  }

  /** Returns once a majority has shown that this server's tree is the odd one. */
  void awaitBeingOutvoted(Supplier<ServerStatus> status, Function<ServerStatus, Survey> survey)
      throws InterruptedException {
    for (int polls = 1; ; polls++) {
      Thread.sleep(POLL);
      OptionalLong open = unboundedDifference();
      ServerStatus own = status.get();
      if (own.phase() == Phase.LEADING) {
        if (polls % POLLS_BETWEEN_A_LEADERS_SURVEYS == 0
            && own.tree() == Tree.SAME
            && survey.apply(own).mostOthersHave(Tree.OTHER)) {
          return;
        }
      } else if (own.serving() && open.isPresent()) {
        survey.apply(own).furthestWithLeader().ifPresent(zxid -> bound(open.getAsLong(), zxid));
      } else if (own.serving()
          && own.tree() == Tree.OTHER
          && survey.apply(own).mostOthersHave(Tree.SAME)) {
        return;
      }
    }
  }

  synchronized OptionalLong unboundedDifference() {
    return differs && snapshotsEndAt == UNBOUNDED
        ? OptionalLong.of(difference)
        : OptionalLong.empty();
  }

  /** No snapshot that came before this difference was seen can have a later transaction. */
  synchronized void bound(long seen, long zxid) {
    if (differs && seen == difference) {
      snapshotsEndAt = zxid;
    }
  }
}
