package io.cutcheck.cluster.upload;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.query.Rejection;
import io.cutcheck.trace.RejectedRun;
import java.io.IOException;

/**
 * A node's result for an upload.
 *
 * @param problems for a rejected one, the contract's list of them
 */
public record UploadReceipt(Kind kind, JsonNode problems) {
  /** The first two are acknowledgements. */
  public enum Kind {
    CREATED,
    SAME,
    CONFLICT,
    REJECTED
  }

  static UploadReceipt of(Kind kind) {
    return new UploadReceipt(kind, null);
  }

  public static UploadReceipt rejected(String run, RejectedRun rejected) throws IOException {
    byte[] json = new Rejection(run, rejected.problems()).toBytes();
    return new UploadReceipt(Kind.REJECTED, HttpJson.MAPPER.readTree(json).get("rejected"));
  }
}
