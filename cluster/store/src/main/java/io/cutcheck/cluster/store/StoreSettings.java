package io.cutcheck.cluster.store;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * The settings of the file store.
 *
 * @param copies how many nodes hold each run; a majority of that must confirm an upload
 * @param retention how long a run is kept after its last acknowledgement
 * @param passedRetention the same, for a run that has passed
 * @param repairAfter how long a node may be away before others take over its copies
 * @param reserveBytes disk space that uploads leave free; negative for the default
 */
public record StoreSettings(
    int copies,
    Duration retention,
    Duration passedRetention,
    Duration repairAfter,
    long reserveBytes) {
  private static final Duration SWEEP_EVERY = Duration.ofMinutes(10);

  public StoreSettings {
    if (copies < 1 || copies > 5 || !retention.isPositive() || repairAfter.isNegative()) {
      throw new IllegalArgumentException("copies must be from 1 to 5, and times positive");
    }
    if (!passedRetention.isPositive() || passedRetention.compareTo(retention) > 0) {
      throw new IllegalArgumentException(
          "--retention-passed must be positive, and at most --retention");
    }
  }

  /** Keeps all runs alike. */
  public StoreSettings(int copies, Duration retention, Duration repairAfter, long reserveBytes) {
    this(copies, retention, retention, repairAfter, reserveBytes);
  }

  /** How often the bucket is held against the catalog. */
  public Duration sweepEvery() {
    return Collections.min(List.of(SWEEP_EVERY, retention.dividedBy(4)));
  }
}
