package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.job.Validation;
import io.cutcheck.cluster.catalog.lookup.CheckTarget;
import io.cutcheck.cluster.catalog.lookup.TextDigests;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.common.UploadOrigin;
import io.cutcheck.cluster.jobs.RunValidator;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.convert.Conversions;
import io.cutcheck.trace.EventDigest;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Tells whether an upload has the logs of a stored run, in another tar or under another name. */
public record LogComparer(
    Catalog catalog, Scheduler scheduler, TraceLoader loader, LargerNodes nodes) {
  private static final String DIGEST = "/peer/digest";
  private static final int MOST_CALL_BYTES = 4096;

  /** Names a stored run. */
  record Stored(String run, Blob tar) {}

  private record Result<T>(T value, RejectedRun rejected) {
    static <T> Result<T> of(RunSource logs, TraceLoader.LogsReader<T> reader) throws IOException {
      try {
        return new Result<>(reader.read(logs), null);
      } catch (RejectedRun e) {
        return new Result<>(null, e);
      }
    }

    T get() throws RejectedRun {
      if (rejected != null) {
        throw rejected;
      }
      return value;
    }
  }

  /**
   * The digest by which a batch is to know these logs.
   *
   * @param origin or null
   * @param stored the validated run that has them, which stays readable if limits are lowered; or
   *     null
   */
  String digest(String batch, UploadOrigin origin, RunSource logs, RunRow stored)
      throws RejectedRun, IOException, InterruptedException {
    if (textDigestIn(batch, origin, logs) instanceof String older) {
      return older;
    }
    if (stored != null) {
      long needed = stored.facts().leastMemoryBytes();
      Optional<String> larger =
          needed > nodes.own().memoryBytes()
              ? nodes.ask(
                  needed, DIGEST, new Stored(stored.name(), stored.facts().tar()), String.class)
              : Optional.empty();
      return larger.isPresent() ? larger.get() : parseKnown(logs, stored, EventDigest::of);
    }
    long most = nodes.own().memoryBytes();
    return nodes.read(
        limits -> {
          long guess = RunValidator.SLACK_BYTES + 2 * Traces.estimateMemory(logs, limits);
          try {
            return digestWithin(logs, limits.withMemoryBytes(Math.min(guess, most)));
          } catch (RejectedRun e) {
            if (guess >= most || e.problems().stream().noneMatch(RunValidator::mayBeForMemory)) {
              throw e;
            }
            return digestWithin(logs, limits.withMemoryBytes(most));
          }
        });
  }

  /** Takes the digest of a stored run, for a node that has too little memory for it. */
  public PeerEndpoint endpoint() {
    return PeerEndpoint.post(DIGEST, call -> digestOf(call.json(Stored.class, MOST_CALL_BYTES)));
  }

  private String digestOf(Stored asked) throws IOException, InterruptedException {
    RunRow run = catalog.read(new CheckTarget(asked.run, null, null)).run();
    if (run == null || !run.facts().tar().equals(asked.tar)) {
      throw new Unavailable(asked.run + " has gone during the upload");
    }
    long needed = run.facts().leastMemoryBytes();
    try (Permit permit =
        scheduler.requestToAcknowledge(RunValidator.SLACK_BYTES + needed, scheduler.cost(needed))) {
      return WaitingClient.compute(permit, () -> EventDigest.of(loader.load(run, false)));
    }
  }

  private String digestWithin(RunSource logs, Limits limits)
      throws RejectedRun, IOException, InterruptedException {
    return parse(logs, limits, limits.memoryBytes(), EventDigest::of);
  }

  /** That of a member of 3.1's time which has these logs, or null. */
  private String textDigestIn(String batch, UploadOrigin origin, RunSource logs)
      throws RejectedRun, IOException, InterruptedException {
    List<TextDigests.Known> older = catalog.read(new TextDigests(batch, logs.name(), origin));
    String text = older.isEmpty() ? null : textDigest(logs, 0);
    for (TextDigests.Known member : older) {
      if (member.digest().equals(text)
          || member.logs() != null && hasEventsOf(logs, member.logs())) {
        return member.digest();
      }
    }
    for (TextDigests.Known member : older) {
      if (member.logs() == null
          && !member.name().equals(logs.name())
          && nodes.read(limits -> Traces.hasColumnLogs(logs, limits))) {
        String message =
            "this may be the run %s, which is gone, and which its batch knows only by its JSON;"
                + " send it as a tar of JSON logs, or to a new batch";
        throw new RejectedRun(
            List.of(
                new Problem(Problem.Code.MALFORMED, message.formatted(member.name()), null, 0)));
      }
    }
    return null;
  }

  private String textDigest(RunSource logs, long tarBytes)
      throws RejectedRun, IOException, InterruptedException {
    return nodes.read(limits -> stream(tarBytes, logs, source -> Traces.digest(source, limits)));
  }

  boolean hasLogsOf(RunSource logs, RunRow stored)
      throws RejectedRun, IOException, InterruptedException {
    long bytes = stored.facts().tar().bytes();
    return textDigest(logs, bytes)
            .equals(
                stream(
                    bytes,
                    null,
                    _ -> loader.read(stored, old -> Traces.digest(old, TraceLoader.ADMITTED))))
        || hasEventsOf(logs, stored);
  }

  /** For column logs, whose text tells nothing of the same events in another encoding. */
  private boolean hasEventsOf(RunSource logs, RunRow stored)
      throws RejectedRun, IOException, InterruptedException {
    RunFacts facts = stored.facts();
    var known = new NodeLimits(0, facts.processes(), facts.events(), 0, 0);
    try {
      return nodes.read(
          limits -> {
            Limits raised = RunValidator.limits(RunValidator.limits(limits).withCountsOf(known));
            return stream(
                facts.tar().bytes(), logs, source -> compareEvents(source, raised, stored));
          });
    } catch (RejectedRun e) {
      if (Validation.lacksMemory(RunValidator.problems(logs.name(), e))) {
        nodes.requireNoneHasMoreMemory();
      }
      throw e;
    }
  }

  private boolean compareEvents(RunSource logs, Limits limits, RunRow stored)
      throws RejectedRun, IOException {
    Limits admitted = TraceLoader.ADMITTED.withMemoryBytes(limits.memoryBytes());
    // The loader would take a rejection for a fault of the stored copy.
    return loader
        .read(
            stored,
            old -> Result.of(old, _ -> Conversions.haveSameEvents(logs, limits, old, admitted)))
        .get();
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
    return parseKnown(logs, stored, Trace::warnings);
  }

  /** The logs are that run's, so what reading them takes is known. */
  private <T> T parseKnown(RunSource logs, RunRow stored, Function<Trace, T> use)
      throws RejectedRun, IOException, InterruptedException {
    long needed = stored.facts().leastMemoryBytes();
    if (needed > nodes.own().memoryBytes()) {
      nodes.requireNoneHasMoreMemory();
    }
    Limits limits = TraceLoader.ADMITTED.withMemoryBytes(nodes.own().memoryBytes());
    return parse(logs, limits, RunValidator.SLACK_BYTES + needed, use);
  }

  private <T> T parse(RunSource logs, Limits limits, long memory, Function<Trace, T> use)
      throws RejectedRun, IOException, InterruptedException {
    long cost = Math.max(0, memory - RunValidator.SLACK_BYTES);
    try (Permit permit = scheduler.requestToAcknowledge(memory, scheduler.cost(cost))) {
      return read(
          permit,
          logs,
          source -> use.apply(RunValidator.parse(source, limits, scheduler.memoryBytes())));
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
                return Result.of(logs, reader);
              } catch (OutOfMemoryError e) {
                throw new Unavailable("this node ran out of memory while reading the run");
              }
            });
    return result.get();
  }
}
