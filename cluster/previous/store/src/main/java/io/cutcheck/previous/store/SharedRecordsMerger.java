package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.common.Unavailable;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Makes the copy of the shared records that is to replace an earlier one. As for runs, the
 * catalog's silence is no deletion, since it may have gone back in time. Suites and issues stay for
 * good, and what belongs to a batch until that is deleted or its retention is over.
 */
public final class SharedRecordsMerger {
  private final Catalog catalog;
  private final RetentionPolicy retention;

  /** For each batch that only the copy has, the cluster's clock when this node first saw that. */
  private volatile Map<String, Long> missingSince = Map.of();

  public SharedRecordsMerger(Catalog catalog, RetentionPolicy retention) {
    this.catalog = catalog;
    this.retention = retention;
  }

  public SharedRecords merge(SharedRecords current, Optional<SharedRecords> earlier)
      throws Unavailable {
    if (earlier.isEmpty() || earlier.get().equals(current)) {
      return current;
    }
    long now = catalog.clock().now();
    var missing = new HashMap<String, Long>();
    var kept = new TreeSet<String>();
    var deleted = new TreeSet<String>();
    Set<String> known = current.batches();
    for (String batch : earlier.get().batchesBeyond(current)) {
      if (!known.contains(batch)) {
        missing.put(batch, missingSince.getOrDefault(batch, now));
      }
      if (!retention.isOver(missing.getOrDefault(batch, now), now)) {
        (catalog.tombstones().containsBatch(batch) ? deleted : kept).add(batch);
      }
    }
    missingSince = missing;
    // Of a later batch of a deleted one's name, the rejections have notes and the bindings
    // receipts.
    var receipts = catalog.bindings().validReceipts(earlier.get().bindings(), deleted);
    SharedRecords rest = earlier.get();
    for (String batch : kept) {
      rest = rest.withoutCleared(batch, catalog.tombstones().clearedOf(batch));
    }
    return current
        .with(SharedRecords.ofBindings(receipts))
        .withLastingOf(earlier.get())
        .withBatchesOf(rest, kept, upload -> !retention.isOver(upload.clock(), now));
  }
}
