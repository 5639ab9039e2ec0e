package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.JobDispatcher;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.store.ScratchFolder;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * How much a new upload would wait behind on this node, and whether the node has room for it.
 * Backlogs are in MiB of trace for each core; a full-size run is about 200.
 */
public final class UploadAdmission {
  private static final long REFUSE_FROM = 2000;
  private static final long ROOM_FOR_SMALL_RUNS = 200;
  private static final int MOST_WAITING_A_CORE = 128;

  /**
   * Added while the node warms up. It then takes uploads only if its peers have several runs each.
   */
  private static final long COLD_BACKLOG = 1200;

  /**
   * A few uploads may wait for room, since sending one again costs more than holding it. That is
   * all that slows down a client which uploads a whole night.
   */
  private static final int HELD_A_CORE = 4;

  /** Added while an upload may have to wait for protected work. As much as five full-size runs. */
  private static final long PROTECTED_BACKLOG = 1000;

  /** Added while small runs wait: a new leader's line is no longer than others, but much slower. */
  private static final long A_SECOND_LATE = 16;

  private static final int MOST_SECONDS_LATE = 6;
  private static final int LEADERS_RELUCTANCE_DIVISOR = 4;

  private static final Duration LONGEST_HOLD = Duration.ofSeconds(45);
  private static final Duration POLL = Duration.ofMillis(100);

  private final Peers peers;
  private final ScratchFolder scratch;
  private final Scheduler scheduler;
  private final JobDispatcher dispatcher;
  private final UploadValidator validator;
  private final MachineSpeed speed;
  private final BooleanSupplier warm;
  private final Clock clock;
  private final ForwardingLoad forwardingLoad;
  private final Semaphore held;

  /** Work that was taken on and the scheduler does not know of yet. */
  private final AtomicLong reserved = new AtomicLong();

  private volatile boolean stopping;

  public UploadAdmission(
      Peers peers,
      ScratchFolder scratch,
      Scheduler scheduler,
      JobDispatcher dispatcher,
      UploadValidator validator,
      BooleanSupplier warm,
      Clock clock) {
    this.peers = peers;
    this.scratch = scratch;
    this.scheduler = scheduler;
    this.dispatcher = dispatcher;
    this.validator = validator;
    this.speed = validator.speed();
    this.warm = warm;
    this.clock = clock;
    this.forwardingLoad = new ForwardingLoad(scheduler.cores(), clock::nanoTime);
    this.held = new Semaphore(HELD_A_CORE * scheduler.cores());
  }

  public long backlog() {
    long cold = warm.getAsBoolean() ? 0 : COLD_BACKLOG;
    long late =
        Math.clamp(scheduler.longestSmallWait().toSeconds() - 1, 0, MOST_SECONDS_LATE)
            * A_SECOND_LATE;
    long leading = peers.leadsEnsemble() ? 1 : 0;
    long blocked =
        scheduler.protectedMemory() > scheduler.memoryBytes() / 3 ? PROTECTED_BACKLOG : 0;
    return takesRuns()
        ? cold + leading + blocked + late + forwardingLoad.effectiveBacklog(speed.scale(queued()))
        : UploadForwarder.FULL;
  }

  /**
   * What this node adds to its backlog when it asks whether to pass an upload on. A run that is
   * lost with ZooKeeper's leader has to wait for the election before it can start again. So the
   * leader is the last choice among idle nodes, and passes a large upload on to any other that is
   * idle. So does a node on which the upload would not fit beside protected work.
   */
  long reluctance(long estimate) {
    if (wouldWaitForProtectedWork(estimate)) {
      return PROTECTED_BACKLOG;
    }
    return peers.leadsEnsemble() ? cost(estimate) / LEADERS_RELUCTANCE_DIVISOR : 0;
  }

  boolean wouldWaitForProtectedWork(long estimate) {
    long fixed = scheduler.protectedMemory();
    return fixed > 0 && fixed + UploadValidator.SLACK_BYTES + estimate > scheduler.memoryBytes();
  }

  /** From now on uploads are only passed on, and those that wait to be validated are refused. */
  public void stop() {
    stopping = true;
    validator.stop();
  }

  boolean takesRuns() {
    return !stopping && peers.isWorker() && scratch.freeBytes() > 0;
  }

  long cost(long estimate) {
    return scheduler.cost(estimate);
  }

  ForwardingLoad forwardingLoad() {
    return forwardingLoad;
  }

  /** Looks at the backlog and adds to it in one step, so that the next of a burst sees more. */
  boolean reserve(long estimate, LongPredicate atBacklog) throws Unavailable {
    return reserve(estimate, Scheduler.isSmall(cost(estimate)), atBacklog);
  }

  private synchronized boolean reserve(long estimate, boolean small, LongPredicate atBacklog)
      throws Unavailable {
    if (!atBacklog.test(backlog())) {
      return false;
    }
    requireRoom(small);
    reserved.addAndGet(scheduler.cost(estimate));
    return true;
  }

  /** Reserves whatever the backlog, and waits a while if the node is full. */
  void awaitRoom(long estimate) throws Unavailable, InterruptedException {
    awaitRoom(estimate, Scheduler.isSmall(cost(estimate)));
  }

  /** The same, where many small runs may make one estimate. */
  void awaitRoom(long estimate, boolean small) throws Unavailable, InterruptedException {
    if (held.tryAcquire()) {
      try {
        long start = clock.nanoTime();
        Duration hold = Collections.min(List.of(LONGEST_HOLD, WaitingClient.patienceLeft()));
        while (takesRuns() && !clock.hasElapsed(hold, start)) {
          if (reserve(estimate, small, _ -> !isFullFor(small))) {
            return;
          }
          WaitingClient.require();
          clock.sleep(POLL);
          WaitingClient.hasWaited(POLL);
        }
      } finally {
        held.release();
      }
    }
    reserve(estimate, small, _ -> true);
  }

  /** Ends a reservation when it is first run, and does nothing after that. */
  Runnable releaser(long estimate) {
    var outstanding = new AtomicLong(scheduler.cost(estimate));
    return () -> reserved.addAndGet(-outstanding.getAndSet(0));
  }

  private long queued() {
    // In this order, work that is just reaching the scheduler is counted twice, and never missed.
    long notYetQueued = (reserved.get() + dispatcher.waitingCost()) / scheduler.cores();
    return notYetQueued + scheduler.load().backlog();
  }

  /** A node that is full of large runs still takes small ones, which pass those. */
  private boolean isFullFor(boolean small) {
    return queued() >= REFUSE_FROM
        && (!small || dispatcher.waitingSmallCost() / scheduler.cores() >= ROOM_FOR_SMALL_RUNS);
  }

  private void requireRoom(boolean small) throws Unavailable {
    if (scratch.freeBytes() == 0) {
      throw new Unavailable("this node's disk is full, and no peer could take the upload");
    }
    if (!takesRuns()
        || isFullFor(small)
        || scheduler.waiting(WorkClass.UPLOAD) >= MOST_WAITING_A_CORE * scheduler.cores()) {
      throw new Unavailable("the cluster has more uploads than it can take now");
    }
  }
}
