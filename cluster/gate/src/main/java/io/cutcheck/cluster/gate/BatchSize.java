package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.NightTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.view.digest.Shortfall;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Whether a batch is whole. A harness that dies leaves fewer runs, and no other trace. */
final class BatchSize {
  private static final int RECENT_NIGHTS = 7;

  private BatchSize() {}

  /**
   * The last whole nights of the suite or, if the line has none of it, of another that the batch
   * was asked. A new suite does not make a short batch whole.
   */
  static List<Night> usual(Rows rows, String suite, String line, long batchId) {
    List<Night> own = whole(rows, suite, line, batchId);
    return !own.isEmpty()
        ? own
        : BatchTable.versions(rows, batchId)
            .map(SuiteVersion::bareName)
            .distinct()
            .map(other -> whole(rows, other, line, batchId))
            .filter(nights -> !nights.isEmpty())
            .max(Comparator.comparingInt(nights -> nights.getFirst().runs()))
            .orElse(own);
  }

  private static List<Night> whole(Rows rows, String suite, String line, long batchId) {
    return NightTable.before(rows, suite, line, batchId)
        .limit(ReadRecords.MOST_NIGHTS)
        .filter(Night::whole)
        .limit(RECENT_NIGHTS)
        .toList();
  }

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
