package io.cutcheck.cluster.jobs;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.job.Validation;
import io.cutcheck.cluster.catalog.queue.ValidationJob;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.FatalErrors;
import io.cutcheck.cluster.common.InjectedFailure;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Relay;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.scheduling.WorkerThread;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt, on this machine, at the open questions of one check. A question that fails does not
 * hold up the others, and is {@code failed} if it is the second attempt that does. Long questions
 * take turns with the others. The attempt ends when all are decided, or when its permit is
 * cancelled or preempted.
 */
final class JobAttempt {
  private static final Logger LOG = LoggerFactory.getLogger(JobAttempt.class);
  private static final Duration JUST_BEGUN = Duration.ofSeconds(2);

  private final QueuedJob job;
  private final JobRecord record;
  private volatile RunRow run;
  private final Suite suite;
  private final Permit permit;
  private final Clock clock;
  private final long startedAtNanos;
  private final List<Verdict> verdicts = new ArrayList<>();
  private final List<Integer> open = new ArrayList<>();

  private final RecordedVerdicts recorded;
  private final boolean hasFailedBefore;
  private volatile Validation validation;
  private volatile boolean validationIsRecorded;
  private volatile long memoryToCheck;
  private Report header;
  private boolean news;

  private boolean wanted = true;
  private boolean takenAway;
  private String failure;
  private volatile boolean computing = true;
  private volatile JobProgress progress = new JobProgress(-1, "loading the run");

  /** Leaves out the questions that are cancelled, or that an earlier attempt has ended. */
  JobAttempt(
      QueuedJob job,
      JobRecord record,
      Optional<Report> stored,
      Suite suite,
      Permit permit,
      Clock clock) {
    this.job = job;
    this.record = record;
    this.run = record.run();
    this.suite = suite;
    this.permit = permit;
    this.clock = clock;
    this.startedAtNanos = clock.nanoTime();
    recorded = new RecordedVerdicts(record.check().findings());
    hasFailedBefore = record.claim().failure() != null;
    for (Question question : suite.questions()) {
      int at = verdicts.size();
      verdicts.add(
          stored.map(it -> it.verdicts().get(at)).orElse(Verdict.running(question, "queued")));
      if (verdicts.get(at).status() == Status.RUNNING && recorded.status(at) != Status.CANCELLED) {
        open.add(at);
      }
    }
  }

  /**
   * Reads a run that is not validated, in place of loading it. It must be called by the loader that
   * {@link #run} is given.
   *
   * @return null if there is nothing to ask of it
   */
  Trace validate(TraceLoader loader) throws IOException {
    RunValidator.Reading reading = RunValidator.read(id(), run, loader);
    if (reading.trace() != null) {
      run = run.withLogs(run.logs(), reading.validation().facts());
      if (!RetryPolicy.runsAlone(record.claim())) {
        permit.resize(TraceLoader.memoryToCheck(run, suite));
      }
    }
    CrashPoint.UPLOAD_VALIDATED.reach();
    validation = reading.validation();

    return ValidationJob.is(id()) ? null : reading.trace();
  }

  /**
   * What this attempt has found of the run, which must be recorded before any verdict, or with it.
   */
  Optional<Validation> unrecordedValidation() {
    return Optional.ofNullable(validation).filter(_ -> !validationIsRecorded);
  }

  /** From now on, other clients' validations go first. */
  void becomeOrdinary() {
    permit.hasAcknowledged();
  }

  void validationIsRecorded() {
    validationIsRecorded = true;
  }

  /** Decides what it can. The loader returns null if there is nothing to ask. */
  void run(Callable<Trace> load, Function<QuestionContext, CheckOptions> options)
      throws IOException, InterruptedException {
    try {
      WorkerThread.call(permit, () -> decideAll(load.call(), options));
    } catch (RuntimeException | Error e) {
      if (!isStopped()) {
        fail("reading the run", e);
      }
    }
    computing = false;
    progress = new JobProgress(-1, isStopped() ? "queued" : "storing the report");
  }

  private Void decideAll(Trace trace, Function<QuestionContext, CheckOptions> options)
      throws IOException, InterruptedException {
    if (trace == null) {
      return null;
    }
    CrashPoint.JOB_STARTED.reach();
    synchronized (this) {
      header = Report.of(run.name(), trace, List.of());
    }
    memoryToCheck = TraceLoader.memoryToCheck(run, suite);
    Relay.run(permit, relay -> takeTurns(relay, trace, options));
    return null;
  }

  private void takeTurns(
      Relay relay, Trace trace, Function<QuestionContext, CheckOptions> options) {
    var checker = new Checker(trace, clock::nanoTime);
    for (int at; relay.hasBaton() && (at = next()) >= 0 && !isStopped() && !relay.resume(at); ) {
      if (!decide(at, relay, trace, checker, options)) {
        // It was stopped at an arbitrary point, so what it has cached may be half made.
        checker = new Checker(trace, clock::nanoTime);
      }
    }
  }

  /** The open question that has had the fewest turns, or -1. */
  private synchronized int next() {
    return firstInTurn(-1);
  }

  /** The same, without this one. An untried one ends the search, since a suite may have 100,000. */
  private synchronized int firstInTurn(int without) {
    int first = -1;
    for (int at : open) {
      if (at != without && (first < 0 || job.turnsOf(at) < job.turnsOf(first))) {
        first = at;
        if (job.turnsOf(first) < 0) {
          break;
        }
      }
    }
    return first;
  }

  private boolean decide(
      int at,
      Relay relay,
      Trace trace,
      Checker checker,
      Function<QuestionContext, CheckOptions> options) {

    Question question = recorded.toAsk(at, suite.questions().get(at)).on(trace);
    long memory = TraceLoader.memoryToSuspend(run, memoryToCheck, question);
    var turns =
        new QuestionTurns(
            at,
            job,
            this::firstInTurn,
            permit,
            relay,
            run.facts().events(),
            memory,
            () -> progress = new JobProgress(at, "deciding"));
    try {
      turns.begin(Duration.ZERO);
      InjectedFailure.beforeQuestion(question.name());
      Consumer<String> show = text -> progress = new JobProgress(at, text);
      var context =
          new QuestionContext(job.id(), run, question, permit, turns, show, turns.searching());
      Verdict verdict = checker.check(question, options.apply(context).withSafePoint(turns));
      decided(at, recorded.orWithKeptWitness(at, verdict, trace.processNames()));
      return true;
    } catch (RuntimeException | Error e) {
      if (isStopped() || turns.haveCancelled(e)) {
        turns.endUnfinished();
      } else {
        failAt(at, e);
      }
      return false;
    }
  }

  private synchronized void decided(int at, Verdict verdict) {
    verdicts.set(at, verdict);
    news = true;
    permit.progressSaved();
    close(at);
  }

  private synchronized void close(int at) {
    open.remove((Integer) at);
  }

  /**
   * A first failure may be this node's, or for want of memory, so the job is tried elsewhere and
   * alone. Trouble with a disk or the network is never the question's.
   */
  private synchronized void failAt(int at, Throwable problem) {
    FatalErrors.requireRecoverable(problem);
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

  synchronized boolean hasDecidedAll() {
    return open.isEmpty() && failure == null;
  }

  void cancel() {
    synchronized (this) {
      wanted = false;
    }
    permit.cancel();
  }

  /** Cancels it because the job has ended, or another machine has it now. */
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

  HeldJob.Effort effort() {
    return new HeldJob.Effort(permit.timeWorked().toMillis(), computing && permit.waitsForCore());
  }

  JobProgress progress() {
    return progress;
  }

  /** Whether it is still reading the run, and no client has waited long for that. */
  synchronized boolean hasJustBegun() {
    return computing
        && header == null
        && (record.run().isValidated() || elapsed().compareTo(JUST_BEGUN) < 0);
  }

  boolean isComputing() {
    return computing;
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

  RunRow runRow() {
    return run;
  }

  /** The job as it was before this attempt. */
  JobRecord record() {
    return record;
  }
}
