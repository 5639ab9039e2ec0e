package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.Comparator;
import java.util.List;

/**
 * Lists the checkpoints of all runs, so that the room they take can be bounded. An entry is all in
 * its znode's name, and changes in one transaction with its checkpoint's record. It may outlast
 * that record, as when the run is deleted.
 */
public final class CheckpointIndex {
  /**
   * A checkpoint of so many bytes, and the job that saved it last. A later one has a higher serial.
   */
  public record Listed(CheckId checkpoint, CheckId job, long bytes, long serial) {
    String path() {
      return CatalogPaths.CHECKPOINTS
          + "/"
          + String.join(",", checkpoint.toString(), job.name(), "" + bytes, "" + serial);
    }

    private static Listed parse(String name) {
      String[] parts = name.split(",");
      return new Listed(
          new CheckId(parts[0], parts[1]),
          new CheckId(parts[0], parts[2]),
          Long.parseLong(parts[3]),
          Long.parseLong(parts[4]));
    }
  }

  private final Znodes znodes;

  CheckpointIndex(Znodes znodes) {
    this.znodes = znodes;
  }

  public List<Listed> oldestFirst() throws Unavailable {
    return znodes.children(CatalogPaths.CHECKPOINTS).stream()
        .sorted()
        .map(Listed::parse)
        .sorted(Comparator.comparingLong(Listed::serial))
        .toList();
  }
}
