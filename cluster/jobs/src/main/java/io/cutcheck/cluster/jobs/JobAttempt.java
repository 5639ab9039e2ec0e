package io.cutcheck.cluster.jobs;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.InjectedFailure;
import io.cutcheck.cluster.common.Vitals;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.TimeLimits;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.scheduling.WorkerThread;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt, on this node, at the open questions of one check. A question that fails does not
 * hold up the others, and is {@code failed} if it is the second attempt that does. Long questions
 * take turns with the others. The attempt ends when all are decided, or when its permit is
 * cancelled or preempted.
 */
final class JobAttempt {
  private static final Logger LOG = LoggerFactory.getLogger(JobAttempt.class);

  /** Questions that were never tried wait for a long one no more than so many short phases. */
  private static final int PATIENCE_IN_SHORT_PHASES = 3;

  private final QueuedJob job;
  private final RunEntry run;
  private final Suite suite;
  private final Permit permit;
  private final Clock clock;
  private final long startedAtNanos;
  private final List<Verdict> verdicts = new ArrayList<>();
  private final List<Integer> open = new ArrayList<>();

  private RecordedVerdicts recorded;
  private Report header;
  private boolean news;
  private boolean wanted = true;
  private boolean takenAway;
  private String failure;
  private boolean hasFailedBefore;
  private volatile JobProgress progress = new JobProgress(-1, "loading the run");

  JobAttempt(QueuedJob job, RunEntry run, Suite suite, Permit permit, Clock clock) {
    this.job = job;
    this.run = run;
    this.suite = suite;
    this.permit = permit;
    this.clock = clock;
    this.startedAtNanos = clock.nanoTime();
    for (Question question : suite.questions()) {
      open.add(verdicts.size());
      verdicts.add(Verdict.running(question, "queued"));
    }
  }

  /** Leaves out the questions that are cancelled, or that an earlier attempt has ended. */
  synchronized void resume(CheckRecord record, Optional<Report> stored) {
    recorded = new RecordedVerdicts(record);
    hasFailedBefore = record.claim().failure() != null;
    stored.ifPresent(report -> Collections.copy(verdicts, report.verdicts()));
    open.removeIf(
        at ->
            verdicts.get(at).status() != Status.RUNNING
                || StatusLetters.status(record.statuses(), at) == Status.CANCELLED);
  }

  /** Decides what it can. */
  void run(Callable<Trace> load, Function<QuestionContext, CheckOptions> options)
      throws IOException, InterruptedException {
    try {
      WorkerThread.call(permit, () -> decideAll(load.call(), options));
    } catch (RuntimeException | Error e) {
      if (!isStopped()) {
        fail("reading the run", e);
      }
    }
    progress = new JobProgress(-1, isStopped() ? "queued" : "storing the report");
  }

  private Void decideAll(Trace trace, Function<QuestionContext, CheckOptions> options) {
    CrashPoint.JOB_STARTED.reach();
    synchronized (this) {
      header = Report.of(run.name(), trace, List.of());
    }
    var checker = new Checker(trace, clock::nanoTime);
    for (int at; (at = next()) >= 0 && !isStopped(); ) {
      if (!decide(at, checker, options)) {
        // It was stopped at an arbitrary point, so what it has cached may be half made.
        checker = new Checker(trace, clock::nanoTime);
      }
    }
    return null;
  }

  /** The open question that has had the fewest turns, or -1. */
  private synchronized int next() {
    return open.stream().min(Comparator.comparingInt(job::turnsOf)).orElse(-1);
  }

  private boolean decide(int at, Checker checker, Function<QuestionContext, CheckOptions> options) {
    Question question = recorded.toAsk(at, suite.questions().get(at));
    var limits =
        TimeLimits.forQuestion(
            job.usualClass(), run.record().events(), Math.max(0, job.turnsOf(at)));
    boolean othersAreUntried = areOthersUntried(at);
    Optional<Duration> slice = timeBeforeSwitching(othersAreUntried, limits);
    BooleanSupplier timeIsUp =
        () -> slice.isPresent() && permit.questionTime().compareTo(slice.get()) >= 0;
    SafePoint safePoint =
        () -> {
          WorkerThread.SAFE_POINT.reach();
          // Protection is for getting through a stretch with no checkpoint, so no turn cuts it up.
          if (timeIsUp.getAsBoolean() && (othersAreUntried || !permit.isProtected())) {
            throw new CancellationException("another question's turn");
          }
        };
    Consumer<String> show = text -> progress = new JobProgress(at, text);
    show.accept("deciding");
    permit.beginQuestion(job.classOf(at), limits);
    try {
      permit.reach();
      InjectedFailure.beforeQuestion(question.name());
      var context = new QuestionContext(job.id(), run, question, permit, safePoint, show);
      decided(at, checker.check(question, options.apply(context).withSafePoint(safePoint)));
      return true;
    } catch (RuntimeException | Error e) {
      if (!isStopped() && !(e instanceof CancellationException && timeIsUp.getAsBoolean())) {
        failAt(at, e);
      } else if (isLong()) {
        job.markLong(at, permit.hasHadItsTurn());
      }
      return false;
    }
  }

  private synchronized boolean areOthersUntried(int at) {
    return open.stream().anyMatch(other -> other != at && job.turnsOf(other) < 0);
  }

  /** Empty if no other question is open. */
  private synchronized Optional<Duration> timeBeforeSwitching(boolean untried, TimeLimits limits) {
    Duration time =
        untried ? limits.shortPhase().multipliedBy(PATIENCE_IN_SHORT_PHASES) : limits.turn();
    return open.size() > 1 ? Optional.of(time) : Optional.empty();
  }

  private synchronized void decided(int at, Verdict verdict) {
    verdicts.set(at, verdict);
    news = true;
    permit.progressSaved();
    close(at);
  }

  private synchronized void close(int at) {
    open.remove((Integer) at);
    permit.setShareLeft((double) open.size() / verdicts.size());
  }

  /**
   * A first failure may be this node's, or for want of memory, so the job is tried elsewhere and
   * alone. Trouble with a disk or the network is never the question's.
   */
  private synchronized void failAt(int at, Throwable problem) {
    Vitals.requireRecoverable(problem);
    Question question = suite.questions().get(at);
    boolean passing =
        problem instanceof UncheckedIOException || problem instanceof CancellationException;
    if (hasFailedBefore && !passing) {
      LOG.error("{} failed again at {}", job.id(), question.name(), problem);
      decided(at, Verdict.of(question, Outcome.Failed.of(problem), List.of()));
    } else {
      close(at);
      fail(question.name(), problem);
    }
  }

  private synchronized void fail(String what, Throwable problem) {
    LOG.error("{} failed at {}", job.id(), what, problem);
    failure = "%.60s: %.200s".formatted(what, problem);
  }

  private boolean isStopped() {
    return permit.isCancelled() || permit.isPreempted();
  }

  /** Whether the record has cancelled a question that this attempt still means to decide. */
  synchronized boolean isCancelledBy(CheckRecord record) {
    return open.stream()
        .anyMatch(at -> StatusLetters.status(record.statuses(), at) == Status.CANCELLED);
  }

  void cancel() {
    synchronized (this) {
      wanted = false;
    }
    permit.cancel();
  }

  /** Cancels it because another node has the job now. */
  void takeAway() {
    synchronized (this) {
      wanted = false;
      takenAway = true;
    }
    permit.takeAway();
  }

  synchronized boolean wasTakenAway() {
    return takenAway;
  }

  /** The verdicts so far, if there are new ones since this was last asked, or in any case. */
  synchronized Optional<Report> report(boolean onlyNews) {
    if (header == null || onlyNews && !news) {
      return Optional.empty();
    }
    news = false;
    return Optional.of(
        header.withVerdicts(verdicts).withStats(Map.of("millis", elapsed().toMillis())));
  }

  /** If the attempt was preempted, the class of work in which the job is to go on. */
  synchronized Optional<WorkClass> continuesAs() {
    boolean preempted = permit.isPreempted() && wanted && failure == null && !open.isEmpty();
    return preempted ? Optional.of(job.classOf(next())) : Optional.empty();
  }

  /** What went wrong, or null. */
  synchronized String failure() {
    return wanted ? failure : null;
  }

  Duration elapsed() {
    return clock.since(startedAtNanos);
  }

  JobProgress progress() {
    return progress;
  }

  boolean isLong() {
    return permit.workClass() == WorkClass.LONG;
  }

  boolean isOutranked() {
    return permit.isOutranked();
  }

  QueuedJob job() {
    return job;
  }

  CheckId id() {
    return job.id();
  }

  RunEntry runEntry() {
    return run;
  }
}
