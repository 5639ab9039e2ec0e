package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.jobs.HeldJob;
import io.cutcheck.cluster.jobs.JobHolder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one call to the queue open, on a node and on a worker alike, and does what the answers say.
 * When a job ends it calls again without waiting for the answer.
 */
public final class LeaseLoop {
  private static final Logger LOG = LoggerFactory.getLogger(LeaseLoop.class);
  private static final Duration BETWEEN_CALLS = Duration.ofMillis(5);
  private static final int RETRIES_A_PERIOD = 5;
  private static final Duration WHILE_UNFIT = Duration.ofMillis(200);

  /** A call that fails so much after its time can be made by another way before its leases end. */
  private static final int GRACE_IN_TENTHS = 13;

  private static final int MOST_GRACES = 8;
  private static final Duration SLOW_AFTER_LATE = Duration.ofSeconds(10);
  private static final Duration OUT_OF_TOUCH_AFTER = Duration.ofSeconds(8);
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(20);
  private static final int MOST_OPEN = 2;
  private static final int IDLE_PERIODS = 4;

  private final String name;
  private final WorkQueue queue;
  private final JobHolder holder;
  private final SearchSharing searches;
  private final BooleanSupplier starved;
  private final BackgroundTasks tasks;
  private final Clock clock;
  private final long process;
  private final Semaphore woken = new Semaphore(0);
  private final NavigableSet<Long> open = new ConcurrentSkipListSet<>();
  private final AtomicBoolean hasNews = new AtomicBoolean();
  private final AtomicInteger failures = new AtomicInteger();
  private volatile long everyMillis = 500;
  private volatile long calls;
  private volatile long lastAnswered;
  private volatile long answeredAtNanos;
  private Long lateAtNanos;
  private Capacity offered;

  /**
   * @param starved whether the machine gets too little CPU
   */
  public LeaseLoop(
      String name,
      WorkQueue queue,
      JobHolder holder,
      SearchSharing searches,
      BooleanSupplier starved,
      BackgroundTasks tasks) {
    this.name = name;
    this.queue = queue;
    this.holder = holder;
    this.searches = searches;
    this.starved = starved;
    this.tasks = tasks;
    clock = tasks.clock();
    process = tasks.random().nextLong();
    answeredAtNanos = clock.nanoTime();
  }

  /**
   * @param offer what this machine has. Empty while it is unfit to finish jobs, so that its leases
   *     end
   */
  public void start(Supplier<Optional<Capacity>> offer) {
    holder.start(this::callSoon);
    searches.start(this::callSoon);
    tasks.repeat("calling the queue", BETWEEN_CALLS, () -> callWhenDue(offer));
  }

  /** How often the leader wants to hear of a busy machine. It grows with the cluster. */
  public Duration period() {
    return Duration.ofMillis(everyMillis);
  }

  /** What it holds or offers has changed. */
  public void callSoon() {
    hasNews.set(true);
    woken.release();
  }

  /** Whether no leader has answered for longer than an election takes. */
  public boolean hasLostTouch() {
    return clock.hasElapsed(
        OUT_OF_TOUCH_AFTER.plusMillis(IDLE_PERIODS * everyMillis), answeredAtNanos);
  }

  /** Waits a moment for the leader to hear how things stand now. */
  public void awaitHeard(Duration limit) throws InterruptedException {
    long before = calls;
    callSoon();
    for (long start = clock.nanoTime();
        lastAnswered <= before && !clock.hasElapsed(limit, start); ) {
      clock.sleep(BETWEEN_CALLS.multipliedBy(4));
      callSoon();
    }
  }

  private void callWhenDue(Supplier<Optional<Capacity>> offer) throws InterruptedException {
    while (!open.isEmpty() && !(hasNews.get() && open.size() < MOST_OPEN)) {
      clock.<Boolean>await(WHILE_UNFIT, woken::tryAcquire);
      woken.drainPermits();
      if (offer.get().filter(it -> !it.equals(offered)).isPresent()) {
        hasNews.set(true);
      }
    }
    if (failures.get() > 0) {
      clock.sleep(Duration.ofMillis(everyMillis / RETRIES_A_PERIOD));
    }
    if (!(offer.get().orElse(null) instanceof Capacity capacity)) {
      clock.sleep(WHILE_UNFIT);
      return;
    }
    hasNews.set(false);
    offered = capacity;
    long number = calls + 1;
    calls = number;
    open.add(number);
    // First, since a grant that is taken in between must not count as settled.
    long settled = open.first() - 1;
    List<HeldJob> held = holder.held();
    var call =
        new WorkCall(
            name,
            process,
            number,
            settled,
            new Capacity(
                capacity.kind(),
                holder.hasStopped() || WithheldJobs.now() ? 0 : capacity.cores(),
                capacity.memoryBytes(),
                isSlow(held) || capacity.slow()),
            held,
            searches.needs(),
            holder.usualSmallJob().toMillis(),
            held.isEmpty()
                ? Math.min(IDLE_PERIODS * everyMillis, LONGEST_WAIT.toMillis())
                : everyMillis);
    tasks.once("a call to the queue", () -> send(call));
  }

  private boolean isSlow(List<HeldJob> held) {
    if (held.stream().anyMatch(job -> job.phase() == HeldJob.Phase.LATE)) {
      lateAtNanos = clock.nanoTime();
    }
    return starved.getAsBoolean()
        || lateAtNanos != null && !clock.hasElapsed(SLOW_AFTER_LATE, lateAtNanos);
  }

  private void send(WorkCall call) throws InterruptedException {
    try {
      Duration grace =
          period()
              .multipliedBy(GRACE_IN_TENTHS)
              .dividedBy(10)
              .multipliedBy(Math.min(1 + failures.get(), MOST_GRACES));
      Grant grant = queue.exchange(call, grace.plusMillis(call.waitMillis()));
      grant.ended().forEach(job -> holder.end(job.check(), job.since()));
      grant.wantedBack().forEach(holder::giveBack);
      if (!WithheldJobs.now()) {
        grant.begin().forEach(leased -> holder.accept(leased.job(), leased.inDoubt()));
      }
      Optional.ofNullable(grant.help()).ifPresent(searches::help);
      everyMillis = grant.everyMillis();
      lastAnswered = Math.max(lastAnswered, call.number());
      failures.set(0);
      answeredAtNanos = clock.nanoTime();
      if (!grant.begin().isEmpty()) {
        hasNews.set(true);
      }
    } catch (IOException e) {
      failures.incrementAndGet();
      LOG.debug("the queue has not answered: {}", e.getMessage());
    } finally {
      open.remove(call.number());
      woken.release();
    }
  }
}
