package io.cutcheck.cluster.reports;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.check.MessageIds;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.QuestionMemory;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.ServiceHistory;
import io.cutcheck.cluster.scheduling.TimeLimits;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.scheduling.WorkerThread;
import io.cutcheck.query.Question;
import io.cutcheck.trace.LogLines;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/**
 * Runs the computing that a read needs, such as a proof or a diagram, in the scheduler's class for
 * reads. The work stops when its client has gone, and starts again if it is preempted, until it has
 * lost so much that the scheduler protects it.
 */
public record OnDemandWork(
    Scheduler scheduler, TraceLoader loader, CheckOptions usualOptions, Clock clock) {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(60);
  private static final Duration POLL = Duration.ofMillis(200);

  private static final int MOST_WAITING_A_CORE = 256;

  /** Each costs time in every decision of the scheduler's, however many cores there are. */
  private static final int MOST_WAITING = 512;

  /** Makes something of a run's trace. It may be called again after it was stopped. */
  interface TraceReader<T> {
    T read(Trace trace) throws IOException;
  }

  /** The options for checking within {@link #call}. */
  CheckOptions options() {
    return usualOptions.withSafePoint(WorkerThread.SAFE_POINT);
  }

  /** A checker for use within {@link #call}, which can read the run's logs again. */
  Checker checker(RunRow run, Trace trace) {
    return new Checker(
        trace,
        new MessageIds(
            (process, event) ->
                loader.read(
                    run,
                    logs -> LogLines.read(logs, TraceLoader.ADMITTED, process, event, event))));
  }

  <T> T call(RunRow run, BooleanSupplier clientGone, TraceReader<T> reader)
      throws IOException, InterruptedException {
    return call(run, List.of(), clientGone, reader);
  }

  /** The same, for a reader that decides these questions, one after another. */
  <T> T call(RunRow run, List<Question> asked, BooleanSupplier clientGone, TraceReader<T> reader)
      throws IOException, InterruptedException {
    var history = new ServiceHistory(clock.nanoTime());
    long memory =
        TraceLoader.memoryToCheck(run)
            + QuestionMemory.ofLargest(asked, run.facts().events())
            + asked.stream()
                .mapToLong(question -> QuestionMemory.of(question, run.facts().processes()))
                .max()
                .orElse(0);
    int mostWaiting = Math.min(MOST_WAITING, MOST_WAITING_A_CORE * scheduler.cores());
    Permit next =
        scheduler
            .requestUnlessCrowded(WorkClass.READ, history, memory, mostWaiting)
            .orElseThrow(() -> new Unavailable("this node has too much to do"));
    int turns = 0;
    while (true) {
      Permit permit = next;
      try (permit) {
        awaitAdmission(permit, clientGone);
        return WorkerThread.call(permit, clientGone, attempt(run, permit, turns, reader));
      } catch (CancellationException e) {
        if (!permit.isPreempted()) {
          throw new Unavailable("the client has gone", e);
        }
        turns += permit.hasHadItsTurn() ? 1 : 0;
      }
      next = scheduler.request(WorkClass.LONG, history, memory, 0);
    }
  }

  private <T> Callable<T> attempt(RunRow run, Permit permit, int turns, TraceReader<T> reader) {
    return () -> {
      Trace trace = loader.load(run, true);
      permit.beginQuestion(
          permit.workClass(), TimeLimits.forQuestion(WorkClass.READ, run.facts().events(), turns));
      return reader.read(trace);
    };
  }

  private void awaitAdmission(Permit permit, BooleanSupplier clientGone)
      throws Unavailable, InterruptedException {
    long start = clock.nanoTime();
    while (!permit.awaitAdmission(POLL)) {
      if (clientGone.getAsBoolean()) {
        throw new CancellationException();
      }
      if (permit.workClass() == WorkClass.READ && clock.hasElapsed(LONGEST_WAIT, start)) {
        throw new Unavailable("this node has been too busy for " + LONGEST_WAIT.toSeconds() + " s");
      }
    }
  }
}
