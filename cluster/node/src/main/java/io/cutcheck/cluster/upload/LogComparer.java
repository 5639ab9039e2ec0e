package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.lookup.OtherForms;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.common.UploadOrigin;
import io.cutcheck.cluster.jobs.RunValidator;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.convert.Conversions;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.util.List;

/** Tells whether an upload has the logs of a stored run, in another tar or under another name. */
public record LogComparer(
    Catalog catalog, Scheduler scheduler, TraceLoader loader, LargerNodes nodes) {
  private record Result<T>(T value, RejectedRun rejected) {}

  /**
   * @param tarBytes the length of its tar
   */
  String digest(RunSource logs, long tarBytes)
      throws RejectedRun, IOException, InterruptedException {
    return nodes.read(limits -> stream(tarBytes, logs, source -> Traces.digest(source, limits)));
  }

  /** The same for the very tar of a validated run, which stays readable if limits are lowered. */
  String digestOfStored(RunSource logs, long tarBytes)
      throws RejectedRun, IOException, InterruptedException {
    return stream(tarBytes, logs, source -> Traces.digest(source, TraceLoader.ADMITTED));
  }

  String digestOf(RunRow run) throws RejectedRun, IOException, InterruptedException {
    return stream(
        run.facts().tar().bytes(),
        null,
        _ -> loader.read(run, old -> Traces.digest(old, TraceLoader.ADMITTED)));
  }

  /** A digest that a sender has only stated proves nothing. */
  boolean hasLogsOf(RunSource logs, String digest, RunRow stored)
      throws RejectedRun, IOException, InterruptedException {
    TraceLoader.LogsReader<Boolean> isStated =
        source -> Traces.hasStatedDigest(source, TraceLoader.ADMITTED);
    return digest.equals(digestOf(stored))
            && !stream(0, logs, source -> isStated.read(source) || loader.read(stored, isStated))
        || hasEventsOf(logs, stored);
  }

  /** For column logs, whose digest tells nothing of the same events in another encoding. */
  boolean hasEventsOf(RunSource logs, RunRow stored)
      throws RejectedRun, IOException, InterruptedException {
    Limits limits = RunValidator.limits(nodes.own());
    return stream(
        stored.facts().tar().bytes(),
        logs,
        source -> loader.read(stored, old -> Conversions.haveSameEvents(source, old, limits)));
  }

  /**
   * Validates an upload that has the stored run's logs, unless it also has the same files beside
   * them. Returns its warnings, or none if they must be those of the stored run.
   */
  List<String> validateRepeat(RunSource logs, RunRow stored)
      throws RejectedRun, IOException, InterruptedException {
    TraceLoader.LogsReader<List<String>> beside =
        source -> Traces.besideLogs(source, TraceLoader.ADMITTED);
    if (stream(0, logs, source -> beside.read(source).equals(loader.read(stored, beside)))) {
      return List.of();
    }
    // The logs are known, and so is what reading them takes.
    long needed = stored.facts().leastMemoryBytes();
    if (needed > nodes.own().memoryBytes()) {
      nodes.requireNoneHasMoreMemory();
    }
    long memory = RunValidator.SLACK_BYTES + needed;
    try (Permit permit = scheduler.requestToAcknowledge(memory, scheduler.cost(needed))) {
      Limits limits = TraceLoader.ADMITTED.withMemoryBytes(nodes.own().memoryBytes());
      return read(
          permit,
          logs,
          source -> RunValidator.parse(source, limits, scheduler.memoryBytes()).warnings());
    }
  }

  /** For a reader that keeps nothing, and so need not wait for memory. */
  private <T> T stream(long tarBytes, RunSource logs, TraceLoader.LogsReader<T> reader)
      throws RejectedRun, IOException, InterruptedException {
    try (Permit permit = scheduler.requestToAcknowledge(0, scheduler.cost(tarBytes))) {
      return read(permit, logs, reader);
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

  /**
   * The digest by which a batch is to know these logs, which have that one. If it has their events
   * from the same place in another encoding, it is that run's, so that they count once.
   *
   * @param batch or null, and so with the origin
   */
  String asKnownTo(String batch, UploadOrigin origin, RunSource logs, String digest)
      throws RejectedRun, IOException, InterruptedException {
    if (batch != null && origin != null) {
      for (OtherForms.Form form : catalog.read(new OtherForms(batch, origin, digest))) {
        if (hasEventsOf(logs, form.run())) {
          return form.digest();
        }
      }
    }
    return digest;
  }
}
