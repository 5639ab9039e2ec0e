package io.cutcheck.cluster.worker;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.job.JobRequest;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.JobRecord;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The passes of the jobs that a worker holds. */
final class Passes {
  /** A grant's jobs are held only a moment after its passes have come. */
  private static final Duration KEPT_AT_LEAST = Duration.ofSeconds(1);

  /**
   * @param logs null while they are lost
   */
  record Held(CheckId job, FileSlice logs, WorkApi.Pass pass, long atNanos) {}

  private final Map<CheckId, Held> byJob = new ConcurrentHashMap<>();
  private final Map<FileSlice, Held> byLogs = new ConcurrentHashMap<>();
  private final Clock clock;

  Passes(Clock clock) {
    this.clock = clock;
  }

  synchronized void add(JobRecord job, WorkApi.Pass pass) {
    var held = new Held(job.id(), job.run().logs(), pass, clock.nanoTime());
    byJob.put(held.job, held);
    if (held.logs != null) {
      byLogs.put(held.logs, held);
    }
  }

  WorkApi.Pass of(CheckId job) throws Unavailable {
    return require(byJob.get(job));
  }

  /** It fails if the logs have moved since the grant. The job then goes back, for a new one. */
  WorkApi.Pass of(FileSlice logs) throws Unavailable {
    return require(byLogs.get(logs));
  }

  WorkApi.Pass of(JobRequest request) throws Unavailable {
    return require(
        byJob.values().stream().filter(it -> request.isAbout(it.job)).findAny().orElse(null));
  }

  private static WorkApi.Pass require(Held held) throws Unavailable {
    if (held == null) {
      throw new Unavailable("this worker has no pass for that");
    }
    return held.pass;
  }

  boolean covers(FileSlice logs) {
    return byLogs.containsKey(logs);
  }

  synchronized void retain(Predicate<CheckId> isHeld) {
    byJob
        .values()
        .removeIf(it -> clock.hasElapsed(KEPT_AT_LEAST, it.atNanos) && !isHeld.test(it.job));
    byLogs.keySet().retainAll(byJob.values().stream().map(Held::logs).collect(Collectors.toSet()));
  }
}
