package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.time.Duration;

/** Reads logs that nobody has vouched for, within the memory that the gate has granted. */
final class UploadValidator {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(90);
  private static final long SLACK_BYTES = 32 << 20;

  /** A valid run, with the memory that it occupies and no core. */
  record Valid(Trace trace, Gate.Ticket ticket) {}

  private record Result<T>(T value, RejectedRun rejected) {}

  private final Gate gate;
  private final TraceLoader loader;
  private final Limits limits;

  UploadValidator(Gate gate, TraceLoader loader, Limits limits) {
    this.gate = gate;
    this.loader = loader;
    this.limits = limits.withMemoryBytes(Math.min(limits.memoryBytes(), gate.memoryBytes()));
  }

  long estimate(RunSource source) throws RejectedRun, IOException {
    return Traces.estimateMemory(source, limits);
  }

  Valid read(RunSource source, long estimate, Runnable inLine)
      throws RejectedRun, IOException, InterruptedException {
    long memory = SLACK_BYTES + 2 * estimate;
    if (memory < limits.memoryBytes()) {
      try {
        return read(source, memory, TraceLoader.cost(estimate), inLine);
      } catch (RejectedRun e) {
        // It may only have beaten the estimate. The verdict on it is the full limit's to give.
        if (e.problems().stream().noneMatch(this::mayBeForMemory)) {
          throw e;
        }
      }
    }
    return read(source, limits.memoryBytes(), TraceLoader.cost(estimate), inLine);
  }

  /** A bomb takes seconds to reach the limit on bytes, and need not do so twice. */
  private boolean mayBeForMemory(Problem problem) {
    return problem.code() == Problem.Code.TOO_LARGE
        && !problem.message().contains("decompressed bytes");
  }

  private Valid read(RunSource source, long memory, long cost, Runnable inLine)
      throws RejectedRun, IOException, InterruptedException {
    Gate.Ticket ticket = gate.enter(Priority.ORDINARY, memory, cost, LONGEST_WAIT, inLine);
    Trace trace = null;
    try {
      trace = work(_ -> Traces.read(source, limits.withMemoryBytes(memory)));
      ticket.resize(TraceLoader.memoryToCheck(trace.memoryBytes(), trace.events().count()));
      ticket.leaveCore();
      return new Valid(trace, ticket);
    } finally {
      if (trace == null) {
        ticket.close();
      }
    }
  }

  /** Digests cost a tenth of a whole check, so they are made only here, when two tars differ. */
  boolean sameLogs(RunSource source, RunEntry stored)
      throws RejectedRun, IOException, InterruptedException {
    long cost = TraceLoader.cost(stored.record().memoryBytes() / 2);
    Gate.Ticket ticket = gate.enter(Priority.ORDINARY, SLACK_BYTES, cost, LONGEST_WAIT);
    try (ticket) {
      return work(
          _ ->
              Traces.digest(source, limits)
                  .equals(loader.read(stored, logs -> Traces.digest(logs, TraceLoader.ADMITTED))));
    }
  }

  private static <T> T work(TraceLoader.Work<Void, T> work)
      throws RejectedRun, IOException, InterruptedException {
    Result<T> result =
        new Worker()
            .call(
                Priority.ORDINARY,
                () -> {
                  try {
                    return new Result<>(work.on(null), null);
                  } catch (RejectedRun e) {
                    return new Result<T>(null, e);
                  } catch (OutOfMemoryError e) {
                    throw new Unavailable("this node ran out of memory while reading the run");
                  }
                });
    if (result.rejected() != null) {
      throw result.rejected();
    }
    return result.value();
  }
}
