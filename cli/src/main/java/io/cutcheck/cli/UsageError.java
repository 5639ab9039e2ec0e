package io.cutcheck.cli;

import io.cutcheck.cluster.client.ClusterException;

/** The user asked for something that makes no sense. The message is all that they are shown. */
public final class UsageError extends RuntimeException {
  public UsageError(String message) {
    super(message, null, false, false);
  }

  /** Throws a cluster's refusal as a usage error, and returns any other failure. */
  public static ClusterException unlessRefused(ClusterException e) {
    if (e.isRefusal()) {
      throw new UsageError("cutcheck: " + e.getMessage());
    }
    return e;
  }
}
