package io.cutcheck.cluster.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.job.Publish;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.rocks.RocksStore;
import io.cutcheck.cluster.keeper.rows.ReplayedRows;
import io.cutcheck.cluster.keeper.rows.RowDatabase;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Gives a stopped cluster a month of a farm, for {@code bench/farm.py}. The rows come from the
 * catalog's own commands, in packs and in batches of 100,000, but pass through no block: the
 * archive has them from its next snapshot on. A few bytes stand for each run's logs and report.
 *
 * <p>Arguments: the folder with those of the nodes, and the number of batches. Only the first
 * node's rows are written.
 */
final class FarmFill {
  private static final int RUNS_A_BATCH = 100_000;
  private static final int RUNS_A_PACK = 125;
  private static final List<String> NODES = List.of("n0", "n1", "n2");
  private static final Findings PASSED =
      new Findings(
          new Results("nnnnnnnnnnn", false, List.of(), Map.of()), List.of(), "3.0", Map.of());

  private record Written(StoredFile file, List<FileSlice> parts) {}

  private final Path cluster;
  private final RowDatabase rows;
  private final long position;

  private FarmFill(Path cluster) throws IOException {
    this.cluster = cluster;
    rows = new RocksStore(cluster.resolve("n0/rows"), Thread::new).recover().getFirst();
    try (RowDatabase.View view = rows.view()) {
      position = ReplayedRows.positionOf(view).orElseThrow().position();
    }
  }

  public static void main(String[] arguments) throws IOException {
    Path cluster = Path.of(arguments[0]);
    try (var folder = FileChannel.open(cluster.resolve("n0/lock"), StandardOpenOption.WRITE);
        var _ = folder.lock()) {
      new FarmFill(cluster).fill(Integer.parseInt(arguments[1]));
    }
  }

  private void fill(int batches) throws IOException {
    for (int batch = 1; batch <= batches; batch++) {
      long start = System.nanoTime();
      for (int first = 0; first < RUNS_A_BATCH; first += RUNS_A_PACK) {
        pack("old-" + batch, first);
      }
      System.out.printf("batch %d: %d ms%n", batch, Clock.SYSTEM.since(start).toMillis());
    }
    rows.close();
  }

  /** Seeds recur from night to night, so a night's names lie between those of all the others. */
  private void pack(String batch, int first) throws IOException {
    List<String> names =
        IntStream.range(first, first + RUNS_A_PACK)
            .mapToObj(seed -> "seed-%07d@%s".formatted(seed, batch))
            .toList();
    Written logs = write("logs of ", names);
    var runs = new ArrayList<RunUpload>();
    for (FileSlice slice : logs.parts) {
      runs.add(
          new RunUpload(
              Call.at(position - 1),
              names.get(runs.size()),
              ThreadLocalRandom.current().nextLong(),
              0,
              slice,
              new RunFacts(slice.blob(), 5, 1000, 1 << 17, true),
              slice.blob().hash(),
              "2027-01-04T00:00:00Z",
              batch,
              SuiteChoice.of("suite"),
              Map.of("branch", "main"),
              Map.of(),
              List.of()));
    }
    Written reports = write("report of ", names);
    var items = new ArrayList<Publish.Item>();
    for (UploadOutcome run : execute(new Upload(logs.file, runs))) {
      items.add(
          new Publish.Item(
              run.check().id(), null, reports.parts.get(items.size()), PASSED, List.of()));
    }
    if (!execute(new Publish(reports.file, items)).stream()
        .allMatch(Publish.Outcome.RECORDED::equals)) {
      throw new IOException("a report was not recorded");
    }
  }

  private Written write(String kind, List<String> names) throws IOException {
    List<byte[]> parts = names.stream().map(name -> (kind + name).getBytes(UTF_8)).toList();
    var all = new ByteArrayOutputStream();
    parts.forEach(all::writeBytes);
    Blob blob = Sha256.of(all.toByteArray());
    String unique = blob.hash().substring(52);
    String name = "runs/pack-%s/%s-%d.%s".formatted(unique, blob.hash(), position, unique);
    Path original = null;
    for (String node : NODES) {
      Path copy = cluster.resolve(node, "store", name);
      Files.createDirectories(copy.getParent());
      original =
          original == null
              ? Files.write(copy, all.toByteArray())
              : Files.createLink(copy, original);
    }
    var slices = new ArrayList<FileSlice>();
    long offset = 0;
    for (byte[] part : parts) {
      slices.add(new FileSlice(name, offset, Sha256.of(part)));
      offset += part.length;
    }
    return new Written(new StoredFile(name, blob, NODES, position), slices);
  }

  private <R> R execute(Command<R> command) throws Unavailable {
    try (RowDatabase.View view = rows.view()) {
      var tx = new Transaction(view, position);
      R answer = tx.atomically(command::apply);
      rows.write(tx.changes());
      return answer;
    }
  }
}
