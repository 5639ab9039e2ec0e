package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.check.CheckTable.Job;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The names of the runs that uploads on this node are recording, and the jobs that wait for that.
 */
final class ReservedRuns {
  private final Map<String, Integer> uploads = new HashMap<>();
  private final Map<String, List<Job>> deferred = new HashMap<>();

  synchronized void begin(String run) {
    uploads.merge(run, 1, Integer::sum);
  }

  /** Whether the job must wait for an upload's {@link #end}, which then returns it. */
  synchronized boolean defers(Job job) {
    String run = job.check().run();
    boolean waits = job.claim().origin() == JobOrigin.UPLOAD && uploads.containsKey(run);
    if (waits) {
      deferred.computeIfAbsent(run, _ -> new ArrayList<>()).add(job);
    }
    return waits;
  }

  synchronized List<Job> end(String run) {
    uploads.computeIfPresent(run, (_, count) -> count == 1 ? null : count - 1);
    return Objects.requireNonNullElse(deferred.remove(run), List.of());
  }
}
