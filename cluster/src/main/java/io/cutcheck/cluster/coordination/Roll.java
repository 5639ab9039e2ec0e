package io.cutcheck.cluster.coordination;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.CuratorEvent;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node on the roll of members, one ephemeral znode a session, and keeps {@link Members}
 * equal to that roll.
 *
 * <p>A node holds one persistent watch. A change costs it one small notice and no request, since
 * the znode's name is the whole record. The full list is read once a session, and after a broken
 * connection only if the roll has had more changes than were heard of.
 */
final class Roll implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Roll.class);
  private static final String PATH = "/members";
  private static final Duration RETRY = Duration.ofMillis(500);

  private final CuratorFramework curator;
  private final Members members;
  private final Watcher watcher = this::hear;
  private final Semaphore connected = new Semaphore(0);
  private final Thread thread = Thread.ofPlatform().name("roll").daemon().unstarted(this::run);
  private volatile Member self;
  private final AtomicInteger changesKnown = new AtomicInteger();
  private volatile boolean closed;

  Roll(CuratorFramework curator, Members members, Member self) {
    this.curator = curator;
    this.members = members;
    this.self = self;
    curator
        .getConnectionStateListenable()
        .addListener(
            (_, state) -> {
              LOG.info("ZooKeeper session: {}", state);
              if (state.isConnected()) {
                connected.release();
              }
            });
    thread.start();
  }

  Member self() {
    return self;
  }

  /** Whether the node is connected, and on the roll in its present session. */
  boolean isPresent() {
    try {
      return curator.getZookeeperClient().isConnected() && self.incarnation() == session();
    } catch (Exception e) {
      return false;
    }
  }

  private void run() {
    while (!closed) {
      try {
        connected.acquire();
        connected.drainPermits();
        while (!closed && !tryToCatchUp()) {
          Thread.sleep(RETRY);
        }
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  private boolean tryToCatchUp() throws InterruptedException {
    try {
      long session = session();
      if (session != self.incarnation()) {
        return session != 0 && join(self.inSession(session));
      }
      Stat roll = curator.checkExists().forPath(PATH);
      return roll.getCversion() == changesKnown.get() || relist();
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      LOG.debug("could not read the roll", e);
      return false;
    }
  }

  private boolean join(Member joining) throws Exception {
    try {
      curator
          .create()
          .creatingParentsIfNeeded()
          .withMode(CreateMode.EPHEMERAL)
          .forPath(path(joining), new byte[0]);
    } catch (KeeperException.NodeExistsException e) {
      LOG.debug("an earlier attempt to join had succeeded");
    }
    curator
        .watchers()
        .add()
        .withMode(AddWatchMode.PERSISTENT_RECURSIVE)
        .usingWatcher(watcher)
        .forPath(PATH);
    if (!relist() || session() != joining.incarnation()) {
      return false;
    }
    // The others need not wait for the session of this node's last life to expire.
    for (Member other : members.list()) {
      if (other.id().equals(joining.id()) && !other.equals(joining)) {
        curator.delete().quietly().forPath(path(other));
      }
    }
    self = joining;
    LOG.info("joined as {} among {} members", joining.id(), members.list().size());
    return true;
  }

  /** The list is taken in on ZooKeeper's event thread, and so in order with the notices. */
  private boolean relist() throws Exception {
    CompletableFuture<Boolean> listed = new CompletableFuture<>();
    curator
        .getChildren()
        .inBackground((_, answer) -> listed.complete(takeIn(answer)))
        .forPath(PATH);
    return listed.get(1, TimeUnit.MINUTES);
  }

  private boolean takeIn(CuratorEvent list) {
    if (list.getResultCode() != KeeperException.Code.OK.intValue()) {
      return false;
    }
    members.replace(list.getChildren());
    changesKnown.set(list.getStat().getCversion());
    return true;
  }

  private void hear(WatchedEvent event) {
    switch (event.getType()) {
      case NodeCreated -> members.add(ZKPaths.getNodeFromPath(event.getPath()));
      case NodeDeleted -> members.remove(ZKPaths.getNodeFromPath(event.getPath()));
      default -> {
        return;
      }
    }
    changesKnown.incrementAndGet();
  }

  private long session() throws Exception {
    return curator.getZookeeperClient().getZooKeeper().getSessionId();
  }

  private static String path(Member member) {
    return PATH + "/" + member.znodeName();
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
