package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.NameRule;
import java.util.Map;

/**
 * A client's request to store a run.
 *
 * @param suite null if none is to be checked
 * @param batch null if it joins none
 * @param tags those of the request, which win over the manifest's
 * @param nonce random, and the same on every node that this request passes through
 * @param hasBytes the node that passes it on, if that offers to keep a copy, or else null
 */
public record UploadRequest(
    Call call,
    String run,
    SuiteChoice suite,
    String batch,
    Map<String, String> tags,
    long nonce,
    String hasBytes) {
  public UploadRequest {
    NameRule.require(run);
    tags = Map.copyOf(tags);
  }

  UploadRequest withBytesOn(String node) {
    return new UploadRequest(call, run, suite, batch, tags, nonce, node);
  }
}
