package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.FileTable.Removal;
import io.cutcheck.cluster.catalog.file.ForgetRemovals;
import io.cutcheck.cluster.common.BackgroundTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the removal rows of one disk, or of the bucket.
 *
 * <p>It removes a copy only if, in one state of the catalog, the copy has a removal row and is not
 * named, and its stamp is below that state's fence. A later command that names the copy has a stamp
 * at or above that fence, which the copy got before the command was sent. So the state may be of
 * any age.
 */
final class Collector {
  private static final Logger LOG = LoggerFactory.getLogger(Collector.class);
  private static final int REMOVED_AT_ONCE = 16;
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(500);
  private static final Duration WHILE_WAITING = Duration.ofSeconds(1);
  private static final Duration WHILE_IDLE = Duration.ofSeconds(15);

  /** Where the copies are. */
  interface Place {
    /** The highest stamp with which the copy was stored or confirmed, or a higher one. */
    long stamp(FileName file);

    /** Unless its stamp is, at that very moment, at or above the fence. True if it is gone. */
    boolean remove(FileName file, long fence) throws IOException;
  }

  /** Asked before a copy goes whose file is still in use on other nodes. */
  interface SecondLook {
    boolean isSpare(FileRow file) throws InterruptedException;
  }

  private final Catalog catalog;
  private final ViewReader views;
  private final Fence fence;
  private final String holder;
  private final Place place;
  private final SecondLook secondLook;
  private final BackgroundTasks tasks;
  private final Semaphore changes = new Semaphore(0);

  Collector(
      Catalog catalog,
      ViewReader views,
      Fence fence,
      String holder,
      Place place,
      SecondLook secondLook,
      BackgroundTasks tasks) {
    this.catalog = catalog;
    this.views = views;
    this.fence = fence;
    this.holder = holder;
    this.place = place;
    this.secondLook = secondLook;
    this.tasks = tasks;
  }

  /** {@code onDuty} says whether it is this node's task now. Doing it twice is harmless. */
  void start(BooleanSupplier onDuty) {
    tasks.repeat(
        "clean-up",
        BETWEEN_ROUNDS,
        () -> {
          if (onDuty.getAsBoolean()) {
            collectWhile(onDuty);
          }
        });
  }

  private void collectWhile(BooleanSupplier onDuty) throws IOException, InterruptedException {
    try (var _ = catalog.watch(FileTable.REMOVALS.key(holder), changes::release)) {
      for (; onDuty.getAsBoolean(); tasks.clock().sleep(views.peers().pace(BETWEEN_ROUNDS))) {
        changes.drainPermits();
        if (collect()) {
          tasks.clock().<Boolean>await(views.peers().slowPace(WHILE_IDLE), changes::tryAcquire);
        } else {
          tasks.clock().sleep(WHILE_WAITING);
        }
      }
    }
  }

  /** Returns whether no row is left. */
  private boolean collect() throws IOException {
    boolean finished = true;
    String after = null;
    do {
      Removals page = catalog.readRecent(new Removals.Read(holder, after));
      var leastFenced = new AtomicLong(Long.MAX_VALUE);
      List<Removal> done = carryOut(page, leastFenced);
      if (!done.isEmpty()) {
        catalog.execute(new ForgetRemovals(holder, done));
      }
      if (!fence.raiseAbove(leastFenced.get())) {
        finished &= done.size() == page.rows().size();
        after = page.next();
        if (after == null) {
          return finished;
        }
      }
    } while (true);
  }

  private List<Removal> carryOut(Removals page, AtomicLong leastFenced) throws IOException {
    if (!page.rows().isEmpty()) {
      views.requireStore(page.storeId());
    }
    var done = new ConcurrentLinkedQueue<Removal>();
    SideBySide.forEach(
        tasks,
        REMOVED_AT_ONCE,
        page.rows(),
        removal -> {
          FileName file = FileName.parse(removal.file());
          FileRow row = page.named().get(removal.file());
          if (row != null && (row.replicas().isEmpty() || row.replicas().contains(holder))) {
            done.add(removal);
          } else if (place.stamp(file) >= page.fence()) {
            leastFenced.accumulateAndGet(place.stamp(file), Math::min);
          } else if ((row == null || secondLook.isSpare(row)) && remove(file, page.fence())) {
            done.add(removal);
          }
        });
    return List.copyOf(done);
  }

  /** One that can't be removed must not keep the others. */
  private boolean remove(FileName file, long below) {
    try {
      return place.remove(file, below);
    } catch (IOException e) {
      LOG.debug("can't remove {} now", file, e);
      return false;
    }
  }
}
