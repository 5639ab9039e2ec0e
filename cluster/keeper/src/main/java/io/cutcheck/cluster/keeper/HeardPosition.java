package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.Sighting;
import io.cutcheck.cluster.archive.SightingFile;
import java.util.Optional;

/** The newest confirmed position that this node has heard of. */
final class HeardPosition {
  private final SightingFile file;
  private final int level;
  private volatile Sighting accepted;

  HeardPosition(SightingFile file, int level) {
    this.file = file;
    this.level = level;
  }

  /** It may be from an earlier process, and of a history that the keepers lack. */
  LogCall.Caller caller() {
    return new LogCall.Caller(file.newest().orElse(null), level);
  }

  /** For the answer to a call that showed {@link #caller}. */
  synchronized void hear(Sighting at) {
    if (at != null) {
      file.hear(at);
      accepted = file.newest().orElseThrow();
    }
  }

  /** Empty until a keeper has named one. */
  Optional<Sighting> newest() {
    return Optional.ofNullable(accepted);
  }

  /** Zero until a keeper has named one. */
  long position() {
    return accepted instanceof Sighting at ? at.position() : 0;
  }

  /** Zero until a keeper has named one. */
  long cluster() {
    return accepted instanceof Sighting at ? at.cluster() : 0;
  }
}
