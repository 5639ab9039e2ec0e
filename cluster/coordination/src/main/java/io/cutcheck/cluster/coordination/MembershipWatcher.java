package io.cutcheck.cluster.coordination;

import io.cutcheck.cluster.common.FatalErrors;
import io.cutcheck.cluster.peer.Member;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.BackgroundPathable;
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
 * Registers this node as a member, with one ephemeral znode a session, and keeps the {@link
 * MemberList} current at a cost that does not grow with the cluster.
 *
 * <p>A node holds one persistent watch. A change costs it one small notification and no request,
 * since the znode's name is the whole record. The full list is read once a session, and again only
 * if there were more changes than notifications. In a storm of changes, as when a thousand nodes
 * start, the node drops its watch and polls the list instead, less often the longer the list is.
 * The keepers are few, and always keep theirs.
 */
final class MembershipWatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipWatcher.class);
  private static final String PATH = "/members";
  private static final Duration RETRY = Duration.ofMillis(500);
  private static final int MOST_NOTICES_A_SECOND = 16;

  /** To all nodes together. */
  private static final int CLUSTERS_NOTICES_A_SECOND = 1500;

  private static final int STORM_POLL_MILLIS_A_MEMBER = 5;

  private final CuratorFramework curator;
  private final SessionLength length;
  private final MemberList members;
  private final Watcher watcher = this::hear;
  private final Semaphore wakeUps = new Semaphore(0);
  private final AtomicInteger changesKnown = new AtomicInteger();
  private final Thread thread =
      Thread.ofPlatform()
          .name("membership")
          .daemon()
          .uncaughtExceptionHandler(FatalErrors::lost)
          .unstarted(this::run);
  private final BooleanSupplier runsServer;
  private volatile Member self;
  private volatile boolean wanted;
  private volatile boolean listed;
  private volatile boolean storm;
  private volatile boolean closed;
  private volatile boolean rootless;
  private boolean watching;
  private long secondBeganNanos = System.nanoTime();
  private int noticesThisSecond;

  MembershipWatcher(
      CuratorFramework curator,
      SessionLength length,
      MemberList members,
      Member self,
      BooleanSupplier runsServer) {
    this.runsServer = runsServer;
    this.curator = curator;
    this.length = length;
    this.members = members;
    this.self = self;
    curator
        .getConnectionStateListenable()
        .addListener(
            (_, state) -> {
              LOG.info("ZooKeeper session: {}", state);
              if (state.isConnected()) {
                wakeUps.release();
              }
            });
    members.onDeparture(
        member -> {
          if (member.id().equals(self.id())) {
            wakeUps.release();
          }
        });
    members.onChange(() -> length.renewSoonFor(members.size()));
    thread.start();
  }

  /** Joins again if this node has become, or has ceased to be, a ZooKeeper server. */
  void refresh() {
    wakeUps.release();
  }

  /** Joins or leaves in the background. The session goes on either way. */
  void setMember(boolean member) {
    wanted = member;
    wakeUps.release();
  }

  /** Whether the others may still count this node as a member. */
  boolean isListed() {
    return listed;
  }

  /** Whether the last attempt to join found no znode above those that it would make. */
  boolean isRootless() {
    return rootless;
  }

  Member self() {
    return self;
  }

  /** Whether the node is connected, and a member in its present session. */
  boolean isPresent() {
    try {
      return wanted
          && listed
          && curator.getZookeeperClient().isConnected()
          && self.incarnation() == session();
    } catch (Exception e) {
      return false;
    }
  }

  /** Whether the session is still this one. An election does not end it. */
  boolean isInSession(long session) {
    try {
      return session() == session;
    } catch (Exception e) {
      return false;
    }
  }

  private void run() {
    try {
      while (!closed) {
        wakeUps.acquire();
        wakeUps.drainPermits();
        while (!closed && !tryToCatchUp()) {
          long spread = 1 + (storm ? 2L * STORM_POLL_MILLIS_A_MEMBER * members.list().size() : 0);
          long millis = RETRY.toMillis() + ThreadLocalRandom.current().nextLong(spread);
          wakeUps.tryAcquire(millis, TimeUnit.MILLISECONDS);
        }
      }
    } catch (InterruptedException e) {
      LOG.debug("the membership watcher was closed");
    }
  }

  /** True if the members are current, and the watch will keep them so. */
  private boolean tryToCatchUp() throws InterruptedException {
    try {
      if (!wanted) {
        leave();
        return true;
      }
      long session = session();
      Member current = self.inSession(session, runsServer.getAsBoolean());
      boolean absent = !listed || !current.equals(self) || nameIsVacant();
      if (session == 0 || absent && !join(current)) {
        return false;
      }
      if (storm) {
        sitOutStorm();
        return false;
      }
      if (!watching) {
        curator
            .watchers()
            .add()
            .withMode(AddWatchMode.PERSISTENT_RECURSIVE)
            .usingWatcher(watcher)
            .forPath(PATH);
        watching = true;
      }
      return inOrder(
              curator.checkExists(), list -> list.getStat().getCversion() == changesKnown.get())
          || relist();
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception | OutOfMemoryError e) {
      LOG.debug("could not read the list of members", e);
      return false;
    }
  }

  /**
   * A second machine of this name takes this one's place on the list, and may then be shut down
   * itself.
   */
  private boolean nameIsVacant() {
    return members.list().stream().noneMatch(member -> member.id().equals(self.id()));
  }

  private boolean join(Member joining) throws Exception {
    watching = false;
    try {
      if (curator.checkExists().forPath(PATH) instanceof Stat list
          && length.renewFor(list.getNumChildren())) {
        return false;
      }
      curator
          .create()
          .creatingParentsIfNeeded()
          .withMode(CreateMode.EPHEMERAL)
          .forPath(path(joining));
    } catch (KeeperException.NodeExistsException e) {
      LOG.debug("an earlier attempt to join had succeeded");
    } catch (KeeperException.NoNodeException e) {
      if (!rootless) {
        LOG.warn("can't join: the chroot in --zookeeper does not exist");
      }
      rootless = true;
      return false;
    }
    rootless = false;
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
    listed = true;
    LOG.info("joined as {} among {} members", joining.id(), members.list().size());
    return true;
  }

  private void leave() throws Exception {
    if (self.incarnation() != 0) {
      curator.delete().quietly().forPath(path(self));
    }
    listed = false;
  }

  private void sitOutStorm() throws Exception {
    if (watching) {
      watching = false;
      // Removing one watcher would leave the server sending its notices.
      curator.watchers().removeAll().ofType(Watcher.WatcherType.Any).quietly().forPath(PATH);
      return;
    }
    int before = changesKnown.get();
    if (relist() && changesKnown.get() - before < stormNotices()) {
      storm = false;
    }
  }

  private boolean relist() throws Exception {
    return inOrder(
        curator.getChildren(),
        list -> {
          members.replace(list.getChildren());
          changesKnown.set(list.getStat().getCversion());
          return true;
        });
  }

  /** Handles the answer on ZooKeeper's event thread, and so in order with the notices. */
  private static boolean inOrder(BackgroundPathable<?> read, Predicate<CuratorEvent> handler)
      throws Exception {
    CompletableFuture<Boolean> handled = new CompletableFuture<>();
    int ok = KeeperException.Code.OK.intValue();
    read.inBackground(
            (_, answer) -> handled.complete(answer.getResultCode() == ok && handler.test(answer)))
        .forPath(PATH);
    return handled.get(10, TimeUnit.SECONDS);
  }

  private synchronized void hear(WatchedEvent event) {
    switch (event.getType()) {
      case NodeCreated -> members.add(ZKPaths.getNodeFromPath(event.getPath()));
      case NodeDeleted -> members.remove(ZKPaths.getNodeFromPath(event.getPath()));
      default -> {
        return;
      }
    }
    changesKnown.incrementAndGet();
    if (System.nanoTime() - secondBeganNanos > TimeUnit.SECONDS.toNanos(1)) {
      secondBeganNanos = System.nanoTime();
      noticesThisSecond = 0;
    }
    if (++noticesThisSecond >= stormNotices() && !storm && !runsServer.getAsBoolean()) {
      storm = true;
      wakeUps.release();
    }
  }

  private int stormNotices() {
    return Math.clamp(CLUSTERS_NOTICES_A_SECOND / (1 + members.size()), 3, MOST_NOTICES_A_SECOND);
  }

  private long session() throws Exception {
    return curator.getZookeeperClient().getZooKeeper().getSessionId();
  }

  private static String path(Member member) {
    return PATH + "/" + MemberNames.encode(member);
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
