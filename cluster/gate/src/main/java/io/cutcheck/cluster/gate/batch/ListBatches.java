package io.cutcheck.cluster.gate.batch;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.common.Prefixes;
import java.time.Instant;
import java.util.List;

/**
 * One page of the batches, the newest first, without those that are being deleted.
 *
 * @param suite a bare name, of which they were asked a version; or null
 * @param since the earliest time of creation, or null
 * @param before a time after the latest, or null
 * @param belowId the id of the last batch of the page before
 * @param onlyNights whether to leave out those that have no line
 */
public record ListBatches(
    Prefixes prefixes,
    String suite,
    Instant since,
    Instant before,
    long belowId,
    int limit,
    boolean onlyNights)
    implements Query<ListBatches.Page> {
  public static final int LARGEST_PAGE = 1000;

  public ListBatches(
      Prefixes prefixes, String suite, Instant since, Instant before, long belowId, int limit) {
    this(prefixes, suite, since, before, belowId, limit, false);
  }

  /** Fewer than the limit means all. */
  public record Page(List<BatchHead> batches) {}

  @Override
  public Page read(Rows rows) {
    List<String> names =
        BatchTable.BY_ID
            .between(rows, BatchTable.BY_ID.key(), BatchTable.BY_ID.key(belowId))
            .map(entry -> entry.value())
            .filter(prefixes::cover)
            .toList();
    return new Page(
        names.reversed().stream()
            .flatMap(name -> BatchTable.BATCHES.get(rows, name).stream())
            .filter(row -> !row.deleting())
            .filter(row -> !onlyNights || row.declared().line() != null)
            .filter(row -> since == null || !Instant.parse(row.created()).isBefore(since))
            .filter(row -> before == null || Instant.parse(row.created()).isBefore(before))
            .filter(
                row ->
                    suite == null
                        || ResultTable.versions(rows, row.id()).stream()
                            .anyMatch(version -> SuiteVersion.bareName(version).equals(suite)))
            .limit(Math.min(limit, LARGEST_PAGE))
            .map(row -> BatchHead.of(rows, row))
            .toList());
  }
}
