package io.cutcheck.cluster.client;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** What became of an upload. */
public sealed interface UploadResult {
  /** Acknowledged. Not {@code created} if the cluster had these logs already. */
  record Stored(boolean created) implements UploadResult {}

  /** The logs break a rule. The report has the keys {@code run} and {@code rejected}. */
  record Rejected(ObjectNode report) implements UploadResult {}

  /** The name is taken by other logs. */
  record Conflict(String message) implements UploadResult {}
}
