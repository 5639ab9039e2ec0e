package io.cutcheck.cli.submit;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.output.ExitTally;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.GateClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Option;

/**
 * {@code --max-failures}. It goes by the cluster's count, so all shards of a night stop together,
 * and a slow run does not hide the failures after it.
 */
final class FailureLimit {
  private static final long LOOK_EVERY_NANOS = Duration.ofMillis(500).toNanos();

  /** Starts no more uploads, and returns once those under way have ended. */
  interface UploadStopper {
    void stop() throws InterruptedException;
  }

  // Gains the cluster's time on a build that is plainly broken (not measured). Off because the runs
  // that are left out may have other bugs. Turn it on for large pull requests. See
  // journal/large-batches.md.
  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Once N runs of the batch have failed, send no more, and cancel the rest.")
  private Integer limit;

  private GateClient client;
  private String suite;
  private UploadStopper uploads;
  private long lastLook;
  private boolean reached;

  void check(boolean waitsForABatch) {
    if (limit != null && (limit < 1 || !waitsForABatch)) {
      throw new UsageError(
          "cutcheck: --max-failures must be 1 or more, and needs --batch and --wait");
    }
  }

  /** The stopper is null if the command sends no runs. */
  void watch(ClusterClient cluster, String batch, String version, UploadStopper stopper) {
    client = new GateClient(cluster, batch);
    suite = version;
    uploads = stopper;
    lastLook = System.nanoTime();
  }

  /** Waits for a run's result, and stops the batch meanwhile if that becomes due. */
  <T> T await(Future<T> result) throws IOException, InterruptedException, ExecutionException {
    while (limit != null && !reached) {
      long left = LOOK_EVERY_NANOS - (System.nanoTime() - lastLook);
      if (left > 0 && endsWithin(result, left)) {
        break;
      }
      look();
    }
    return result.get();
  }

  private static boolean endsWithin(Future<?> result, long nanos)
      throws InterruptedException, ExecutionException {
    try {
      result.get(nanos, TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }

  /** Looks once more, so that whether the batch is stopped does not depend on how fast it was. */
  void finish(ExitTally exit, PrintWriter err) throws IOException, InterruptedException {
    if (limit != null && !reached) {
      look();
    }
    if (reached) {
      // A gate may excuse that. It then knows best whether runs or verdicts are missing.
      exit.add(ExitCode.UNEXPECTED);
      err.printf(
          "cutcheck: %s has reached --max-failures %d, and the rest is cancelled%n",
          client.batch(), limit);
    }
  }

  private void look() throws IOException, InterruptedException {
    reached = client.failed(suite) >= limit;
    lastLook = System.nanoTime();
    if (!reached) {
      return;
    }
    // A cancelled verdict shows by itself, but a run that is never sent leaves no trace.
    if (uploads != null) {
      client.stop();
      uploads.stop();
    }
    client.cluster().cancelBatchCheck(client.batch(), suite);
  }
}
