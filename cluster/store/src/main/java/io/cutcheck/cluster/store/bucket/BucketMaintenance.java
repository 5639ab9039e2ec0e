package io.cutcheck.cluster.store.bucket;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.StoreSettings;
import io.cutcheck.cluster.store.cleanup.GarbageCollector;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bucket's background work. The first coordinator cleans up and sweeps. Every node writes a
 * probe, so that an outage shows whether or not anybody uploads.
 */
final class BucketMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(BucketMaintenance.class);
  private static final Duration PROBE_EVERY = Duration.ofSeconds(5);

  /** The catalog has a new block every 5 s, if its leader can put one. */
  private static final Duration OTHERS_WRITE_WITHIN = Duration.ofSeconds(20);

  private static final Duration ABORT_EVERY = Duration.ofHours(1);

  /** A wrong clock can only make a put fail, which is then repeated. */
  private static final Duration LONGEST_PUT = Duration.ofDays(1);

  /** Where files can be so large: the runs', and the archive's snapshots. */
  private static final List<String> OF_LARGE_FILES = List.of(FileName.RUNS + "/", "rows/");

  private final Bucket bucket;
  private final Peers peers;
  private final GarbageCollector collector;
  private final BucketSweeper sweeper;
  private final StoreSettings settings;
  private final BackgroundTasks tasks;
  private final Catalog catalog;
  private volatile boolean unreachable;
  private volatile Long othersWroteAtNanos;
  private long positionAtFailure;

  BucketMaintenance(
      Bucket bucket,
      Catalog catalog,
      Peers peers,
      GarbageCollector collector,
      BucketSweeper sweeper,
      StoreSettings settings,
      BackgroundTasks tasks) {
    this.bucket = bucket;
    this.catalog = catalog;
    this.peers = peers;
    this.collector = collector;
    this.sweeper = sweeper;
    this.settings = settings;
    this.tasks = tasks;
  }

  /** {@code founded} says whether the cluster has been written to. */
  void start(BooleanSupplier founded) {
    BooleanSupplier onDuty = () -> peers.isFirstCoordinator() && founded.getAsBoolean();
    collector.start(onDuty);
    tasks.repeat(
        "sweep",
        Duration.ofSeconds(5),
        () -> {
          if (onDuty.getAsBoolean()) {
            sweeper.sweep();
            tasks.clock().sleep(settings.sweepEvery());
          } else {
            sweeper.forget();
          }
        });
    tasks.repeat("probe of the bucket", Duration.ZERO, this::probe);
    tasks.repeat(
        "aborting abandoned puts",
        Duration.ZERO,
        () -> {
          tasks.clock().sleep(ABORT_EVERY);
          if (onDuty.getAsBoolean()) {
            for (String prefix : OF_LARGE_FILES) {
              bucket.abortPutsBefore(prefix, tasks.clock().now().minus(LONGEST_PUT));
            }
          }
        });
  }

  BucketSweeper sweeper() {
    return sweeper;
  }

  /** Whether the bucket fails this node's puts, and has taken the leader's since that began. */
  boolean isRefusedAlone() {
    return unreachable
        && othersWroteAtNanos instanceof Long at
        && !tasks.clock().hasElapsed(OTHERS_WRITE_WITHIN, at);
  }

  boolean isUnreachable() {
    return unreachable;
  }

  /**
   * Each has a key of its own, since some services take only one write a second to a key. It is
   * named by rank, so that nodes which come and go leave no more behind.
   */
  private void probe() throws InterruptedException {
    int rank = peers.all().stream().map(Member::id).toList().indexOf(peers.self().id());
    try {
      bucket.put("probes/" + Math.max(0, rank), new byte[1]);
      unreachable = false;
      othersWroteAtNanos = null;
      positionAtFailure = 0;
    } catch (IOException e) {
      if (!unreachable) {
        LOG.warn("{} takes no writes: {}", bucket.location(), e.getMessage());
      }
      unreachable = true;
      noteWhetherOthersWrite();
    }
    tasks.clock().sleep(unreachable ? PROBE_EVERY : peers.slowPace(PROBE_EVERY));
  }

  private void noteWhetherOthersWrite() {
    try {
      long position = catalog.barrier();
      if (positionAtFailure > 0 && position > positionAtFailure) {
        othersWroteAtNanos = tasks.clock().nanoTime();
      }
      positionAtFailure = position;
    } catch (Unavailable e) {
      LOG.debug("the catalog does not answer either", e);
    }
  }
}
