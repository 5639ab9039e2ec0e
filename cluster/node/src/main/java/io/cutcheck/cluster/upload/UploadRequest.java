package io.cutcheck.cluster.upload;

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
 * @param nonce random, and the same in every attempt at it
 * @param early whether it is to be answered before its run is validated
 * @param wasAccepted whether an older version has stored the logs, which are then read as it did
 */
public record UploadRequest(
    Call call,
    String run,
    SuiteChoice suite,
    String batch,
    Map<String, String> tags,
    long nonce,
    boolean early,
    boolean wasAccepted) {
  public UploadRequest {
    NameRule.require(run);
    tags = Map.copyOf(tags);
  }

  /** The logs, as they are to be read for this request. */
  RunSource reading(RunSource logs) {
    return wasAccepted ? logs.asAccepted() : logs;
  }

  /** One that only has the run stored and validated. */
  UploadRequest bare() {
    return new UploadRequest(call, run, null, null, tags, nonce, false, wasAccepted);
  }
}
