package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.common.NameRule;
import java.util.Optional;

/**
 * A client's request to store a run.
 *
 * @param suite null if none is to be checked
 * @param batch null if it joins none
 * @param nonce random, and the same on every node that this request passes through
 */
public record UploadRequest(String run, String suite, String batch, long nonce) {
  public UploadRequest {
    NameRule.require(run);
  }

  /** The check that the upload asks for. */
  Optional<CheckId> check() {
    return Optional.ofNullable(suite).map(name -> new CheckId(run, name));
  }
}
