package io.cutcheck.cluster.jobs;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.job.Validation;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.Unvalidated;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.query.Rejection;
import io.cutcheck.trace.EventDigest;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;

/**
 * Reads a run's logs for the first time. They may be hostile, so that stays within the limits in
 * the run's row and the memory that the job was given. It needs no catalog.
 */
public final class RunValidator {
  public static final long SLACK_BYTES = 32 << 20;

  /**
   * @param trace null unless the logs are valid
   */
  record Reading(Validation validation, Trace trace) {}

  private RunValidator() {}

  static Reading read(CheckId job, RunRow run, TraceLoader loader) throws IOException {
    Unvalidated how = run.facts().unvalidated();
    long most = Math.min(how.limits().memoryBytes(), loader.memoryBytes());
    // The reader counts what it may come to hold, which was up to twice what was ever live at once.
    long allowed = Math.min(most, SLACK_BYTES + 2 * run.facts().memoryBytes());
    // A run may be rejected for its memory only if it has had all of that.
    boolean hasAll = run.facts().memoryBytes() >= most;
    Limits limits = limits(how.limits()).withMemoryBytes(allowed);
    // A rejection is returned, so that the store holds the copy against its hash first.
    return loader.readUnvalidated(
        run,
        source -> {
          RunSource logs = how.wasAccepted() ? source.asAccepted() : source;
          try {
            Trace trace = parse(logs, limits, loader.memoryBytes());
            RunFacts facts = facts(run.facts().tar(), trace);
            String digest = how.wantsDigest() ? EventDigest.of(trace) : null;
            return new Reading(Validation.valid(job, facts, digest), trace);
          } catch (RejectedRun e) {
            boolean isFinal =
                hasAll || e.problems().stream().noneMatch(RunValidator::mayBeForMemory);
            return new Reading(
                isFinal
                    ? Validation.rejected(
                        job,
                        run.facts().tar(),
                        problems(run.name(), e),
                        limits(limits(how.limits()).withMemoryBytes(most)))
                    : Validation.underestimated(job, run.facts().tar()),
                null);
          }
        });
  }

  /**
   * Odd logs can take up to about twice what the reader counts. If such a run exhausts the heap
   * with most of the node's memory granted, no later try will do better, so it gets half the limit.
   * A run that is within that was not to blame.
   */
  public static Trace parse(RunSource logs, Limits limits, long nodeMemoryBytes)
      throws RejectedRun, IOException {
    if (limits.memoryBytes() <= nodeMemoryBytes / 2) {
      return Traces.read(logs, limits);
    }
    try {
      return Traces.read(logs.withHeapCheck(new HeapReserve()::requireRoom), limits);
    } catch (OutOfMemoryError e) {
      return Traces.read(logs, limits.withMemoryBytes(limits.memoryBytes() / 2));
    }
  }

  /** A compression bomb takes seconds to reach the limit on bytes, and need not do so twice. */
  public static boolean mayBeForMemory(Problem problem) {
    return problem.code() == Problem.Code.TOO_LARGE
        && !problem.message().contains("decompressed bytes");
  }

  /** The contract's list. */
  public static JsonNode problems(String run, RejectedRun rejected) throws IOException {
    byte[] json = new Rejection(run, rejected.problems()).toBytes();
    return CatalogCodec.MAPPER.readTree(json).get("rejected");
  }

  public static NodeLimits limits(Limits limits) {
    return new NodeLimits(
        limits.lineBytes(),
        limits.processes(),
        limits.events(),
        limits.logBytes(),
        limits.memoryBytes());
  }

  public static Limits limits(NodeLimits limits) {
    return new Limits(
        Math.toIntExact(limits.lineBytes()),
        Math.toIntExact(limits.processes()),
        Math.toIntExact(limits.events()),
        limits.logBytes(),
        limits.memoryBytes());
  }

  private static RunFacts facts(Blob tar, Trace trace) {
    return new RunFacts(
        tar,
        trace.processNames().size(),
        trace.events().count(),
        trace.memoryBytes(),
        trace.sealed(),
        trace.readingBytes());
  }
}
