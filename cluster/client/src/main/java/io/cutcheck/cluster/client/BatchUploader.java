package io.cutcheck.cluster.client;

import static java.net.http.HttpRequest.BodyPublishers.noBody;
import static java.net.http.HttpRequest.BodyPublishers.ofByteArray;
import static java.net.http.HttpRequest.BodyPublishers.ofString;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.UploadOrigin;
import io.cutcheck.convert.Conversions;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.discovery.TarOfRuns;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Uploads runs whose names may recur from night to night. A run keeps its own name unless other
 * logs, outside this batch, have it. Then it is stored as {@code NAME@BATCH}. An upload is answered
 * once it is stored, so it may yet be rejected.
 *
 * <p>However an upload fails, its batch gets a rejection, unless the cluster is out of reach.
 */
public record BatchUploader(ClusterClient cluster, UploadOptions options) {
  private static final String NO_TAR = "These logs could not be packed.\n";
  private static final String ILLEGAL_NAME = "on a cluster, a name must match " + NameRule.RULE;
  private static final int ROUNDS = 3;

  /** A node takes 8 KiB of headers. Beside very long tags, many origins don't fit. */
  private static final int LONGEST_PATH = 7000;

  private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(1);

  private interface Attempt {
    NamedResult make() throws IOException, RejectedRun, InterruptedException;
  }

  /** What became of an upload, and under which name. */
  public record NamedResult(String run, UploadResult result) {
    static NamedResult of(String run, int status, JsonNode body, String detail, String sha256)
        throws ClusterException {
      if (status == 409) {
        return new NamedResult(run, new UploadResult.Conflict(detail));
      }
      if (body.has("rejected")) {
        return new NamedResult(run, new UploadResult.Rejected(ClusterClient.rejection(run, body)));
      }
      if (status < 200 || status > 202) {
        throw new ClusterException(status, detail);
      }
      List<String> warnings = body.path("warnings").valueStream().map(JsonNode::asText).toList();
      return new NamedResult(
          run,
          new UploadResult.Stored(
              status == 201 || body.path("created").asBoolean(), warnings, sha256));
    }
  }

  /** What an upload has come to once its run is validated. */
  public NamedResult validated(NamedResult upload) throws IOException, InterruptedException {
    return new NamedResult(upload.run, cluster.validated(upload.run, upload.result));
  }

  /** Uploads a folder or a tar. */
  public NamedResult upload(String run, Path logs) throws IOException, InterruptedException {
    UploadOrigin origin = Origins.of(logs);
    if (options.batch() != null && Origins.isUnmatchedPattern(logs)) {
      return unmatched(run, logs, origin);
    }
    return settle(
        run,
        origin,
        true,
        () -> {
          try (PackedRun packed = PackedRun.of(logs, options.ignored())) {
            return send(run, packed.body(), null, origin);
          }
        });
  }

  /**
   * Uploads small folders, whose names are legal and differ, to the batch in one call. The results
   * are by those names. A run that has none is to be uploaded by itself, which also tells what is
   * wrong.
   */
  public Map<String, NamedResult> uploadTogether(SequencedMap<String, Path> folders)
      throws InterruptedException {
    var results = new HashMap<String, NamedResult>();
    try {
      sendTogether(folders, results);
      return results;
    } catch (IOException | RejectedRun | RuntimeException | Error _) {
      return results;
    }
  }

  private void sendTogether(SequencedMap<String, Path> folders, Map<String, NamedResult> results)
      throws IOException, RejectedRun, InterruptedException {
    List<RunSource> left = new ArrayList<>();
    for (var folder : folders.entrySet()) {
      RunSource run = RunSource.of(folder.getKey(), folder.getValue());
      left.add(Conversions.forUpload(run.ignoring(options.ignored()), 1));
    }
    for (int round = 0; round < ROUNDS && !left.isEmpty(); round++) {
      Thread.sleep(BETWEEN_ROUNDS.multipliedBy(round));
      var origins = new ArrayList<UploadOrigin>();
      for (RunSource run : left) {
        origins.add(Origins.of(folders.get(run.name())));
      }
      String path =
          "/v1/batches/"
              + ClusterClient.escape(options.batch())
              + "/runs"
              + options.parameters(true).add("origin", UploadOrigin.join(origins));
      if (path.length() > LONGEST_PATH) {
        break;
      }
      var tar = new ByteArrayOutputStream();
      TarOfRuns.write(left, tar);
      JsonNode answers = cluster.postRuns(path, ofByteArray(tar.toByteArray())).path("runs");
      if (answers.size() != left.size()) {
        throw new ClusterException(0, "the answer is not about the runs that were sent");
      }
      var again = new ArrayList<RunSource>();
      for (int at = 0; at < left.size(); at++) {
        JsonNode answer = answers.get(at);
        int status = answer.path("status").asInt();
        if (status >= 500) {
          again.add(left.get(at));
        } else if (status < 300 || status == 409 || answer.has("rejected")) {
          String detail = answer.path("problem").path("detail").asText();
          results.put(
              left.get(at).name(),
              NamedResult.of(
                  answer.path("run").asText(),
                  status,
                  answer,
                  detail,
                  answer.path("sha256").textValue()));
        }
      }
      left = again;
    }
  }

  /**
   * Every run that is sent by itself passes here. A node tells the batch of what it refuses, and
   * this does so for all else.
   */
  private NamedResult settle(String run, UploadOrigin origin, boolean isLocal, Attempt attempt)
      throws IOException, InterruptedException {
    try {
      try {
        return attempt.make();
      } catch (IOException | RejectedRun | RuntimeException | Error e) {
        if (!(e instanceof ClusterException answer && answer.isRefusalByANode())) {
          tellBatch(run, origin, e);
        }
        throw e;
      }
    } catch (RejectedRun e) {
      return new NamedResult(run, UploadResult.rejected(run, e));
    } catch (ClusterException e) {
      if (e.status() == 403 && isLocal) {
        return malformed(run, e.getMessage());
      }
      if (e.status() == 400 && !NameRule.isValid(run)) {
        return malformed(run, ILLEGAL_NAME);
      }
      throw e;
    }
  }

  /** The batch gets something to reject instead of the run, lest it pass without that. */
  private void tellBatch(String run, UploadOrigin origin, Throwable why)
      throws InterruptedException {
    try {
      if (options.batch() != null) {
        cluster.put(
            run,
            ofString(NO_TAR),
            withoutTags().options.parameters(true).add("origin", origin),
            options.batch(),
            false);
      }
    } catch (IOException untold) {
      why.addSuppressed(untold);
    }
  }

  /** Tells the batch of a pattern that matches nothing in a bucket. */
  public NamedResult unmatched(S3Location pattern) throws IOException, InterruptedException {
    return unmatched(pattern.name(), pattern, Origins.of(pattern, pattern));
  }

  private NamedResult unmatched(String name, Object pattern, UploadOrigin folder)
      throws IOException, InterruptedException {
    String every = UploadOrigin.EVERY_RUN;
    settle(every, folder, true, () -> withoutTags().send(every, noBody(), null, folder));
    return malformed(name, "nothing matches " + pattern);
  }

  private BatchUploader withoutTags() {
    return new BatchUploader(
        cluster,
        new UploadOptions(
            options.suite(), options.batch(), Map.of(), options.altered(), options.ignored()));
  }

  /**
   * Has the cluster fetch a tar or a folder of logs from a bucket. The pattern that has matched it
   * may be its own name.
   */
  public NamedResult upload(S3Location logs, S3Location pattern)
      throws IOException, InterruptedException {
    UploadOrigin origin = Origins.of(logs, pattern);
    return settle(logs.name(), origin, false, () -> send(logs.name(), noBody(), logs, origin));
  }

  /**
   * Logs with an illegal name are sent though they will be refused, since their batch must hear of
   * them.
   */
  private NamedResult send(String run, BodyPublisher tar, S3Location from, UploadOrigin origin)
      throws IOException, InterruptedException {
    QueryString parameters = options.parameters(true).add("from", from).add("origin", origin);
    if (from != null) {
      options.ignored().globs().forEach(glob -> parameters.add("ignore", glob));
    }
    NamedResult result = cluster.put(run, tar, parameters, options.batch(), true);
    return NameRule.isValid(run) ? result : malformed(run, ILLEGAL_NAME);
  }

  private static NamedResult malformed(String run, String message) throws IOException {
    var problem = new Problem(Problem.Code.MALFORMED, message, null, 0);
    return new NamedResult(run, UploadResult.rejected(run, new RejectedRun(List.of(problem))));
  }
}
