package io.cutcheck.cluster.client;

import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;

/** The cluster refused a call, or could not be reached for as long as the client would wait. */
public final class ClusterException extends IOException {
  /** The cluster lacks a receipt that it has given. That is no fault of the call. */
  static final int RECEIPT_MISSING = 412;

  private final int status;

  private final boolean byANode;

  ClusterException(int status, String message) {
    this(status, message, false);
  }

  ClusterException(int status, String message, boolean byANode) {
    super(message);
    this.byANode = byANode;
    this.status = status;
  }

  /** The HTTP status of the last answer, or 0 if there was none. */
  public int status() {
    return status;
  }

  /** The message of any attempt at the call that failed with these words, the last one first. */
  public Optional<String> failureWith(String words) {
    return Stream.concat(Stream.of(this), Stream.of(getSuppressed()))
        .map(it -> String.valueOf(it.getMessage()))
        .filter(it -> it.contains(words))
        .findFirst();
  }

  /** Whether a node has read the call and refused it, and not a gateway or the HTTP server. */
  boolean isRefusalByANode() {
    return byANode && isRefusal();
  }

  /** Whether the call itself was wrong, so that repeating it can't help. */
  public boolean isRefusal() {
    return status >= 400 && status < 500 && status != RECEIPT_MISSING;
  }
}
