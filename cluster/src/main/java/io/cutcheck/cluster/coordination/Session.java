package io.cutcheck.cluster.coordination;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import org.apache.zookeeper.Testable;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.HostProvider;
import org.apache.zookeeper.client.StaticHostProvider;
import org.apache.zookeeper.client.ZKClientConfig;

/**
 * ZooKeeper's client, set to keep its session through an election. A lost session makes a healthy
 * node look dead, and one slow election would do that to all nodes at once.
 */
@SuppressWarnings("try") // ZooKeeper's own close() may be interrupted.
final class Session extends ZooKeeper {
  Session(String ensemble, int timeoutMillis, Watcher watcher, ZKClientConfig config)
      throws IOException {
    var servers = new StaticHostProvider(new ConnectStringParser(ensemble).getServerAddresses());
    super(ensemble, timeoutMillis, watcher, false, new Eager(servers), config);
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

  /** Leaves out the second's rest after each round. Every attempt still follows a random pause. */
  private record Eager(HostProvider servers) implements HostProvider {
    @Override
    public InetSocketAddress next(long restMillis) {
      return servers.next(0);
    }

    /**
     * An attempt gets the session's time divided by this. A fifth is short for a busy handshake.
     */
    @Override
    public int size() {
      return Math.min(3, servers.size());
    }

    @Override
    public void onConnected() {
      servers.onConnected();
    }

    @Override
    public boolean updateServerList(Collection<InetSocketAddress> all, InetSocketAddress current) {
      return servers.updateServerList(all, current);
    }
  }
}
