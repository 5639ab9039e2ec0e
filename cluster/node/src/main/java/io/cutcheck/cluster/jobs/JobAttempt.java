package io.cutcheck.cluster.jobs;

import io.cutcheck.check.Checker;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt, on this node, at the open questions of one check. A question that fails, or turns
 * out to be a long search for which there is no place now, does not hold up the others.
 */
final class JobAttempt {
  private static final Logger LOG = LoggerFactory.getLogger(JobAttempt.class);
  private static final Duration SLOW_QUESTION = Duration.ofSeconds(2);
  private static final long SLOW_NANOS_AN_EVENT = 2000;

  private final CheckId id;
  private final RunEntry run;
  private final Suite suite;
  private final Gate.Ticket ticket;
  private final Worker worker = new Worker();
  private final long startedAtNanos = System.nanoTime();
  private final List<Verdict> verdicts = new ArrayList<>();
  private Priority priority;
  private Report header;
  private int current = -1;
  private long askedAtNanos;
  private volatile String progress = "loading the run";
  private boolean interrupted;
  private boolean deferred;
  private boolean cancelled;
  private boolean news;
  private String failure;

  JobAttempt(CheckId id, RunEntry run, Suite suite, Gate.Ticket ticket, Priority priority) {
    this.id = id;
    this.run = run;
    this.suite = suite;
    this.ticket = ticket;
    this.priority = priority;
    suite.questions().forEach(question -> verdicts.add(Verdict.running(question, "queued")));
  }

  /** Goes on from an earlier attempt's verdicts. */
  synchronized void resume(Report stored) {
    verdicts.clear();
    verdicts.addAll(stored.verdicts());
  }

  /** Decides what it can, and gives back its core and memory. */
  void work(TraceLoader.Work<RunEntry, Trace> source, Engine engine)
      throws IOException, InterruptedException {
    try (ticket) {
      worker.call(priority, () -> decideAll(source.on(run), engine));
    } catch (RuntimeException | Error e) {
      fail("reading the run", e);
    }
  }

  private Void decideAll(Trace trace, Engine engine) {
    CrashPoint.JOB_STARTED.reach();
    synchronized (this) {
      header = Report.of(run.name(), trace, List.of());
    }
    var checker = new Checker(trace);
    for (int i = 0; i < suite.questions().size(); i++) {
      if (begin(i)) {
        Question question = suite.questions().get(i);
        var assignment = new QuestionContext(id, run, trace, question, text -> progress = text);
        try {
          end(engine.decide(checker, assignment), null);
        } catch (RuntimeException | Error e) {
          end(null, e);
          checker = new Checker(trace);
        }
      }
    }
    return null;
  }

  private synchronized boolean begin(int question) {
    if (cancelled || verdicts.get(question).status() != Status.RUNNING) {
      return false;
    }
    current = question;
    askedAtNanos = System.nanoTime();
    progress = "deciding";
    return true;
  }

  private synchronized void end(Verdict verdict, Throwable problem) {
    // An interrupt that we did not send means that the node is stopping.
    cancelled |= (Thread.interrupted() || problem instanceof CancellationException) && !interrupted;
    if (verdict != null) {
      verdicts.set(current, verdict);
      news = true;
    } else if (interrupted) {
      deferred = true;
    } else if (!cancelled) {
      fail(suite.questions().get(current).name(), problem);
    }
    interrupted = false;
    current = -1;
  }

  private synchronized void fail(String what, Throwable problem) {
    LOG.error("{} failed at {}", id, what, problem);
    failure = "%.60s: %.200s".formatted(what, problem);
  }

  /** Moves a slow question out of the way of ordinary work. Returns whether there is one. */
  synchronized boolean makeWay() {
    long patience = SLOW_QUESTION.toNanos() + SLOW_NANOS_AN_EVENT * run.record().events();
    if (current < 0 || System.nanoTime() - askedAtNanos < patience) {
      return false;
    }
    if (priority != Priority.LONG && !interrupted) {
      if (ticket.tryBecomeLong(TraceLoader.memoryToCheck(run.record()))) {
        priority = Priority.LONG;
        worker.lower(priority);
      } else {
        interrupted = true;
        worker.interrupt();
      }
    }
    return true;
  }

  synchronized void cancel() {
    cancelled = true;
    if (current >= 0) {
      interrupted = true;
      worker.interrupt();
    }
  }

  /** The verdicts so far, if there are new ones since this was last asked, or in any case. */
  synchronized Optional<Report> report(boolean onlyNews) {
    if (header == null || onlyNews && !news) {
      return Optional.empty();
    }
    news = false;
    long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedAtNanos);
    return Optional.of(header.withVerdicts(verdicts).withStats(Map.of("millis", millis)));
  }

  synchronized JobProgress progress() {
    return new JobProgress(
        current, current < 0 && header != null ? "storing the report" : progress);
  }

  synchronized boolean isLong() {
    return priority == Priority.LONG;
  }

  /** Whether a search was put off, and is to be taken up as a long one. */
  synchronized boolean deferred() {
    return deferred && !cancelled;
  }

  /** What went wrong, or null. */
  synchronized String failure() {
    return cancelled ? null : failure;
  }

  CheckId id() {
    return id;
  }

  RunEntry run() {
    return run;
  }
}
