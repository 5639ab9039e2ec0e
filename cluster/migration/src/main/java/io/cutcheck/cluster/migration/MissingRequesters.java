package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.KeptRuns;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.check.CheckRequesters;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.List;
import java.util.TreeMap;

/** Versions before 3.1 did not store who had asked for a check. */
final class MissingRequesters {
  static final RowConversion CONVERSION =
      new RowConversion("check", _ -> true, MissingRequesters::convert);

  private MissingRequesters() {}

  private static void convert(Transaction tx, Row row) {
    CheckRow check = CatalogCodec.read(row.value(), CheckRow.class);
    if (check.wishes() == null) {
      RunRow run = RunTable.find(tx, check.id().run(), check.id().runId()).orElseThrow();
      tx.write(row.key(), CatalogCodec.write(check.with(of(tx, run, check))));
    }
  }

  /** The run counts beside the batches, unless a batch's upload was the job's only request. */
  static CheckRequesters of(Rows rows, RunRow run, CheckRow check) {
    Setting<Boolean> last = check.cancellation();
    var wish = new Setting<>(!last.value(), last.at());
    List<String> batches =
        run.batches().stream()
            .filter(batch -> wish.value() && ResultTable.follows(rows, batch, check.id()))
            .toList();
    List<String> onlyAsker =
        batches.stream()
            .filter(batch -> lastUpload(rows, batch, run.name()) == last.at())
            .filter(_ -> wasFirstRequest(run, check, last.at()))
            .toList();
    var all = new TreeMap<String, Setting<Boolean>>();
    (onlyAsker.isEmpty() ? batches : onlyAsker).forEach(batch -> all.put(batch, wish));
    if (onlyAsker.isEmpty()) {
      all.put(CheckRequesters.THE_RUN, wish);
    }
    return new CheckRequesters(all);
  }

  /** Whether that block made the job, or the run. A pin is as old as its run until it is set. */
  private static boolean wasFirstRequest(RunRow run, CheckRow check, long block) {
    boolean isImported = block == 0;
    return !isImported
        && (check.hasJob() && check.claim().since() == block || run.pin().at() == block);
  }

  private static long lastUpload(Rows rows, String batch, String run) {
    return KeptRuns.KEPT
        .get(rows, batch, run)
        .or(
            () ->
                BatchTable.BATCHES
                    .get(rows, batch)
                    .flatMap(it -> MemberTable.MEMBERS.get(rows, it.id(), run)))
        .map(MemberRow::setAt)
        .orElse(0L);
  }
}
