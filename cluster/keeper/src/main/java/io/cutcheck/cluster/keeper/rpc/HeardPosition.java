package io.cutcheck.cluster.keeper.rpc;

import io.cutcheck.cluster.archive.LogPosition;
import io.cutcheck.cluster.archive.LogPositionFile;
import java.util.Optional;

/** The newest confirmed position that this node has heard of. */
public final class HeardPosition {
  private final LogPositionFile file;
  private final int level;
  private volatile LogPosition accepted;

  public HeardPosition(LogPositionFile file, int level) {
    this.file = file;
    this.level = level;
  }

  /** It may be from an earlier process, and of a history that the keepers lack. */
  public LogCall.Caller caller() {
    return new LogCall.Caller(file.newest().orElse(null), level);
  }

  /** For the answer to a call that showed {@link #caller}. */
  public synchronized void hear(LogPosition at) {
    if (at != null) {
      file.hear(at);
      accepted = file.newest().orElseThrow();
    }
  }

  /** Empty until a keeper has named one. */
  public Optional<LogPosition> newest() {
    return Optional.ofNullable(accepted);
  }

  /** Zero until a keeper has named one. */
  public long position() {
    return accepted instanceof LogPosition at ? at.position() : 0;
  }

  /** Zero until a keeper has named one. */
  public long cluster() {
    return accepted instanceof LogPosition at ? at.cluster() : 0;
  }
}
