package io.cutcheck.cluster.archive;

import java.io.IOException;

/**
 * The archive has something that the given head does not lead to. Either another leader has moved
 * the head since, which is harmless, or the head has gone back, and the cluster must stop. Only
 * ZooKeeper can tell which.
 */
public final class Diverged extends IOException {
  /** What the archive has. */
  public enum Kind {
    OTHER_BLOCK,
    /** A rebuild, by this cluster or another, has ended the head's generation in the bucket. */
    LATER_GENERATION,
    /** The bucket that is to be rebuilt from is growing. */
    STILL_WRITTEN
  }

  private final Kind kind;

  Diverged(String message) {
    this(Kind.OTHER_BLOCK, message);
  }

  Diverged(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
