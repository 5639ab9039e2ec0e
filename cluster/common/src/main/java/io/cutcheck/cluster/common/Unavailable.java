package io.cutcheck.cluster.common;

import java.io.IOException;

/** The cluster can't do this now: no quorum, too few replicas, no room. It may work later. */
public final class Unavailable extends IOException {
  /** What a node says while an upgrade is being carried out, for tools that wait for it. */
  public static final String UPGRADING = "the older version's catalog is being upgraded";

  public Unavailable(String message) {
    super(message);
  }

  public Unavailable(String message, Throwable cause) {
    super(message, cause);
  }
}
