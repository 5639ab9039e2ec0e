package io.cutcheck.cluster.migration;

import io.cutcheck.check.Certification;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.check.UnreadReport;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.gate.batch.FailureRows;
import io.cutcheck.cluster.gate.batch.Witnesses;
import io.cutcheck.query.Report;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the old checks their failure rows and witnesses, which only their reports have. Until then
 * the gate takes their failures for ungrouped, and waits.
 */
final class FingerprintBackfill {
  private static final Logger LOG = LoggerFactory.getLogger(FingerprintBackfill.class);
  private static final int PAGE = 100;
  private static final int REPORTS_AT_ONCE = 8;

  /**
   * A report and what it has shown. It is null once the check has none, or another.
   *
   * @param partlyConfirmed null if 3.0 has read it
   */
  public record Item(
      CheckId check,
      FileSlice report,
      List<Failure> failures,
      Map<Integer, String> witnesses,
      List<Integer> partlyConfirmed) {
    private static Item unread(CheckId check, FileSlice report) {
      return new Item(check, report, List.of(), Map.of(), null);
    }

    private Optional<CheckRow> in(Rows rows) {
      return CheckTable.get(rows, check)
          .filter(row -> report != null && report.equals(row.report()));
    }
  }

  /** The next reports after that check, or the first if it is null. */
  public record Owed(CheckId after) implements Query<List<Item>> {
    @Override
    public List<Item> read(Rows rows) {
      var from =
          after == null
              ? UnreadReport.TABLE.key()
              : UnreadReport.TABLE.key(after.runId(), after.name()).end();
      return UnreadReport.TABLE
          .between(rows, from, UnreadReport.TABLE.key().end())
          .limit(PAGE)
          .map(entry -> Item.unread(entry.value().check(), entry.value().report()))
          .map(item -> item.in(rows).isPresent() ? item : Item.unread(item.check, null))
          .toList();
    }
  }

  /** A check that has been published since has its rows already. */
  public record Fill(List<Item> items) implements Command<Void> {
    @Override
    public Void apply(Transaction tx) {
      for (Item item : items) {
        UnreadReport.TABLE.delete(tx, item.check.runId(), item.check.name());
        if (item.in(tx).orElse(null) instanceof CheckRow check) {
          Findings old = check.findings();
          Results was = old.results();
          List<Integer> partial =
              Objects.requireNonNullElse(item.partlyConfirmed, was.partlyConfirmed());
          var results = new Results(was.statuses(), was.warned(), partial, was.peaks());
          var found = new Findings(results, item.failures, old.engine(), item.witnesses);
          var run = RunTable.find(tx, item.check.run(), item.check.runId()).orElseThrow();
          CheckTable.put(tx, run, check.with(check.report(), found));
        }
      }
      return null;
    }
  }

  private FingerprintBackfill() {}

  static void owe(Transaction tx, CheckRow check) {
    if (check.report() != null) {
      UnreadReport.TABLE.put(
          tx, new UnreadReport(check.id(), check.report()), check.id().runId(), check.id().name());
    }
  }

  /** Returns whether none is left. One that can't be read now holds up no other. */
  static boolean fill(Catalog catalog, Migration.Reports reports) throws IOException {
    boolean all = true;
    for (List<Item> page = catalog.read(new Owed(null));
        !page.isEmpty();
        page = catalog.read(new Owed(page.getLast().check))) {
      List<Item> read =
          page.stream()
              .gather(Gatherers.mapConcurrent(REPORTS_AT_ONCE, item -> read(item, reports)))
              .flatMap(Optional::stream)
              .toList();
      catalog.execute(new Fill(read));
      all &= read.size() == page.size();
    }
    return all;
  }

  private static Optional<Item> read(Item item, Migration.Reports reports) {
    if (item.report == null) {
      return Optional.of(item);
    }
    try {
      Report report = Report.parse(reports.bytes(item.report));
      return Optional.of(
          new Item(
              item.check,
              item.report,
              FailureRows.of(report),
              Witnesses.of(report),
              Certification.partialAmong(report.verdicts())));
    } catch (IOException e) {
      LOG.debug("the report of {} must wait", item.check, e);
      return Optional.empty();
    }
  }
}
