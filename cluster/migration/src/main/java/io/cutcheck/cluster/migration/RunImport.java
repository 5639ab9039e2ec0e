package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRequesters;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.run.Tags;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.migration.OldRecords.Check;
import io.cutcheck.cluster.migration.OldRecords.Run;
import io.cutcheck.cluster.migration.OldTree.Znode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Writes one run's rows, and those of its checks. Its files stay where they are. */
record RunImport(String name, Run run, List<Znode> checks, OldSuites suites) {
  private static final String CHECKPOINT = "~";
  private static final long FIRST_BLOCK = 1;

  /** A failure that expired before its report was read would stay ungrouped for good. */
  private static final long REPRIEVE_MILLIS = 3_600_000;

  /** Those against a suite. The others' names begin with a mark. */
  List<Znode> suiteChecks() {
    return checks.stream().filter(it -> Character.isLetterOrDigit(it.name().charAt(0))).toList();
  }

  RunRow write(Transaction tx, List<String> batches) {
    var facts =
        new RunFacts(run.trace(), run.processes(), run.events(), run.memoryBytes(), run.sealed());
    var row =
        new RunRow(
            name,
            ClusterState.newId(tx),
            keep(tx, run.trace()),
            facts,
            run.uploaded(),
            run.nonce(),
            0,
            Math.min(run.clock(), ClusterState.clock(tx) - REPRIEVE_MILLIS) + REPRIEVE_MILLIS,
            false,
            Setting.initially(run.said().pinned()),
            Tags.of(run.said().tags()),
            batches);
    RunTable.put(tx, null, row);
    for (Znode check : checks) {
      if (check.name().startsWith(CHECKPOINT)) {
        discard(tx, check.as(Check.class).file()); // No other engine can go on from it.
      } else {
        FingerprintBackfill.owe(
            tx, CheckTable.put(tx, row, checkRow(tx, row, check.name(), check.as(Check.class))));
      }
    }
    return row;
  }

  /** For a run whose deletion had begun: its files get removal rows. */
  void discard(Transaction tx) {
    discard(tx, run.trace());
    checks.forEach(check -> discard(tx, check.as(Check.class).file()));
  }

  private CheckRow checkRow(Transaction tx, RunRow row, String storedName, Check old) {
    var id =
        new CheckId(
            row.id(),
            name,
            old.question() == null ? suites.version(storedName).exactName() : storedName);
    int questions =
        id.isAdHoc()
            ? 1
            : SuiteTable.resolve(tx, id.name())
                .orElseThrow(() -> UpgradeRefused.unsound("it lacks the suite " + storedName))
                .questions();
    String open = String.valueOf(Results.RUNNING).repeat(questions - old.statuses().length());
    var results =
        new Results(old.statuses() + open, old.warned(), partlyConfirmed(old), old.peaks());
    var check =
        new CheckRow(
            id,
            old.question(),
            null,
            old.file() == null ? null : keep(tx, old.file()),
            new Findings(results, List.of(), old.engine(), Map.of()),
            Setting.initially(results.any(Results.CANCELLED)),
            null);
    if (!check.needsJob()) {
      return check;
    }
    JobOrigin origin = old.claim() == null ? JobOrigin.BACKGROUND : old.claim().lane();
    return check.with(new JobClaim(origin, CheckRequesters.THE_RUN, 0, null, 0, FIRST_BLOCK));
  }

  /** 1.0 said so only in the report, so none counts as confirmed until that has been read. */
  private List<Integer> partlyConfirmed(Check old) {
    return suites.areOfVersionOne()
        ? IntStream.range(0, old.statuses().length())
            .filter(at -> "hna".indexOf(Character.toLowerCase(old.statuses().charAt(at))) >= 0)
            .boxed()
            .toList()
        : old.partlyConfirmed();
  }

  private FileSlice keep(Transaction tx, Blob blob) {
    FileTable.put(tx, stored(blob).row());
    return stored(blob).whole();
  }

  private void discard(Transaction tx, Blob blob) {
    FileTable.offering(tx, blob == null ? null : stored(blob), () -> null);
  }

  private StoredFile stored(Blob blob) {
    return new StoredFile("runs/" + name + "/" + blob.hash(), blob, run.holders(), 0);
  }
}
