package io.cutcheck.cluster.upload;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.trace.RunSource;
import java.util.Map;

/**
 * A client's request to store a run.
 *
 * @param suite null if none is to be checked
 * @param batch null if it joins none
 * @param tags those of the request, which win over the manifest's
 * @param nonce random, and the same on every node that this request passes through
 * @param hasBytes the node that passes it on, if that offers to keep a copy, or else null
 * @param wasAccepted whether the logs come from the store, and are read as those of a stored run
 *     are
 */
public record UploadRequest(
    Call call,
    String run,
    SuiteChoice suite,
    String batch,
    Map<String, String> tags,
    long nonce,
    String hasBytes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean wasAccepted) {
  public UploadRequest {
    NameRule.require(run);
    tags = Map.copyOf(tags);
  }

  public UploadRequest(
      Call call,
      String run,
      SuiteChoice suite,
      String batch,
      Map<String, String> tags,
      long nonce,
      String hasBytes) {
    this(call, run, suite, batch, tags, nonce, hasBytes, false);
  }

  /** The logs, as they are to be read for this request. */
  RunSource reading(RunSource logs) {
    return wasAccepted ? logs.asAccepted() : logs;
  }

  /** Only a batch needs the digest, to notice one run under two names. */
  RunSource withDigestIfNeeded(RunSource logs) {
    return batch == null ? logs : logs.withDigest();
  }

  UploadRequest withBytesOn(String node) {
    return new UploadRequest(call, run, suite, batch, tags, nonce, node, wasAccepted);
  }
}
