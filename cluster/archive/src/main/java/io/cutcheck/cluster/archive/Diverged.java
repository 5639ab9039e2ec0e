package io.cutcheck.cluster.archive;

import java.io.IOException;

/**
 * The archive has something that the given head does not lead to. Either another leader has moved
 * the head since, which is harmless, or the head has gone back, and the cluster must stop. Only
 * ZooKeeper can tell which.
 */
public final class Diverged extends IOException {
  Diverged(String message) {
    super(message);
  }
}
