package io.cutcheck.cluster.search;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.jobs.QuestionContext;
import io.cutcheck.cluster.jobs.JobServices;
import io.cutcheck.cluster.jobs.Priority;
import io.cutcheck.cluster.jobs.Worker;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.detect.search.WorkerSession;
import io.cutcheck.detect.search.SearchProgress;
import io.cutcheck.detect.search.Workers.Task;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * The crew of a search that a job on this node has begun. The job's thread runs units itself while
 * it waits, so the search ends even if nobody helps. Others are called in only once it has run for
 * about as long as they would need to get ready.
 */
final class SearchCoordinator implements WorkerSession {
  private static final long ROUND_NANOS = Duration.ofMillis(50).toNanos();
  private static final long LEAST_NANOS_ALONE = Duration.ofMillis(200).toNanos();
  private static final long NANOS_ALONE_AN_EVENT = 1000;

  private final Task task;
  private final QuestionContext assignment;
  private final SearchSettings settings;
  private final UnitFailpoints traps;
  private final int cores;
  private final BackgroundTasks chores;
  private final PendingUnits board = new PendingUnits();
  private final HelperRecruiter helpers;
  private final SearchCheckpoints saves;
  private final AtomicBoolean saving = new AtomicBoolean();
  private final long startedAtNanos = System.nanoTime();
  private long savedAtNanos = startedAtNanos;
  private long roundAtNanos = startedAtNanos;
  private long shownAtNanos = startedAtNanos;
  private boolean submitted;
  private int threads;
  private volatile Throwable failure;

  SearchCoordinator(
      Task task,
      QuestionContext assignment,
      SearchSettings settings,
      JobServices jobs,
      Peers peers,
      BackgroundTasks chores) {
    this.task = task;
    this.assignment = assignment;
    this.settings = settings;
    this.traps = new UnitFailpoints(settings.traps());
    this.cores = jobs.gate().cores();
    this.chores = chores;
    SearchInvitation invitation = SearchInvitation.to(assignment, task.fingerprint());
    this.helpers = new HelperRecruiter(peers, chores, board, invitation);
    this.saves = new SearchCheckpoints(jobs.checkpoints(), assignment, invitation.key());
    assignment.progress().accept("searching");
  }

  @Override
  public Supplier<byte[]> submit(byte[] unit) {
    submitted = true;
    PendingUnits.Entry entry = board.post(unit);
    return () -> {
      try {
        while (entry.outcome().isEmpty() && !Thread.currentThread().isInterrupted()) {
          Optional<PendingUnits.Entry> other = threads < cores ? board.poll() : Optional.empty();
          if (other.isPresent()) {
            run(other.get());
          } else {
            board.awaitBriefly(entry);
          }
          spreadWhenDue();
          if (failure != null) {
            throw new IllegalStateException("a unit of a search failed: " + failure, failure);
          }
        }
        return entry.outcome().orElseThrow(SearchCoordinator::cancelled);
      } catch (InterruptedException e) {
        throw cancelled();
      }
    };
  }

  @Override
  public Optional<byte[]> checkpoint(long budget) {
    return saves.load(budget);
  }

  @Override
  public void passed(Supplier<SearchProgress> progress, Supplier<Optional<Checkpoint>> checkpoint) {
    spreadWhenDue();
    long now = System.nanoTime();
    if (now - shownAtNanos >= ROUND_NANOS) {
      shownAtNanos = now;
      assignment.progress().accept(inWords(progress.get()));
    }
    if (now - savedAtNanos >= settings.checkpointEvery().toNanos() && !saving.getAndSet(true)) {
      savedAtNanos = now;
      Optional<Checkpoint> state = checkpoint.get();
      chores.once("a search's checkpoint", () -> save(state));
    }
  }

  /** Before the verdict, so that whoever reads it and asks again finds the checkpoint. */
  @Override
  public void suspend(Supplier<Optional<Checkpoint>> checkpoint) {
    board.close();
    if (System.nanoTime() - startedAtNanos >= LEAST_NANOS_ALONE) {
      try {
        save(checkpoint.get());
      } catch (InterruptedException e) {
        throw cancelled();
      }
    }
  }

  @Override
  public void close() {
    board.close();
    helpers.dismiss();
  }

  private void save(Optional<Checkpoint> state) throws InterruptedException {
    try {
      if (state.isPresent()) {
        saves.save(state.get());
      }
    } finally {
      saving.set(false);
    }
  }

  private void spreadWhenDue() {
    long now = System.nanoTime();
    if (now - roundAtNanos < ROUND_NANOS) {
      return;
    }
    roundAtNanos = now;
    // With helpers to keep busy, the job's thread must be free to book outcomes at once.
    for (; submitted && threads < cores - (helpers.working() > 0 ? 0 : 1); threads++) {
      chores.once("a search's thread", () -> new Worker().call(Priority.LONG, this::runAll));
    }
    long alone = LEAST_NANOS_ALONE + NANOS_ALONE_AN_EVENT * assignment.run().record().events();
    if (submitted && now - startedAtNanos >= alone) {
      helpers.invite();
    }
  }

  private Void runAll() throws InterruptedException {
    try {
      for (Optional<PendingUnits.Entry> entry; (entry = board.take()).isPresent(); ) {
        run(entry.get());
      }
    } catch (RuntimeException | Error e) {
      failure = e;
    }
    return null;
  }

  private void run(PendingUnits.Entry entry) throws InterruptedException {
    traps.pass(entry.unit());
    board.finish(entry, task.run(entry.unit()));
  }

  private String inWords(SearchProgress progress) {
    int nodes = helpers.working() + 1;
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
