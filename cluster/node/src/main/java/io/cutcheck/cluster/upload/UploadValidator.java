package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.RunValidator;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.scheduling.StageTimes.Stage;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.RunTags;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;

/** Parses uploaded logs, which may be hostile, within the memory that the scheduler has granted. */
public final class UploadValidator {
  static final long SLACK_BYTES = 32 << 20;

  /** A valid run in memory. Closing it gives the memory back. */
  record ValidatedRun(Trace trace, Map<String, String> manifestTags, Permit permit)
      implements AutoCloseable {
    @Override
    public void close() {
      permit.close();
    }
  }

  private record Result<T>(T value, RejectedRun rejected) {}

  private final Scheduler scheduler;
  private final TraceLoader loader;
  private final Limits limits;
  private final StageTimes stages;
  private final MachineSpeed speed = new MachineSpeed();
  private final Set<Permit> validating = ConcurrentHashMap.newKeySet();
  private volatile boolean stopping;

  public UploadValidator(
      Scheduler scheduler, TraceLoader loader, Limits limits, StageTimes stages) {
    this.stages = stages;
    this.scheduler = scheduler;
    this.loader = loader;
    this.limits = limits.withMemoryBytes(Math.min(limits.memoryBytes(), scheduler.memoryBytes()));
  }

  MachineSpeed speed() {
    return speed;
  }

  /** How large a run may be here. */
  Limits limits() {
    return limits;
  }

  /** A quick guess at the memory that the trace will take. */
  long estimate(RunSource logs) throws RejectedRun, IOException {
    return Traces.estimateMemory(logs, limits);
  }

  /**
   * @param queued is called once the scheduler's backlog counts this upload
   */
  ValidatedRun validate(RunSource logs, long estimate, Runnable queued)
      throws RejectedRun, IOException, InterruptedException {
    long cost = scheduler.cost(estimate);
    // The reader counts what it may come to hold, which was up to twice what was ever live at once.
    long allowed = SLACK_BYTES + 2 * estimate;
    if (allowed < limits.memoryBytes()) {
      try {
        return validate(logs, SLACK_BYTES + estimate, allowed, cost, queued);
      } catch (RejectedRun e) {
        // The estimate may have been too low. Only the full limit can reject a run as too large.
        if (e.problems().stream().noneMatch(this::mayBeForMemory)) {
          throw e;
        }
      }
    }
    // A run that may be blamed for a full heap must have had the heap to itself.
    long most = limits.memoryBytes();
    return validate(logs, mayFillHeap(most) ? scheduler.memoryBytes() : most, most, cost, queued);
  }

  private boolean mayFillHeap(long memory) {
    return memory > scheduler.memoryBytes() / 2;
  }

  /** A compression bomb takes seconds to reach the limit on bytes, and need not do so twice. */
  private boolean mayBeForMemory(Problem problem) {
    return problem.code() == Problem.Code.TOO_LARGE
        && !problem.message().contains("decompressed bytes");
  }

  private ValidatedRun validate(
      RunSource logs, long reserved, long allowed, long cost, Runnable queued)
      throws RejectedRun, IOException, InterruptedException {
    Permit permit = scheduler.requestToAcknowledge(reserved, cost);
    queued.run();
    Trace trace = null;
    try {
      long requestedAt = stages.now();
      WaitingClient.awaitAdmission(permit, this::requireRunning);
      long admittedAt = stages.end(Stage.WAITING_TO_VALIDATE, requestedAt);
      Trace read = readUnlessStopped(permit, logs, allowed);
      requireRunning(); // Its permit may have been cancelled just as it ended.
      Map<String, String> tags = RunTags.of(logs, TraceLoader.ADMITTED);
      trace = read;
      stages.end(Stage.VALIDATING, admittedAt);
      speed.recordValidation(scheduler.cost(trace.memoryBytes()), permit.questionTime());
      permit.resize(SLACK_BYTES + trace.memoryBytes());
      return new ValidatedRun(trace, tags, permit);
    } finally {
      if (trace == null) {
        permit.close();
      }
    }
  }

  /** Ends all validating, which would hold up the checks that the node means to finish. */
  void stop() {
    stopping = true;
    validating.forEach(Permit::cancel);
  }

  private Trace readUnlessStopped(Permit permit, RunSource logs, long allowed)
      throws RejectedRun, IOException, InterruptedException {
    validating.add(permit);
    try {
      requireRunning();
      return read(permit, logs, source -> parse(source, allowed));
    } catch (CancellationException e) {
      requireRunning();
      throw e;
    } finally {
      validating.remove(permit);
    }
  }

  private void requireRunning() throws Unavailable {
    if (stopping) {
      throw new Unavailable("this node is stopping; send the upload again");
    }
  }

  private Trace parse(RunSource logs, long memory) throws RejectedRun, IOException {
    return RunValidator.parse(logs, limits.withMemoryBytes(memory), scheduler.memoryBytes());
  }

  /**
   * The digest of logs that nothing else reads just now.
   *
   * @param memoryBytes roughly what their trace takes
   */
  String digest(RunSource logs, Limits most, long memoryBytes)
      throws RejectedRun, IOException, InterruptedException {
    try (Permit permit =
        scheduler.requestToAcknowledge(SLACK_BYTES, scheduler.cost(memoryBytes / 4))) {
      return read(permit, logs, source -> Traces.digest(source, most));
    }
  }

  boolean sameLogs(RunSource logs, RunRow stored)
      throws RejectedRun, IOException, InterruptedException {
    long cost = scheduler.cost(stored.facts().memoryBytes() / 2);
    try (Permit permit = scheduler.requestToAcknowledge(SLACK_BYTES, cost)) {
      return read(
          permit,
          logs,
          source ->
              Traces.digest(source, limits)
                  .equals(loader.read(stored, old -> Traces.digest(old, TraceLoader.ADMITTED))));
    }
  }

  /**
   * Validates an upload that has the stored run's logs, unless it also has the same files beside
   * them. Returns its warnings, or none if they must be those of the stored run.
   */
  List<String> validateRepeat(RunSource logs, RunRow stored)
      throws RejectedRun, IOException, InterruptedException {
    try (Permit permit = scheduler.requestToAcknowledge(SLACK_BYTES, 0)) {
      TraceLoader.LogsReader<List<String>> beside =
          source -> Traces.besideLogs(source, TraceLoader.ADMITTED);
      if (read(permit, logs, source -> beside.read(source).equals(loader.read(stored, beside)))) {
        return List.of();
      }
    }
    try (ValidatedRun valid = validate(logs, estimate(logs), () -> {})) {
      return valid.trace().warnings();
    }
  }

  private static <T> T read(Permit permit, RunSource logs, TraceLoader.LogsReader<T> reader)
      throws RejectedRun, IOException, InterruptedException {
    Result<T> result =
        WaitingClient.compute(
            permit,
            () -> {
              try {
                return new Result<>(reader.read(logs), null);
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
