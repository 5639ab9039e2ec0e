package io.cutcheck.cluster.client;

import static java.net.http.HttpRequest.BodyPublishers.noBody;
import static java.net.http.HttpRequest.BodyPublishers.ofFile;
import static java.net.http.HttpRequest.BodyPublishers.ofString;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Uploads runs whose names may recur from night to night. A run keeps its own name unless other
 * logs, outside this batch, have it. Then it is stored as {@code NAME@BATCH}.
 */
public record BatchUploader(ClusterClient cluster, UploadOptions options) {
  private static final String NO_TAR = "These logs could not be packed.\n";

  /** What became of an upload, and under which name. */
  public record NamedResult(String run, UploadResult result) {}

  private interface Logs {
    UploadResult sendAs(String run) throws IOException, InterruptedException;
  }

  /** Uploads a folder or a tar. */
  public NamedResult upload(String run, Path logs) throws IOException, InterruptedException {
    try (PackedRun packed = pack(run, logs)) {
      return upload(
          run,
          Optional.of(packed.file()),
          name -> cluster.put(name, ofFile(packed.file()), null, options));
    } catch (RejectedRun e) {
      return new NamedResult(run, UploadResult.rejected(run, e));
    }
  }

  /** If that fails, the batch gets something to reject instead, lest it pass without the run. */
  private PackedRun pack(String run, Path logs)
      throws IOException, RejectedRun, InterruptedException {
    try {
      return PackedRun.of(logs);
    } catch (IOException | RejectedRun e) {
      try {
        if (options.batch() != null) {
          upload(run, Optional.empty(), name -> cluster.put(name, ofString(NO_TAR), null, options));
        }
      } catch (IOException untold) {
        e.addSuppressed(untold);
      }
      throw e;
    }
  }

  /** Has the cluster fetch a tar or a folder of logs from a bucket. */
  public NamedResult upload(S3Location logs) throws IOException, InterruptedException {
    return upload(
        logs.name(), Optional.empty(), name -> cluster.put(name, noBody(), logs, options));
  }

  private NamedResult upload(String run, Optional<Path> file, Logs logs)
      throws IOException, InterruptedException {
    if (!NameRule.isValid(run)) {
      return new NamedResult(run, misnamed(run, logs));
    }
    String name = nameFor(run, file);
    UploadResult result = logs.sendAs(name);
    // Another batch may have taken the name meanwhile.
    String other = result instanceof UploadResult.Conflict ? nameFor(run, file) : name;
    return new NamedResult(other, other.equals(name) ? result : logs.sendAs(other));
  }

  /** They are sent though they will be refused, since their batch must hear of them. */
  private static UploadResult misnamed(String run, Logs logs)
      throws IOException, InterruptedException {
    try {
      logs.sendAs(run);
    } catch (ClusterException e) {
      if (e.status() != 400) {
        throw e;
      }
    }
    String message = "on a cluster, a name must match " + NameRule.RULE;
    var problem = new Problem(Problem.Code.MALFORMED, message, null, 0);
    return UploadResult.rejected(run, new RejectedRun(List.of(problem)));
  }

  private String nameFor(String run, Optional<Path> file) throws IOException, InterruptedException {
    if (options.batch() == null) {
      return run;
    }
    String qualified = NameRule.qualified(run, options.batch());
    if (find(qualified).isPresent()) {
      return qualified;
    }
    JsonNode stored = find(run).orElse(null);
    boolean usable =
        stored == null
            || stored
                .path("batches")
                .valueStream()
                .anyMatch(batch -> batch.asText().equals(options.batch()))
            || file.isPresent()
                && Sha256.of(file.get()).hash().equals(stored.path("sha256").asText());
    return usable ? run : qualified;
  }

  private Optional<JsonNode> find(String run) throws IOException, InterruptedException {
    try {
      return Optional.of(cluster.describeRun(run));
    } catch (ClusterException e) {
      if (e.status() == 404) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
