package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.CheckTable;
import io.cutcheck.cluster.catalog.check.CheckTable.Job;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.check.Owners;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** The reads of nodes' queues. */
public final class QueueQueries {
  /** The most jobs that one read goes through. */
  static final int PAGE = 1000;

  private QueueQueries() {}

  /**
   * A page of an owner's jobs, the most urgent first, and then in order of arrival.
   *
   * @param after for each origin, the last job that the caller has, if any
   */
  public record Arrivals(String owner, List<JobOrigin> origins, Map<JobOrigin, Key> after)
      implements Query<List<Job>> {
    @Override
    public List<Job> read(Rows rows) {
      var jobs = new ArrayList<Job>();
      for (JobOrigin origin : origins) {
        Key all = CheckTable.JOBS.key(owner, origin.ordinal());
        Key from = after.containsKey(origin) ? after.get(origin).successor() : all;
        CheckTable.JOBS
            .between(rows, from, all.end())
            .limit(PAGE - jobs.size())
            .forEach(entry -> jobs.add(entry.value()));
      }
      return jobs;
    }
  }

  /** How many jobs each of these nodes has. */
  public record Lengths(List<String> nodes) implements Query<List<Long>> {
    @Override
    public List<Long> read(Rows rows) {
      return nodes.stream().map(node -> CheckTable.jobsOf(rows, node)).toList();
    }
  }

  /** What an owner must know of a job that it holds. */
  public record JobState(CheckId check, JobClaim claim, String statuses) {}

  /** Those of these checks that still have a job. */
  public record States(List<CheckId> ids) implements Query<List<JobState>> {
    @Override
    public List<JobState> read(Rows rows) {
      return ids.stream()
          .flatMap(id -> CheckTable.get(rows, id).filter(CheckRow::hasJob).stream())
          .map(check -> new JobState(check.id(), check.claim(), check.statuses()))
          .toList();
    }
  }

  /**
   * Some of an owner's jobs that a thief may take, the most urgent first. A job that is set aside
   * waits on purpose, and one that has failed was sent there so that it is tried on another node.
   *
   * @param seed makes thieves choose differently
   */
  public record Movable(String owner, long seed, int most, String thief)
      implements Query<List<JobRecord>> {
    @Override
    public List<JobRecord> read(Rows rows) {
      var jobs = new ArrayList<>(CheckTable.JOBS.values(rows, owner).limit(PAGE).toList());
      Collections.shuffle(jobs, new Random(seed));
      return jobs.stream()
          .filter(job -> job.claim().failure() == null && !job.claim().isSetAside())
          .sorted(Comparator.comparing(job -> job.claim().origin()))
          .limit(most)
          .map(job -> JobRecord.of(rows, job.check()).orElseThrow())
          .filter(job -> new Owners(rows).suits(thief, job.run()))
          .toList();
    }
  }
}
