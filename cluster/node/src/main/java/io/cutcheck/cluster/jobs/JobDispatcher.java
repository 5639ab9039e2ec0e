package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.Lane;
import io.cutcheck.cluster.catalog.QueueTable.Queued;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.Trace;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** Starts the jobs in this node's queue, each when the gate has room for it. */
final class JobDispatcher {
  private static final int RELIST_SECONDS = 10;

  private final Catalog catalog;
  private final Peers peers;
  private final Gate gate;
  private final TraceLoader loader;
  private final SuiteCache questions;
  private final JobExecutor attempts;
  private final BackgroundTasks chores;
  private final JobQueue line = new JobQueue();
  private final Set<CheckId> pardoned = ConcurrentHashMap.newKeySet();
  private final Semaphore relist = new Semaphore(1);

  JobDispatcher(
      Catalog catalog,
      Peers peers,
      Gate gate,
      TraceLoader loader,
      SuiteCache questions,
      JobExecutor attempts,
      BackgroundTasks chores) {
    this.catalog = catalog;
    this.peers = peers;
    this.gate = gate;
    this.loader = loader;
    this.questions = questions;
    this.attempts = attempts;
    this.chores = chores;
  }

  Closeable start() {
    for (Priority priority : Priority.values()) {
      chores.repeat("jobs", Duration.ZERO, () -> dispatch(line.take(priority), priority));
    }
    chores.repeat(
        "queue",
        Duration.ofMillis(200),
        () -> {
          relist.tryAcquire(RELIST_SECONDS, TimeUnit.SECONDS);
          catalog.queues().of(peers.self().id()).forEach(this::offer);
        });
    return catalog.queues().watch(peers.self().id(), this::offer, this::relistSoon);
  }

  int jobs() {
    return line.size();
  }

  /** Keeps the runner from starting a job that the caller is about to record and then adopt. */
  boolean reserve(CheckId id) {
    return line.hold(id);
  }

  /** Ends a reservation. The job may have been recorded all the same. */
  void unreserve(CheckId id) {
    line.enqueue(id, Priority.ACKNOWLEDGED);
  }

  /** Runs a reserved job on the trace that its upload has just read. Takes over the ticket. */
  void adopt(CheckId id, RunEntry run, Suite suite, Trace trace, Gate.Ticket ticket) {
    var job = new JobAttempt(id, run, suite, ticket, Priority.ACKNOWLEDGED);
    var once = new AtomicReference<>(trace);
    chores.once(
        "job",
        () -> {
          ticket.awaitCore(Priority.ACKNOWLEDGED);
          // The memory is given back before the report is stored, so nothing may keep the trace.
          finish(job, _ -> once.getAndSet(null));
        });
  }

  private void offer(Queued queued) {
    if (line.hold(queued.id())) {
      line.enqueue(queued.id(), priorityOf(queued.lane()));
    }
  }

  private void relistSoon() {
    relist.drainPermits();
    relist.release();
  }

  private void dispatch(CheckId id, Priority priority) throws IOException, InterruptedException {
    try {
      RunEntry run = catalog.runs().read(id.run());
      Optional<CheckEntry> check = mine(id);
      if (check.isEmpty() || !run.exists()) {
        pardoned.remove(id);
        line.letGo(id);
        // Whatever was announced while it was held is in the catalog by now.
        chores.once("job", () -> offerIfMine(id));
        return;
      }
      JobClaim claim = check.get().record().claim();
      if (RetryPolicy.isSetAside(claim) && pardoned.add(id)) {
        requeue(id, priority, RetryPolicy.pause(claim));
        return;
      }
      Suite suite = questions.of(check.get());
      boolean alone = RetryPolicy.runsAlone(claim) && priority != Priority.LONG;
      long memory = alone ? Gate.ALONE : TraceLoader.memoryToCheck(run.record());
      long cost = TraceLoader.cost(run.record().memoryBytes());
      Gate.Ticket ticket = gate.enter(priority, memory, cost, Gate.FOREVER);
      pardoned.remove(id);
      chores.once("job", () -> begin(id, suite, ticket, priority));
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      requeue(id, priority, Duration.ofSeconds(e instanceof IOException ? 1 : 60));
      throw e;
    }
  }

  private void begin(CheckId id, Suite suite, Gate.Ticket ticket, Priority priority)
      throws IOException, InterruptedException {
    Optional<JobAttempt> job = Optional.empty();
    try {
      job = attempts.begin(id, suite, ticket, priority);
    } finally {
      if (job.isEmpty()) {
        ticket.close();
        requeue(id, priority, Duration.ofSeconds(1));
      }
    }
    if (job.isPresent()) {
      finish(job.get(), run -> loader.load(run, id.isAdHoc()));
    }
  }

  private void finish(JobAttempt job, TraceLoader.Work<RunEntry, Trace> source) throws InterruptedException {
    try {
      attempts.finish(job, source);
    } finally {
      if (job.deferred()) {
        line.enqueue(job.id(), Priority.LONG);
      } else {
        line.letGo(job.id());
        // It may have failed, or the run may have been deleted and uploaded again meanwhile.
        chores.once("job", () -> offerIfMine(job.id()));
      }
    }
  }

  private void offerIfMine(CheckId id) throws IOException {
    mine(id).ifPresent(check -> offer(new Queued(id, check.record().claim().lane())));
  }

  private Optional<CheckEntry> mine(CheckId id) throws IOException {
    return catalog.checks().read(id).filter(attempts::isMine);
  }

  private void requeue(CheckId id, Priority priority, Duration pause) {
    chores.once(
        "job",
        () -> {
          Thread.sleep(pause);
          line.enqueue(id, priority);
        });
  }

  private static Priority priorityOf(Lane lane) {
    return switch (lane) {
      case AD_HOC -> Priority.INTERACTIVE;
      case UPLOAD -> Priority.ACKNOWLEDGED;
      case BACKGROUND -> Priority.ORDINARY;
    };
  }
}
