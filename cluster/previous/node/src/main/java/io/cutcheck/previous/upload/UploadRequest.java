package io.cutcheck.previous.upload;

import io.cutcheck.previous.catalog.CallArrival;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.cluster.common.NameRule;
import java.util.Map;
import java.util.Optional;

/**
 * A client's request to store a run.
 *
 * @param suite null if none is to be checked
 * @param batch null if it joins none
 * @param tags those of the request, which win over the manifest's
 * @param nonce random, and the same on every node that this request passes through
 * @param found null from a node of version 1.0, which does not say
 * @param hasBytes the node that passes it on, if that offers to keep a copy, or else null
 */
public record UploadRequest(
    String run,
    String suite,
    String batch,
    Map<String, String> tags,
    long nonce,
    StateOnArrival found,
    String hasBytes) {
  public UploadRequest {
    NameRule.require(run);
    tags = tags == null ? Map.of() : Map.copyOf(tags);
  }

  /** Empty if an older node has passed it on. */
  Optional<CallArrival> arrival() {
    return Optional.ofNullable(found).map(StateOnArrival::arrival);
  }

  UploadRequest withBytesOn(String node) {
    return new UploadRequest(run, suite, batch, tags, nonce, found, node);
  }

  /** The check that the upload asks for. */
  Optional<CheckId> check() {
    return Optional.ofNullable(suite).map(name -> new CheckId(run, name));
  }
}
