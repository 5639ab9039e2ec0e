package io.cutcheck.cluster.worker;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.job.Validation;
import io.cutcheck.cluster.jobs.CheckpointShelf;
import io.cutcheck.cluster.jobs.JobRecord;
import io.cutcheck.cluster.jobs.JobResults;
import io.cutcheck.cluster.search.Checksummed;
import io.cutcheck.query.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Has a node store a worker's reports and checkpoints, if it can one that has the run's logs. */
record RemoteResults(NodeLink nodes, Passes passes) implements JobResults, CheckpointShelf {
  private static final Duration SILENCE = Duration.ofSeconds(15);

  /** It tries several nodes, so another worker would do no better. */
  @Override
  public Duration patience() {
    return Duration.ofMinutes(5);
  }

  @Override
  public Optional<Report> stored(CheckRow check) throws IOException {
    byte[] report = check.report() == null ? new byte[0] : call(check.id(), WorkApi.REPORT, null);
    return report.length == 0 ? Optional.empty() : Optional.of(Report.parse(report));
  }

  @Override
  public void deliver(JobRecord before, Report result, Validation validation) throws IOException {
    byte[] body = new WorkApi.Result(before.inputs(), result.toBytes(), validation).toBytes();
    if (body.length > Checksummed.MOST_BYTES - Integer.BYTES) {
      throw new Undeliverable("a report of " + body.length + " bytes is for a node to make", null);
    }
    try {
      call(before.id(), WorkApi.REPORT, body);
    } catch (NodeLink.Refused e) {
      throw new Undeliverable(e.getMessage(), e);
    }
  }

  @Override
  public boolean save(CheckId job, String key, long steps, long unreadableSteps, byte[] bytes)
      throws IOException {
    String query = "?steps=" + steps + "&unreadable=" + unreadableSteps;
    return call(job, WorkApi.CHECKPOINT + key + query, bytes).length > 0;
  }

  @Override
  public Optional<byte[]> load(CheckId job, String key) throws IOException {
    return Optional.of(call(job, WorkApi.CHECKPOINT + key, null)).filter(bytes -> bytes.length > 0);
  }

  /** Both ways with a checksum, since a changed bit could change a verdict. */
  private byte[] call(CheckId job, String path, byte[] body) throws IOException {
    WorkApi.Pass pass = passes.of(job);
    byte[] wrapped = body == null ? null : Checksummed.wrap(body);
    return nodes.callAny(
        pass.replicas(),
        new NodeLink.Request(path, pass.text(), wrapped, SILENCE),
        in -> Checksummed.unwrap(in.readAllBytes()));
  }
}
