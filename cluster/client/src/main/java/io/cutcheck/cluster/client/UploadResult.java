package io.cutcheck.cluster.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.query.Rejection;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** The result of an upload, as the client sees it. */
public sealed interface UploadResult {
  /** For logs that could not even be packed. */
  static UploadResult rejected(String run, RejectedRun why) throws IOException {
    return new Rejected(
        (ObjectNode) new ObjectMapper().readTree(new Rejection(run, why.problems()).toBytes()));
  }

  /** For an earlier upload, of which a batch has kept the first problem. */
  static UploadResult refused(String run, JsonNode problem) {
    String code = problem.path("code").asText();
    // A batch has codes of its own, such as name_taken and lost, which no report can carry.
    if (Stream.of(Problem.Code.values()).noneMatch(it -> it.toString().equals(code))) {
      return new Conflict(problem.path("message").asText());
    }
    ObjectNode report = JsonNodeFactory.instance.objectNode().put("run", run);
    report.putArray("rejected").add(problem);
    return new Rejected(report);
  }

  /**
   * Acknowledged, though perhaps not validated yet. Not {@code created} if the cluster had these
   * logs already.
   *
   * @param warnings those of this upload, if other files lay beside the logs the first time
   * @param sha256 that of the stored run, or null if it is not known
   */
  record Stored(boolean created, List<String> warnings, String sha256) implements UploadResult {}

  /** The logs break a rule. The report has the keys {@code run} and {@code rejected}. */
  record Rejected(ObjectNode report) implements UploadResult {}

  /** The name is taken by other logs, or a batch has something else against the run. */
  record Conflict(String message) implements UploadResult {}
}
