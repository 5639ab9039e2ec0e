package io.cutcheck.cluster.jobs;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.trace.Limits;

/**
 * What a node may spend on checking, and how it checks.
 *
 * @param memoryBytes the heap that checks may use between them; a seventh of it caches traces
 * @param querySpaceBytes how much of the catalog all ad-hoc queries may take
 * @param maxBudget the largest budget that a query may ask for
 * @param limits how large an uploaded run may be
 */
public record CheckingSettings(
    int cores,
    long memoryBytes,
    long querySpaceBytes,
    long maxBudget,
    Limits limits,
    CheckOptions options) {
  public CheckingSettings {
    if (cores < 1 || memoryBytes < 1) {
      throw new IllegalArgumentException("a node needs a core and some memory");
    }
    if (maxBudget < options.budget().orElse(CheckOptions.DEFAULT_BUDGET)) {
      throw new IllegalArgumentException(
          "--max-budget can't be below the default budget, "
              + options.budget().orElse(CheckOptions.DEFAULT_BUDGET));
    }
  }

  /** The most that reading one run may take here. */
  public long runMemoryBytes() {
    return Math.min(limits.memoryBytes(), memoryBytes);
  }
}
