package io.cutcheck.previous.store;

import java.time.Duration;

/**
 * The settings of the file store.
 *
 * @param copies how many nodes hold each run; a majority of that must confirm an upload
 * @param retention how long a run is kept after its last acknowledgement
 * @param repairAfter how long a node may be away before others take over its copies
 * @param reserveBytes disk space that uploads leave free; negative for the default
 */
public record StoreSettings(
    int copies, Duration retention, Duration repairAfter, long reserveBytes) {
  public StoreSettings {
    if (copies < 1 || copies > 5 || !retention.isPositive() || repairAfter.isNegative()) {
      throw new IllegalArgumentException("copies must be from 1 to 5, and times positive");
    }
  }
}
