package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.check.CheckTable;
import io.cutcheck.cluster.catalog.check.CheckTable.Job;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Tells this node of the jobs that the catalog gives it, and has it look again at those that it
 * holds whenever its queue has changed. It reads only what has arrived since it last looked.
 */
final class QueueFollower {
  /** Changes that come faster than this are read together. */
  private static final Duration BETWEEN_READS = Duration.ofMillis(10);

  private static final Duration BETWEEN_REVIEWS = Duration.ofMillis(200);
  private static final Duration REVIEW_AT_LEAST_EVERY = Duration.ofMillis(300);
  private static final Duration WITHOUT_JOBS = Duration.ofSeconds(10);
  private static final Duration COUNT_EVERY = Duration.ofSeconds(10);

  /** Beyond so many, further checks of stored runs wait in the catalog. */
  private static final int MOST_HELD = 100_000;

  /** Looks again at the jobs that the node holds. */
  interface Review {
    void run(boolean queueHasChanged) throws Unavailable;
  }

  private final Catalog catalog;
  private final Peers peers;
  private final String node;
  private final BackgroundTasks tasks;
  private final Consumer<Job> arrived;
  private final IntSupplier held;
  private final Map<JobOrigin, Key> lastSeen = new EnumMap<>(JobOrigin.class);
  private final Semaphore mayHaveArrivals = new Semaphore(1);
  private final Semaphore mayHaveDepartures = new Semaphore(0);
  private long countedAtNanos;
  private boolean hasSeenAll;

  /**
   * @param held how many jobs the node knows of
   */
  QueueFollower(
      Catalog catalog,
      Peers peers,
      BackgroundTasks tasks,
      Consumer<Job> arrived,
      IntSupplier held) {
    this.catalog = catalog;
    this.peers = peers;
    this.node = peers.self().id();
    this.tasks = tasks;
    this.arrived = arrived;
    this.held = held;
    this.countedAtNanos = tasks.clock().nanoTime();
  }

  Catalog.Watch start(Review review) {
    Catalog.Watch watch =
        catalog.watch(
            CheckTable.JOBS.key(node),
            () -> {
              signal(mayHaveArrivals);
              signal(mayHaveDepartures);
            });
    tasks.repeat("listing jobs", BETWEEN_READS, this::readArrivals);
    tasks.repeat(
        "reviewing jobs",
        BETWEEN_REVIEWS,
        () ->
            review.run(
                tasks
                    .clock()
                    .await(
                        held.getAsInt() > 0 ? REVIEW_AT_LEAST_EVERY : WITHOUT_JOBS,
                        mayHaveDepartures::tryAcquire)));
    return watch;
  }

  private void readArrivals() throws Unavailable, InterruptedException {
    tasks.clock().await(peers.slowPace(COUNT_EVERY), mayHaveArrivals::tryAcquire);
    boolean isUpToDate = false;
    try {
      startOverIfSomeAreMissing();
      boolean isFull = held.getAsInt() >= MOST_HELD;
      List<JobOrigin> origins = isFull ? JobTakeover.URGENT : List.of(JobOrigin.values());
      List<Job> jobs = catalog.readRecent(new QueueQueries.Arrivals(node, origins, lastSeen));
      for (Job job : jobs) {
        lastSeen.put(job.claim().origin(), job.key());
        arrived.accept(job);
      }
      isUpToDate = jobs.size() < QueueQueries.PAGE;
      hasSeenAll = isUpToDate && !isFull;
    } finally {
      if (!isUpToDate) {
        signal(mayHaveArrivals);
      }
    }
  }

  /** A forced rebuild can bring back jobs that this node has long finished. */
  private void startOverIfSomeAreMissing() throws Unavailable {
    if (hasSeenAll && tasks.clock().hasElapsed(peers.slowPace(COUNT_EVERY), countedAtNanos)) {
      if (catalog.readRecent(new QueueQueries.Lengths(List.of(node))).getFirst()
          > held.getAsInt()) {
        lastSeen.clear();
      }
      countedAtNanos = tasks.clock().nanoTime();
    }
  }

  private static void signal(Semaphore flag) {
    flag.drainPermits();
    flag.release();
  }
}
