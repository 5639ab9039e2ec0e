package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.gate.GateRow;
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
public final class BatchSize {
  private static final int RECENT_NIGHTS = 7;

  private BatchSize() {}

  /**
   * The last whole nights of the suite or, if the line has none of it, of another that the batch
   * was asked. A new suite does not make a short batch whole.
   */
  public static List<Night> usual(Rows rows, String suite, String line, long batchId) {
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

  /** For one that declares no size, and has as many runs as that gate saw. */
  public static Optional<Shortfall> asGated(BatchRow batch, GateRow gate) {
    return ended(batch, gate.runs())
        .or(() -> shortOf(gate.runs() + batch.counts().rejected(), gate.expectedRuns(), false));
  }

  /**
   * A rejected run keeps its batch from passing by itself, and is not also missing.
   *
   * @param runs how many it has, without the rejected ones
   */
  public static Optional<Shortfall> shortfall(BatchRow batch, int runs, Stream<Night> latestFirst) {
    Integer declared = batch.declared().runs().value();
    return ended(batch, runs)
        .or(() -> shortfall(runs + batch.counts().rejected(), declared, latestFirst));
  }

  /** Whether it has all its runs, and none of those is rejected. */
  public static boolean isWhole(BatchRow batch, int runs, Stream<Night> latestFirst) {
    return ended(batch, runs).isEmpty()
        && shortfall(runs, batch.declared().runs().value(), latestFirst).isEmpty();
  }

  /** One that was deleted or stopped is never whole. */
  private static Optional<Shortfall> ended(BatchRow batch, int runs) {
    Integer declared = batch.declared().runs().value();
    if (batch.declared().stopped()) {
      int expected = declared == null ? runs : declared;
      return Optional.of(new Shortfall(runs, expected, declared != null, false, true));
    }
    return batch.deleted()
        ? Optional.of(new Shortfall(runs, batch.counts().kept(), false, true, false))
        : Optional.empty();
  }

  private static Optional<Shortfall> shortOf(int runs, int expected, boolean declared) {
    return runs < expected
        ? Optional.of(new Shortfall(runs, expected, declared, false, false))
        : Optional.empty();
  }

  /**
   * @param declared null if the batch declares nothing
   * @param latestFirst the nights of its line or base that precede it
   */
  public static Optional<Shortfall> shortfall(
      int runs, Integer declared, Stream<Night> latestFirst) {
    if (declared != null) {
      return shortOf(runs, declared, true);
    }
    IntSummaryStatistics sizes =
        latestFirst
            .filter(Night::whole)
            .limit(RECENT_NIGHTS)
            .mapToInt(Night::runs)
            .summaryStatistics();
    int largest = Math.max(0, sizes.getMax());
    boolean isShort = runs < Math.min(sizes.getMin(), largest) || 10L * runs < 9L * largest;
    return shortOf(runs, isShort ? largest : runs, false);
  }
}
