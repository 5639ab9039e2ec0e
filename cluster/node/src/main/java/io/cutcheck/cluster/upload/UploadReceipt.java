package io.cutcheck.cluster.upload;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.query.Rejection;
import io.cutcheck.trace.RejectedRun;
import java.io.IOException;
import java.util.List;

/**
 * A node's result for an upload.
 *
 * @param problems for a rejected one, the contract's list of them
 * @param warnings of a repeated one, which the stored run and its reports may lack
 * @param sha256 of the stored run's tar; null if there is none
 * @param suite the exact name of the version that it is checked against, or null
 */
public record UploadReceipt(
    Kind kind, JsonNode problems, List<String> warnings, String sha256, String suite) {
  public UploadReceipt(Kind kind, JsonNode problems, List<String> warnings) {
    this(kind, problems, warnings, null, null);
  }

  public UploadReceipt {
    warnings = warnings == null ? List.of() : List.copyOf(warnings);
  }

  /** The first two are acknowledgements. */
  public enum Kind {
    CREATED,
    SAME,
    CONFLICT,
    REJECTED
  }

  /** Whether a node with higher limits might take the run. */
  boolean isTooLarge() {
    return kind == Kind.REJECTED
        && problems
            .valueStream()
            .allMatch(problem -> "too_large".equals(problem.path("code").asText()));
  }

  /** Whether a node with more memory might take the run. */
  boolean lacksMemory() {
    return kind == Kind.REJECTED
        && problems
            .valueStream()
            .allMatch(problem -> problem.path("message").asText().contains("bytes of memory"));
  }

  static UploadReceipt of(Kind kind) {
    return new UploadReceipt(kind, null, null);
  }

  public static UploadReceipt rejected(String run, RejectedRun rejected) throws IOException {
    byte[] json = new Rejection(run, rejected.problems()).toBytes();
    return new UploadReceipt(Kind.REJECTED, HttpJson.MAPPER.readTree(json).get("rejected"), null);
  }
}
