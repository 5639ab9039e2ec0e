package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.view.digest.Shortfall;
import java.util.IntSummaryStatistics;
import java.util.Optional;
import java.util.stream.Stream;

/** Whether a batch is whole. A harness that dies leaves fewer runs, and no other trace. */
final class BatchSize {
  private static final int RECENT_NIGHTS = 7;

  private BatchSize() {}

  /** One that was deleted or stopped is never whole. */
  static Optional<Shortfall> shortfall(BatchRow batch, int runs, Stream<Night> latestFirst) {

    Integer declared = batch.declared().runs().value();
    if (batch.declared().stopped()) {
      int expected = declared == null ? runs : declared;
      return Optional.of(new Shortfall(runs, expected, declared != null, false, true));
    }
    return batch.deleted()
        ? Optional.of(new Shortfall(runs, batch.counts().kept(), false, true, false))
        : shortfall(runs, declared, latestFirst);
  }

  /**
   * @param declared null if the batch declares nothing
   * @param latestFirst the nights of its line or base that precede it
   */
  static Optional<Shortfall> shortfall(int runs, Integer declared, Stream<Night> latestFirst) {
    if (declared != null) {
      return runs < declared
          ? Optional.of(new Shortfall(runs, declared, true, false, false))
          : Optional.empty();
    }
    IntSummaryStatistics sizes =
        latestFirst
            .filter(Night::whole)
            .limit(RECENT_NIGHTS)
            .mapToInt(Night::runs)
            .summaryStatistics();
    int largest = Math.max(0, sizes.getMax());
    boolean isShort = sizes.getMin() == largest ? runs < largest : 10L * runs < 9L * largest;
    return isShort
        ? Optional.of(new Shortfall(runs, largest, false, false, false))
        : Optional.empty();
  }
}
