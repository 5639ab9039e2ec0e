package io.cutcheck.cluster.archive;

import java.io.IOException;

/** Bytes that are not what was written. */
public final class DamagedData extends IOException {
  public DamagedData(String message) {
    super(message);
  }
}
