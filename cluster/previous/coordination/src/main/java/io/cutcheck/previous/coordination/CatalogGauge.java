package io.cutcheck.previous.coordination;

import io.cutcheck.previous.catalog.CatalogRoom;
import io.cutcheck.previous.catalog.Fullness;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.common.Vitals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells all nodes the {@link CatalogRoom} and the {@link Fullness} of this node's ZooKeeper server.
 */
public final class CatalogGauge implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogGauge.class);

  /** What is written meanwhile comes on top. */
  private static final Duration POLL = Duration.ofMillis(50);

  /**
   * A node holds so many more of the shared records while it renews its copy, or makes a backup.
   */
  private static final int COPIES_OF_SHARED = 4;

  /** Measuring those walks them all, so it pauses for so many times as long, within a limit. */
  private static final int MEASURING_DIVISOR = 50;

  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

  private final Coordination coordination;
  private final CuratorFramework curator;
  private final String node;
  private final LongFunction<CatalogRoom> roomOf;

  /** Each is here from before it is made until it is known to be gone. */
  private final Set<String> notices = new HashSet<>();

  private final Thread thread =
      Thread.ofPlatform()
          .name("catalog gauge")
          .daemon()
          .uncaughtExceptionHandler(Vitals::lost)
          .unstarted(this::run);
  private long sharedBytes;
  private long measuredWithBytes;
  private long measureAtNanos = System.nanoTime();
  private List<String> said = List.of();
  private volatile boolean closed;

  /** The function is given the bytes of the heap that the catalog needs. */
  public CatalogGauge(Coordination coordination, LongFunction<CatalogRoom> roomOf) {
    this.coordination = coordination;
    this.curator = coordination.curator();
    this.node = coordination.self().id();
    this.roomOf = roomOf;
  }

  public void start() {
    thread.start();
  }

  private void run() {
    while (!closed) {
      try {
        Thread.sleep(POLL);
        tell();
      } catch (Exception | OutOfMemoryError e) {
        said = null;
        LOG.debug("could not say how full the catalog is", e);
      }
    }
  }

  private long neededBytes() {
    long bytes = coordination.catalogBytes();
    long start = System.nanoTime();
    if (bytes != measuredWithBytes && start - measureAtNanos >= 0) {
      sharedBytes = SharedRecords.PATHS.stream().mapToLong(coordination::dataBytesUnder).sum();
      measuredWithBytes = bytes;
      long pause = MEASURING_DIVISOR * (System.nanoTime() - start);
      measureAtNanos = start + Math.min(pause, LONGEST_PAUSE.toNanos());
    }
    return bytes + COPIES_OF_SHARED * sharedBytes;
  }

  private void tell() throws Exception {
    long needed = neededBytes();
    CatalogRoom room = roomOf.apply(needed);
    Fullness level = Fullness.of(needed, room.bytes());
    long session = curator.getZookeeperClient().getZooKeeper().getSessionId();
    var due = new ArrayList<String>();
    if (level != Fullness.ROOMY) {
      due.add(level.notice(node, session));
    }
    if (coordination.serverAddress().isPresent()) {
      due.add(room.notice(node, session));
    }
    if (session == 0 || due.equals(said)) {
      return;
    }
    if (level != Fullness.ROOMY && !notices.contains(due.getFirst())) {
      LOG.warn("the catalog is {} for this node's heap, so some calls are refused", level);
    }
    for (String notice : due) {
      notices.add(notice);
      try {
        curator.create().creatingParentsIfNeeded().withMode(CreateMode.EPHEMERAL).forPath(notice);
      } catch (KeeperException.NodeExistsException e) {
        LOG.debug("an earlier attempt had succeeded");
      }
    }
    for (String old : Set.copyOf(notices)) {
      if (!due.contains(old)) {
        curator.delete().quietly().forPath(old);
        notices.remove(old);
      }
    }
    said = due;
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
