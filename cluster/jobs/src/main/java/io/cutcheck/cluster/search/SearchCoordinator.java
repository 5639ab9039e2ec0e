package io.cutcheck.cluster.search;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.jobs.CheckpointShelf;
import io.cutcheck.cluster.jobs.QuestionContext;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.detect.search.SearchProgress;
import io.cutcheck.detect.search.WorkerSession;
import io.cutcheck.detect.search.Workers.Task;
import io.cutcheck.detect.search.ledger.SearchedRange;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Runs the units of a search that a job on this node has begun, here and on helpers, and saves its
 * checkpoints. The job's thread runs units itself while it waits, so the search ends even if nobody
 * helps. Helpers are invited only once it has run for about as long as they would need to get
 * ready.
 */
final class SearchCoordinator implements WorkerSession {
  private static final long ROUND_NANOS = Duration.ofMillis(50).toNanos();
  private static final long LEAST_NANOS_ALONE = Duration.ofMillis(200).toNanos();
  private static final long NANOS_ALONE_AN_EVENT = 1000;

  private final Task task;
  private final String name;
  private final QuestionContext context;
  private final SearchSettings settings;
  private final UnitFailpoints failpoints;
  private final int cores;
  private final BackgroundTasks tasks;
  private final Clock clock;
  private final SpareThreads spareThreads;
  private final PendingUnits units;
  private final SearchHelpers.Source source;
  private final SearchInvitation invitation;
  private final SearchCheckpoints checkpoints;
  private final AtomicBoolean saving = new AtomicBoolean();
  private final long startedAtNanos;
  private long savedAtNanos;
  private long roundAtNanos;
  private long shownAtNanos;
  private boolean submitted;
  private int threads;

  /** Null until it has run for long enough. */
  private SearchHelpers helpers;

  private volatile Throwable failure;

  SearchCoordinator(
      Task task,
      QuestionContext context,
      SearchSettings settings,
      Scheduler scheduler,
      CheckpointShelf checkpoints,
      SearchHelpers.Source source,
      BackgroundTasks tasks) {
    this.task = task;
    this.context = context;
    this.settings = settings;
    this.failpoints = new UnitFailpoints(settings.failpoints());
    this.cores = scheduler.cores();
    this.clock = tasks.clock();
    this.spareThreads = new SpareThreads(scheduler, tasks);
    this.units = new PendingUnits(clock);
    this.startedAtNanos = clock.nanoTime();
    this.savedAtNanos = startedAtNanos;
    this.roundAtNanos = startedAtNanos;
    this.shownAtNanos = startedAtNanos;
    this.tasks = tasks;
    invitation = SearchInvitation.to(context, task.fingerprint());
    this.name = "%s/%.12s".formatted(invitation.run(), invitation.key());
    this.source = source;
    this.checkpoints = new SearchCheckpoints(checkpoints, context, invitation.key());
    context.progress().accept("searching");
    context.searching().set(true);
  }

  @Override
  public Supplier<byte[]> submit(byte[] unit) {
    submitted = true;
    PendingUnits.Entry entry = units.post(unit);
    return () -> {
      try {
        context.safePoint().reach();
        while (entry.outcome().isEmpty()) {
          context.safePoint().reach();
          Optional<PendingUnits.Entry> other = threads < cores ? units.poll() : Optional.empty();
          if (other.isPresent()) {
            run(other.get());
          } else {
            units.awaitBriefly(entry);
          }
          spreadWhenDue();
          if (failure != null) {
            throw new IllegalStateException("a unit of a search failed: " + failure, failure);
          }
        }
        return entry.outcome().orElseThrow();
      } catch (InterruptedException e) {
        throw cancelled();
      }
    };
  }

  @Override
  public Optional<byte[]> checkpoint(long budget) {
    return checkpoints.load(budget);
  }

  @Override
  public void refuseCheckpoint() {
    checkpoints.refuse();
  }

  @Override
  public void passed(Supplier<SearchProgress> progress, Supplier<Optional<Checkpoint>> checkpoint) {
    spreadWhenDue();
    long now = clock.nanoTime();
    if (now - shownAtNanos >= ROUND_NANOS) {
      shownAtNanos = now;
      context.progress().accept(inWords(progress.get()));
    }
    if (now - savedAtNanos >= settings.checkpointEvery().toNanos() && !saving.getAndSet(true)) {
      savedAtNanos = now;
      Optional<Checkpoint> state = checkpoint.get();
      tasks.once("a search's checkpoint", () -> save(state));
    }
  }

  /** Before the verdict, so that whoever reads it and asks again finds the checkpoint. */
  @Override
  public void suspend(Supplier<Optional<Checkpoint>> checkpoint) {
    units.close();
    if (clock.nanoTime() - startedAtNanos >= LEAST_NANOS_ALONE) {
      try {
        save(checkpoint.get());
      } catch (InterruptedException e) {
        throw cancelled();
      }
    }
  }

  @Override
  public void searched(SearchedRange range) {
    if (ProtocolLog.address() != null) {
      ProtocolLog.searched(name, range.start(), range.end());
    }
  }

  @Override
  public void exhausted() {
    ProtocolLog.exhausted(name, SearchedRange.WHOLE.start(), SearchedRange.WHOLE.end());
  }

  @Override
  public void close() {
    units.close();
    spareThreads.close();
    if (helpers != null) {
      helpers.dismiss();
    }
    context.searching().set(false);
  }

  private void save(Optional<Checkpoint> state) throws InterruptedException {
    try {
      if (state.isPresent() && checkpoints.save(state.get())) {
        context.permit().progressSaved();
      }
    } finally {
      saving.set(false);
    }
  }

  private void spreadWhenDue() {
    long now = clock.nanoTime();
    if (now - roundAtNanos < ROUND_NANOS) {
      return;
    }
    roundAtNanos = now;
    // With helpers to keep busy, the job's thread must be free to book outcomes at once.
    for (; submitted && threads < cores - (working() > 0 ? 0 : 1); threads++) {
      if (threads < cores - 1) {
        spareThreads.start(this::runAll);
      } else {
        spareThreads.startOnBehalfOf(context.permit(), this::runAll);
      }
    }
    long alone = LEAST_NANOS_ALONE + NANOS_ALONE_AN_EVENT * context.run().facts().events();
    if (helpers == null && submitted && task.isWholeQuestion() && now - startedAtNanos >= alone) {
      helpers =
          source.of(Long.toHexString(tasks.random().nextLong()), context.job(), invitation, units);
    }
  }

  /** How many other machines are running its units. */
  private int working() {
    return helpers == null ? 0 : helpers.state().helpers();
  }

  private Void runAll() throws InterruptedException {
    try {
      for (Optional<PendingUnits.Entry> entry; (entry = units.take()).isPresent(); ) {
        context.safePoint().reach();
        run(entry.get());
      }
    } catch (CancellationException e) {
      throw e;
    } catch (RuntimeException | Error e) {
      failure = e;
    }
    return null;
  }

  private void run(PendingUnits.Entry entry) throws InterruptedException {
    failpoints.pass(entry.unit());
    units.finish(entry, task.run(entry.unit()));
  }

  private String inWords(SearchProgress progress) {
    int nodes = working() + 1;
    return String.format(
        Locale.ROOT,
        "searching on %d %s: %,d steps, %,d cuts visited, about %.1f%% of the way",
        nodes,
        nodes == 1 ? "node" : "nodes",
        progress.steps(),
        progress.cuts(),
        100 * progress.share());
  }

  private static CancellationException cancelled() {
    Thread.currentThread().interrupt();
    return new CancellationException("the search was interrupted");
  }
}
