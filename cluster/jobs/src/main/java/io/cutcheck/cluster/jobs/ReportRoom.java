package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.lookup.ClusterOverview;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps room on this node's disk for its share of the reports that the queued jobs will write, so
 * that uploads are refused while every acknowledged run can still get its verdicts.
 */
public final class ReportRoom {
  private static final Logger LOG = LoggerFactory.getLogger(ReportRoom.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final Duration WHILE_TIGHT = Duration.ofSeconds(1);
  private static final Duration OTHERWISE = Duration.ofSeconds(30);

  /** The backlog is read sooner once so small a part of the room has gone. */
  private static final int READ_EACH_PART = 256;

  /** Between a small run's and a full-size one's. It stands until this node has stored a report. */
  private static final long GUESSED_BYTES = 32 << 10;

  /** A job's rows and blocks in the catalog, and the rest of its file's last block. */
  private static final long BYTES_BESIDE = 8 << 10;

  /** Reports differ, and a slow check has an earlier one beside its last for a while. */
  private static final int MARGIN = 2;

  private static final int SMOOTHING = 32;

  private final Catalog catalog;
  private final RunStore store;
  private final IntSupplier nodes;
  private final Clock clock;
  private final AtomicLong usualBytes = new AtomicLong();

  /** Those whose reports are to lie on this disk. */
  private double jobs;

  private long roomWhenRead = Long.MAX_VALUE;
  private long readAtNanos;

  /**
   * @param nodes how many store runs
   */
  public ReportRoom(Catalog catalog, RunStore store, IntSupplier nodes, Clock clock) {
    this.catalog = catalog;
    this.store = store;
    this.nodes = nodes;
    this.clock = clock;
  }

  public void start(BackgroundTasks tasks) {
    if (!store.isShared()) {
      tasks.repeat("keeping room for reports", LOOK_EVERY, this::review);
    }
  }

  void noteReport(long bytes) {
    usualBytes.updateAndGet(usual -> usual == 0 ? bytes : usual + (bytes - usual) / SMOOTHING);
  }

  /** For one thread at a time. */
  void review() {
    ScratchFolder disk = store.scratch();
    long room = disk.bytesAboveReserve();
    boolean isDue =
        roomWhenRead - room > roomWhenRead / READ_EACH_PART
            || clock.hasElapsed(
                jobs > 0 && disk.freeBytes() <= room / 2 ? WHILE_TIGHT : OTHERWISE, readAtNanos);
    if (isDue && catalog.position() > 0) {
      roomWhenRead = room;
      readAtNanos = clock.nanoTime();
      try {
        double share = Math.min(1, (double) store.copies() / Math.max(1, nodes.getAsInt()));
        jobs = share * catalog.readRecent(new ClusterOverview()).jobs();
      } catch (Unavailable e) {
        LOG.debug("the backlog is taken to be as it was", e);
      }
    }
    long usual = usualBytes.get();
    long each = MARGIN * (usual == 0 ? GUESSED_BYTES : usual) + BYTES_BESIDE;
    disk.setOwedBytes((long) (jobs * each));
  }
}
