package io.cutcheck.cluster.coordination;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Collection;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.apache.zookeeper.client.HostProvider;

/**
 * Decides how long ZooKeeper's client pauses before it tries the next server.
 *
 * <p>A client that still has a session hurries: it leaves out ZooKeeper's pause after each round,
 * and keeps only the random one of up to a second, and on a keeper at first not even that. A client
 * without one waits longer the larger the cluster is, so that servers which are starting see the
 * same few attempts a second from any number of nodes.
 *
 * <p>A client with a session also passes over servers that do not answer at once, unless none does.
 * An attempt on a leader that is frozen, or whose machine has died, would cost a third of the
 * session, and outlast the election.
 *
 * <p>In a crowd it hurries only if its server has gone. One that hangs up and lives is in an
 * election, which the crowd's calls would hold up, and after which every session starts afresh.
 */
final class ReconnectBackoff implements HostProvider {
  private static final int MILLIS_A_NODE = 8;
  private static final int MILLIS_A_FAILURE = 250;
  private static final int LONGEST_MILLIS = 8000;
  private static final int HURRIED_MILLIS = 150;
  private static final int MOST_HURRIED = 20;
  private static final int PROBE_MILLIS = 250;
  private static final int LONE_SERVERS_ATTEMPT_MILLIS = 2000;

  private enum Reaction {
    NONE,
    ACCEPTS,
    ANSWERS
  }

  private final HostProvider servers;
  private final IntSupplier crowd;
  private final int sessionMillis;
  private final CountDownLatch ended = new CountDownLatch(1);
  private InetSocketAddress last;
  private int failures;
  private int hurried;
  private volatile boolean hasSession;
  private Runnable beforeReconnecting = () -> {};
  private boolean replacesPause;

  ReconnectBackoff(HostProvider servers, IntSupplier crowd, int sessionMillis) {
    this.servers = servers;
    this.crowd = crowd;
    this.sessionMillis = sessionMillis;
  }

  /** It runs before a session that has been connected tries another connection. */
  void beforeReconnecting(Runnable step) {
    beforeReconnecting = step;
  }

  /** For a real client, whose own pause an interrupt ends. Every write waits while it pauses. */
  void replaceClientsPause() {
    replacesPause = true;
  }

  @Override
  public InetSocketAddress next(long restMillis) {
    if (hasSession) {
      beforeReconnecting.run();
    }
    int nodes = crowd.getAsInt();
    boolean hurries = replacesPause && hasSession && nodes == 1 && hurried++ < MOST_HURRIED;
    long longest = hasSession ? longestPauseInSession(nodes) : longestPause(failures++, nodes);
    longest = hurries ? HURRIED_MILLIS : longest;
    try {
      ended.await(ThreadLocalRandom.current().nextLong(1 + longest), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    last = hasSession ? nextLively() : servers.next(0);
    if (hurries) {
      Thread.currentThread().interrupt();
    }
    return last;
  }

  private long longestPauseInSession(long nodes) {
    return nodes >= SessionLength.CROWD && probe(last) == Reaction.ANSWERS
        ? Math.min(MILLIS_A_NODE * nodes, sessionMillis / 3)
        : 0;
  }

  private InetSocketAddress nextLively() {
    InetSocketAddress perhapsBusy = null;
    InetSocketAddress server = servers.next(0);
    for (int tried = 0; tried < servers.size(); tried++) {
      Reaction reaction = probe(server);
      if (reaction == Reaction.ANSWERS) {
        return server;
      }
      if (reaction == Reaction.ACCEPTS && perhapsBusy == null) {
        perhapsBusy = server;
      }
      server = servers.next(0);
    }
    return perhapsBusy == null ? server : perhapsBusy;
  }

  /** A frozen server's kernel still accepts a caller, but only a live one hangs up in turn. */
  private static Reaction probe(InetSocketAddress server) {
    var probe = new Socket();
    try (probe) {
      probe.connect(server, PROBE_MILLIS);
      probe.setSoTimeout(PROBE_MILLIS);
      probe.shutdownOutput();
      probe.getInputStream().readNBytes(1);
      return Reaction.ANSWERS;
    } catch (IOException e) {
      return probe.isConnected() ? Reaction.ACCEPTS : Reaction.NONE;
    }
  }

  /** A node that has never joined can tell a crowd only by how often it is turned away. */
  private static long longestPause(long failures, long crowd) {
    long millis = crowd > 0 && failures > 0 ? MILLIS_A_NODE * crowd : MILLIS_A_FAILURE * failures;
    return Math.min(millis, LONGEST_MILLIS);
  }

  void end() {
    ended.countDown();
  }

  /**
   * An attempt gets the session's time divided by this. A fifth is short for a busy handshake. A
   * lone server must not get it all: with TLS the client can miss that one in an election has hung
   * up at once.
   */
  @Override
  public int size() {
    return servers.size() == 1
        ? Math.max(1, sessionMillis / LONE_SERVERS_ATTEMPT_MILLIS)
        : Math.min(3, servers.size());
  }

  @Override
  public void onConnected() {
    hasSession = true;
    hurried = 0;
    servers.onConnected();
  }

  @Override
  public boolean updateServerList(Collection<InetSocketAddress> all, InetSocketAddress current) {
    return servers.updateServerList(all, current);
  }
}
