package io.cutcheck.cluster.zookeeper;

import java.io.IOException;

/** A server's folder could be read, and what was read is wrong. */
final class DamagedDisk extends IOException {
  private static final long serialVersionUID = 1;

  DamagedDisk(String message, Throwable cause) {
    super(message, cause);
  }
}
