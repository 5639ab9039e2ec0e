package io.cutcheck.check;

import io.cutcheck.query.Question;
import io.cutcheck.query.Rejection;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.Fault;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;

/**
 * Checks many runs against one suite in this process: as many at once as threads and memory allow,
 * with the results in the order of the runs. A failure on one run does not stop the others.
 */
public record Batch(
    Suite suite, CheckOptions options, Limits limits, int threads, FollowUp followUp) {
  /** Deciding takes about as much memory again as reading does; the rest is the collector's. */
  private static final int MEMORY_PER_READ = 3;

  /** Hears of each run once, in order, on the caller's thread. */
  public interface Listener {
    /** What is being worked on. Any thread may call this. */
    void working(String activity);

    void done(RunSource run, RunResult result) throws IOException;

    /** The tool failed on this run: it ran out of memory, could not read, or has a bug. */
    void failed(RunSource run, Throwable failure) throws IOException;
  }

  /** More work on a report, done while its run is still in memory. */
  @FunctionalInterface
  public interface FollowUp {
    Report apply(Trace trace, Checker checker, Report report);
  }

  public Batch(Suite suite, CheckOptions options, Limits limits, int threads) {
    this(suite, options, limits, threads, (_, _, report) -> report);
  }

  private record Job(RunSource run, long bytes, Future<RunResult> result) {}

  public void check(List<RunSource> runs, Listener listener)
      throws IOException, InterruptedException {
    boolean shared = threads > 1 && runs.size() > 1;
    int ownThreads = Math.max(1, threads / Math.max(1, runs.size()));
    long heap = Runtime.getRuntime().maxMemory();
    Deque<Job> started = new ArrayDeque<>();
    // On a full heap a worker can die before it has completed its job, which then never ends.
    Thread caller = Thread.currentThread();
    Error[] fatal = new Error[1];
    ThreadFactory workers =
        Thread.ofPlatform()
            .daemon()
            .uncaughtExceptionHandler(
                (_, failure) -> {
                  fatal[0] = failure instanceof Error error ? error : null;
                  caller.interrupt();
                })
            .factory();
    ExecutorService pool = Executors.newFixedThreadPool(threads, workers);
    try {
      for (RunSource run : runs) {
        // A result keeps its run's share of the memory until it is delivered: proofs are large.
        long bytes = shared ? Math.min(heap, memoryFor(run)) : heap;
        long mostEvents = 0;
        while (started.size() >= 2 * threads || bytes > heap - reserved(started)) {
          mostEvents = Math.max(mostEvents, deliverFirst(started, shared, pool, listener));
        }
        if (started.isEmpty()) {
          HeapTrimmer.betweenRuns(mostEvents);
        }
        started.add(new Job(run, bytes, pool.submit(() -> checkOne(run, ownThreads, listener))));
      }
      while (!started.isEmpty()) {
        deliverFirst(started, shared, pool, listener);
      }
    } catch (InterruptedException e) {
      if (fatal[0] != null) {
        throw fatal[0];
      }
      throw e;
    } finally {
      pool.shutdownNow();
    }
  }

  private static long reserved(Deque<Job> jobs) {
    return jobs.stream().mapToLong(Job::bytes).sum();
  }

  private long memoryFor(RunSource run) {
    try {
      return MEMORY_PER_READ * Traces.estimateMemory(run, limits);
    } catch (RejectedRun | IOException _) {
      // Reading it will fail in the same way, and is where that is reported.
      return 0;
    }
  }

  /** Returns how many events the run may have had. */
  private long deliverFirst(
      Deque<Job> started, boolean shared, ExecutorService pool, Listener listener)
      throws IOException, InterruptedException {
    Job job = started.remove();
    Future<RunResult> result = awaited(job.result());
    if (shared && mayLackMemory(result)) {
      // The estimates may have been too low. Only a run that fails with the heap to itself fails.
      for (Job other : started) {
        awaited(other.result());
      }
      result = awaited(pool.submit(() -> checkOne(job.run(), 1, listener)));
    }
    if (result.state() == Future.State.SUCCESS) {
      listener.done(job.run(), result.resultNow());
      return result.resultNow() instanceof Report report ? report.events() : Long.MAX_VALUE;
    }
    listener.failed(job.run(), result.exceptionNow());
    return Long.MAX_VALUE;
  }

  private static boolean mayLackMemory(Future<RunResult> result) {
    if (result.state() == Future.State.SUCCESS) {
      return result.resultNow() instanceof Report report
          && report.verdicts().stream().anyMatch(verdict -> verdict.status() == Status.FAILED);
    }
    return result.state() == Future.State.FAILED && Fault.of(result.exceptionNow()).isOfMemory();
  }

  private static Future<RunResult> awaited(Future<RunResult> result) throws InterruptedException {
    try {
      result.get();
    } catch (ExecutionException _) {
      // The future keeps its failure for the caller.
    }
    return result;
  }

  private static long millisSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1_000_000;
  }

  private RunResult checkOne(RunSource run, int ownThreads, Listener listener) throws IOException {
    long start = System.nanoTime();
    listener.working("reading " + run.name());
    Trace trace;
    try {
      trace = Traces.read(run, limits, ownThreads);
    } catch (RejectedRun rejected) {
      return new Rejection(run.name(), rejected.problems());
    }
    long readMillis = millisSince(start);
    HeapTrimmer trimmer = new HeapTrimmer();
    Consumer<Question> starting =
        question -> {
          listener.working(run.name() + ": " + question.name());
          if (threads == 1) {
            trimmer.betweenQuestions();
          }
        };
    Checker checker = new Checker(trace, MessageIds.in(run, limits));
    Report report =
        followUp.apply(
            trace, checker, checker.report(run.name(), suite, options, ownThreads, starting));
    return report.withStats(Map.of("read_millis", readMillis, "millis", millisSince(start)));
  }
}
