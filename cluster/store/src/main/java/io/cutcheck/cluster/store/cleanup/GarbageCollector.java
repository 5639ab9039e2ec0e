package io.cutcheck.cluster.store.cleanup;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.FileTable.Removal;
import io.cutcheck.cluster.catalog.file.ForgetRemovals;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.store.Fence;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.ParallelCalls;
import io.cutcheck.cluster.store.StoreViewReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Has the {@link Remover} carry out the removal rows of one disk, or of the bucket. */
public final class GarbageCollector {

  private static final int REMOVED_AT_ONCE = 16;
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(500);
  private static final Duration WHILE_WAITING = Duration.ofSeconds(1);
  private static final Duration WHILE_IDLE = Duration.ofSeconds(15);

  private final Catalog catalog;
  private final StoreViewReader views;
  private final Fence fence;
  private final String holder;
  private final Remover remover;
  private final BackgroundTasks tasks;
  private final Semaphore changes = new Semaphore(0);

  public GarbageCollector(Catalog catalog, Fence fence, Remover remover, BackgroundTasks tasks) {
    this.catalog = catalog;
    this.views = remover.views();
    this.fence = fence;
    this.holder = remover.holder();
    this.remover = remover;
    this.tasks = tasks;
  }

  /** {@code onDuty} says whether it is this node's task now. Doing it twice is harmless. */
  public void start(BooleanSupplier onDuty) {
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
      RemovalPage page = catalog.readRecent(new RemovalPage.Read(holder, after));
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

  private List<Removal> carryOut(RemovalPage page, AtomicLong leastFenced) throws IOException {
    if (!page.rows().isEmpty()) {
      views.requireStore(page.storeId());
    }
    var done = new ConcurrentLinkedQueue<Removal>();
    ParallelCalls.forEach(
        tasks,
        REMOVED_AT_ONCE,
        page.rows(),
        removal -> {
          FileName file = FileName.parse(removal.file());
          FileRow row = page.named().get(removal.file());
          long stamp = remover.place().stamp(file);
          if (remover.isNamed(row)) {
            done.add(removal);
          } else if (stamp >= page.fence()) {
            leastFenced.accumulateAndGet(stamp, Math::min);
          } else if (remover.remove(file, row, page.storeId(), page.fence())) {
            done.add(removal);
          }
        });
    return List.copyOf(done);
  }
}
