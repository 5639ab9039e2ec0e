package io.cutcheck.cluster.client;

import java.io.IOException;

/** The cluster refused a call, or could not be reached for as long as the client would wait. */
public final class ClusterException extends IOException {
  /** The cluster lacks a receipt that it has given. That is no fault of the call. */
  static final int RECEIPT_MISSING = 412;

  private final int status;

  ClusterException(int status, String message) {
    super(message);
    this.status = status;
  }

  /** The HTTP status of the last answer, or 0 if there was none. */
  public int status() {
    return status;
  }

  /** Whether the call itself was wrong, so that repeating it can't help. */
  public boolean isRefusal() {
    return status >= 400 && status < 500 && status != RECEIPT_MISSING;
  }
}
