package io.cutcheck.cluster.coordination;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Gives a node a longer session once it finds itself in a crowd.
 *
 * <p>ZooKeeper's client leaves a silent server after two thirds of its session. The last third must
 * do for a handshake with another, to which hundreds turn in the same seconds. A session's length
 * is fixed at its start, when the node knows no members, so the node has to open another.
 */
public final class SessionLength {
  static final int CROWD = 100;

  private static final Duration IN_A_CROWD = Duration.ofSeconds(18);
  private static final int MEMBERS_RENEW_WITHIN_MILLIS = 20_000;

  private final boolean fixed;
  private Duration timeout;
  private Runnable giveUpSession = () -> {};
  private boolean renewalIsDue;

  /** With an external ensemble a session ends with its connection, however long it is. */
  SessionLength(CoordinationOptions options) {
    fixed = options.externalEnsemble();
    timeout = options.sessionTimeout();
  }

  /** The session timeout of so many members. */
  public static Duration among(int members, Duration usual) {
    return members >= CROWD && usual.compareTo(IN_A_CROWD) < 0 ? IN_A_CROWD : usual;
  }

  /** Opens a session of the given length. */
  interface Opener {
    PersistentSession open(Duration timeout) throws IOException;
  }

  synchronized PersistentSession open(Opener opener) throws IOException {
    PersistentSession session = opener.open(timeout);
    giveUpSession = session::giveUp;
    return session;
  }

  /** Whether it has given up a session that was too short for so many. Curator opens the next. */
  synchronized boolean renewFor(int members) {
    if (!isTooShortFor(members)) {
      return false;
    }
    timeout = among(members, timeout);
    giveUpSession.run();
    return true;
  }

  /** For a node that is a member already. All of those hear the same news, so they take turns. */
  synchronized void renewSoonFor(int members) {
    if (!renewalIsDue && isTooShortFor(members)) {
      renewalIsDue = true;
      int millis = ThreadLocalRandom.current().nextInt(MEMBERS_RENEW_WITHIN_MILLIS);
      CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS)
          .execute(() -> renewFor(members));
    }
  }

  private boolean isTooShortFor(int members) {
    return !fixed && !among(members, timeout).equals(timeout);
  }
}
