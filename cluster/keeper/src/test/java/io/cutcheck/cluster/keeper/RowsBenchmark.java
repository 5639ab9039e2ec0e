package io.cutcheck.cluster.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.Publish;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.cluster.Join;
import io.cutcheck.cluster.catalog.cluster.NodeRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.lookup.ListRuns;
import io.cutcheck.cluster.catalog.lookup.RunFilter;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.order.StartOrder;
import io.cutcheck.cluster.catalog.order.WorkOff;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.run.Upload;
import io.cutcheck.cluster.catalog.run.UploadOutcome;
import io.cutcheck.cluster.catalog.suite.StoreSuite;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Fills one keeper's rows through the catalog's own commands, in packs and in batches of 100,000,
 * and tells what a run costs as they grow. Then it opens them again, lists a batch and deletes it.
 * There is no log, archive or network. Arguments: an empty folder, and the number of batches.
 */
final class RowsBenchmark {
  private static final int RUNS_A_BATCH = 100_000;
  private static final int RUNS_A_PACK = 100;
  private static final Findings PASSED =
      new Findings(
          new Results("nnnnnnnnnn", false, List.of(), Map.of()), List.of(), "3.0", Map.of());

  private RowDatabase rows;
  private long position = 1;
  private long sinceNanos = System.nanoTime();
  private Duration cpu = Duration.ZERO;

  public static void main(String[] arguments) throws IOException {
    new RowsBenchmark().run(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
  }

  private void run(Path folder, int batches) throws IOException {
    rows = new RocksStore(folder).create();
    block(new StoreSuite(Call.at(0), StoreSuite.Mode.PUT, "s", "text", 10, 1 << 20));
    block(
        new Join(
            new NodeRow("n3", 0, URI.create("https://n3"), "", true, FormatLevel.FIRST, true)));
    for (int batch = 1; batch <= batches; batch++) {
      for (int first = 0; first < RUNS_A_BATCH; first += RUNS_A_PACK) {
        pack("night-" + batch, first);
      }
      tell("batch " + batch);
    }
    rows.close();
    tell("closing");
    rows = new RocksStore(folder).recover().getFirst();
    tell("opening");
    try (RowDatabase.View view = rows.view()) {
      var page =
          new ListRuns(new RunFilter("night-1", Prefixes.ANY, Map.of(), null), "", 100, true, true);
      tell("listing " + page.read(view).count() + " runs of " + RunTable.count(view));
    }
    block(new StartOrder(Call.at(position), OrderRow.Kind.DELETE, "night-1", null));
    for (boolean due = true; due; ) {
      block(new WorkOff());
      try (RowDatabase.View view = rows.view()) {
        due = WorkOff.isDue(view);
      }
    }
    tell("deleting a batch");
    rows.close();
  }

  /** Seeds recur from night to night, so a night's names lie between those of all the others. */
  private void pack(String batch, int first) throws IOException {
    StoredFile logs =
        LogBenchmark.file(
            "pack-" + ThreadLocalRandom.current().nextLong(1L << 40), "logs", position);
    StoredFile reports =
        LogBenchmark.file(
            "pack-" + ThreadLocalRandom.current().nextLong(1L << 40), "reports", position);
    var runs = new ArrayList<RunUpload>();
    for (int seed = first; seed < first + RUNS_A_PACK; seed++) {
      String name = "seed-" + seed + "@" + batch;
      FileSlice slice = slice(logs, name);
      runs.add(
          new RunUpload(
              Call.at(position),
              name,
              ThreadLocalRandom.current().nextLong(),
              0,
              slice,
              new RunFacts(slice.blob(), 5, 1000, 1 << 17, true),
              slice.blob().hash(),
              "2027-01-04T00:00:00Z",
              batch,
              SuiteChoice.of("s"),
              Map.of(),
              Map.of(),
              List.of()));
    }
    var items = new ArrayList<Publish.Item>();
    for (UploadOutcome run : block(new Upload(logs, "n3", runs, true))) {
      items.add(
          new Publish.Item(
              run.check().id(), null, slice(reports, run.run().name()), PASSED, List.of()));
    }
    if (!block(new Publish(reports, items)).stream().allMatch(Publish.Outcome.RECORDED::equals)) {
      throw new IOException("a report was not recorded");
    }
  }

  private static FileSlice slice(StoredFile file, String run) {
    return new FileSlice(
        file.name(), 0, new Blob(Sha256.of((file.name() + run).getBytes(UTF_8)).hash(), 1));
  }

  private <R> R block(Command<R> command) throws Unavailable {
    try (RowDatabase.View view = rows.view()) {
      var tx = new Transaction(view, ++position);
      R answer = tx.atomically(command::apply);
      rows.write(tx.changes());
      return answer;
    }
  }

  private void tell(String what) {
    Duration now = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    System.out.printf(
        "%s: %d ms, %d ms of CPU%n",
        what, Clock.SYSTEM.since(sinceNanos).toMillis(), now.minus(cpu).toMillis());
    sinceNanos = System.nanoTime();
    cpu = now;
  }
}
