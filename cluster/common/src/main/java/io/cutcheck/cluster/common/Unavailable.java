package io.cutcheck.cluster.common;

import java.io.IOException;

/** The cluster can't do this now: no quorum, too few replicas, no room. It may work later. */
public final class Unavailable extends IOException {
  public Unavailable(String message) {
    super(message);
  }

  public Unavailable(String message, Throwable cause) {
    super(message, cause);
  }
}
