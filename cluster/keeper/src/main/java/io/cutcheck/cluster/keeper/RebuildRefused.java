package io.cutcheck.cluster.keeper;

import java.io.IOException;

/** A rebuild has changed nothing. The message says why, and what the operator can do. */
public final class RebuildRefused extends IOException {
  public RebuildRefused(String message) {
    super(message);
  }
}
