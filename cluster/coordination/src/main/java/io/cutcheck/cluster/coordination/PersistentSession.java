package io.cutcheck.cluster.coordination;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.apache.zookeeper.Testable;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.StaticHostProvider;
import org.apache.zookeeper.client.ZKClientConfig;

/**
 * ZooKeeper's client, set to keep its session through an election. A lost session makes a healthy
 * node look dead, and one slow election would do that to all nodes at once.
 *
 * <p>With an external ensemble it ends with its first connection instead. Such servers may have
 * lost writes and kept the session, and no client can tell that from an election.
 */
@SuppressWarnings("try") // ZooKeeper's own close() may be interrupted.
final class PersistentSession extends ZooKeeper {
  private static final int PASSWORD_BYTES = 16;

  private final ReconnectBackoff backoff;

  /** {@code crowd} tells how many nodes may be reconnecting too, or 0 if that is not known. */
  PersistentSession(
      String ensemble,
      int timeoutMillis,
      Watcher watcher,
      ZKClientConfig config,
      IntSupplier crowd,
      boolean external,
      long id,
      byte[] password)
      throws IOException {
    var servers = new StaticHostProvider(new ConnectStringParser(ensemble).getServerAddresses());
    var paced = new ReconnectBackoff(servers, crowd, timeoutMillis);

    var real = new CompletableFuture<Testable>();
    if (external) {
      paced.beforeReconnecting(() -> real.join().injectSessionExpiration());
    } else {
      paced.replaceClientsPause();
    }
    backoff = paced;
    super(ensemble, timeoutMillis, withoutFarewell(watcher), id, password, false, paced, config);
    real.complete(super.getTestable());
  }

  /** What a new session shows. */
  static byte[] noPassword() {
    return new byte[PASSWORD_BYTES];
  }

  /**
   * Curator has one watcher for all its sessions. If the last one's farewell came after the next
   * had connected, it would count as disconnected for good.
   */
  private static Watcher withoutFarewell(Watcher watcher) {
    return event -> {
      if (event.getState() != KeeperState.Closed) {
        watcher.process(event);
      }
    };
  }

  /**
   * Curator ends a session through this when it believes that it has been suspended for too long.
   * It can believe so of a session that is connected, and is then told again that it is. One that
   * isn't may yet be renewed by a new leader: ZooKeeper's client has its own limit, a third longer,
   * so the matter is left to that.
   */
  @Override
  public Testable getTestable() {
    Testable real = super.getTestable();
    return new Testable() {
      @Override
      public void injectSessionExpiration() {
        if (getState().isConnected()) {
          queueEvent(new WatchedEvent(EventType.None, KeeperState.SyncConnected, null));
        }
      }

      @Override
      public void queueEvent(WatchedEvent event) {
        real.queueEvent(event);
      }
    };
  }

  /** The servers are not told, so its znodes stay until the next session can replace them. */
  void giveUp() {
    backoff.end();
    // As in any expiry. Curator would else note the disconnection after opening the next session.
    super.getTestable()
        .queueEvent(new WatchedEvent(EventType.None, KeeperState.Disconnected, null));
    super.getTestable().injectSessionExpiration();
  }

  @Override
  public synchronized void close() throws InterruptedException {
    backoff.end();
    super.close();
  }
}
