package io.cutcheck.cluster.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.MemoryRows;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.job.Publish;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.node.Join;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.suite.StoreSuite;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.InitialRows.Target;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A {@link LogNode} for {@code bench/catalog-log}. It starts the catalog with {@code -Druns} runs,
 * and on request sends an {@code Upload} and a {@code Publish} for run after run.
 */
final class LogBenchmark implements InitialRows {
  private static final int RUNS_A_BATCH = 2000;
  private static final int THREADS = 6;
  private static final String STATUSES = "nnnnhnnnnnnn";
  private static final List<String> REPLICAS = List.of("n2", "n3", "n4");

  /** The longest gap is the longest time in which no run was finished. */
  record Measured(
      long runsASecond, long medianMillis, long p99Millis, long longestGapMillis, long failed) {}

  private interface Runner {
    <R> R run(Command<R> command) throws IOException;
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length == 1) {
      Credentials.create(Path.of(arguments[0]), List.of("127.0.0.1"));
      return;
    }
    LogNode.endWithParent();
    new LogNode(
        arguments,
        new LogBenchmark(),
        service ->
            PeerEndpoint.get(
                "/test/load",
                call ->
                    measure(
                        service.catalog(),
                        (int) call.number("clients", 1),
                        Duration.ofSeconds(call.number("seconds", 10)))));
  }

  /** Each batch is made by itself, on its own thread, so only the count of all runs is wrong. */
  @Override
  public boolean fill(Target target) throws IOException, InterruptedException {
    long batches = Math.max(1, Long.getLong("runs", 0) / RUNS_A_BATCH);
    var making = new ArrayDeque<Future<List<Row>>>();
    try (var threads = Executors.newFixedThreadPool(THREADS)) {
      for (long next = 1; next <= batches || !making.isEmpty(); next++) {
        long batch = next;
        if (batch <= batches) {
          making.add(threads.submit(() -> rowsOf(batch)));
        }
        if (making.size() >= THREADS || batch >= batches) {
          List<Row> rows = making.remove().get();
          target.write(tx -> rows.forEach(row -> tx.write(row.key(), row.value())));
          Thread.yield();
        }
      }
    } catch (ExecutionException e) {
      throw new IOException(e);
    }
    return true;
  }

  /** The position keeps the batches' ids apart. */
  private static List<Row> rowsOf(long batch) throws IOException {
    var first = new Transaction(new MemoryRows(), 1);
    new StoreSuite(Call.at(0), StoreSuite.Mode.PUT, "s", "text", STATUSES.length(), 1 << 20)
        .apply(first);
    new Join(new NodeRow("n3", 0, URI.create("https://n3"), "", true, FormatLevel.NEWEST, true))
        .apply(first);
    var rows = new MemoryRows();
    rows.apply(first.changes());
    Runner runner =
        new Runner() {
          @Override
          public <R> R run(Command<R> command) {
            var tx = new Transaction(rows, batch + 1);
            R answer = command.apply(tx);
            rows.apply(tx.changes());
            return answer;
          }
        };
    for (int run = 0; run < RUNS_A_BATCH; run++) {
      oneRun(runner, "old-" + batch, batch);
    }
    return rows.scan(Key.EMPTY, Key.EMPTY.end(), Integer.MAX_VALUE);
  }

  @Override
  public void stored() {
    // There is no older catalog to lock.
  }

  /** Names are in no order, which is the worse case for RocksDB. */
  private static void oneRun(Runner catalog, String batch, long position) throws IOException {
    long nonce = ThreadLocalRandom.current().nextLong();
    String name = "payments-" + Long.toHexString(nonce);
    StoredFile logs = file(name, "logs", position);
    var run =
        new RunUpload(
            Call.at(position),
            name,
            nonce,
            0,
            logs.whole(),
            new RunFacts(logs.blob(), 16, 5000, 1 << 20, true),
            logs.blob().hash(),
            Instant.now().toString(),
            batch,
            new SuiteChoice("s", false),
            Map.of("build", batch),
            Map.of(),
            List.of());
    UploadOutcome uploaded = catalog.run(new Upload(logs, List.of(run))).getFirst();
    if (uploaded.kind() != UploadOutcome.Kind.CREATED) {
      throw new Unavailable("the upload was answered with " + uploaded);
    }
    StoredFile report = file(name, "report", position);
    var findings =
        new Findings(new Results(STATUSES, false, List.of(), Map.of()), List.of(), "3.0", Map.of());
    var item = new Publish.Item(uploaded.check().id(), null, report.whole(), findings, List.of());
    if (catalog.run(new Publish(report, List.of(item))).getFirst() != Publish.Outcome.RECORDED) {
      throw new Unavailable("the report of " + name + " was not recorded");
    }
  }

  static StoredFile file(String run, String kind, long stamp) {
    Blob blob = Sha256.of((run + kind).getBytes(UTF_8));
    return new StoredFile(
        "runs/%s/%s-%d.%s".formatted(run, blob.hash(), stamp, blob.hash().substring(50)),
        blob,
        REPLICAS,
        stamp);
  }

  private static Measured measure(Catalog catalog, int clients, Duration time) {
    record Finished(long atNanos, long tookNanos) {}
    Queue<Finished> finished = new ConcurrentLinkedQueue<>();
    var failed = new AtomicLong();
    long start = System.nanoTime();
    String batch = "new-" + start;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < clients; i++) {
        threads.execute(
            () -> {
              while (!Clock.SYSTEM.hasElapsed(time, start)) {
                long began = System.nanoTime();
                try {
                  oneRun(catalog::execute, batch, catalog.position());
                  finished.add(new Finished(System.nanoTime(), System.nanoTime() - began));
                } catch (IOException e) {
                  failed.incrementAndGet();
                }
              }
            });
      }
    }
    long[] took = finished.stream().mapToLong(Finished::tookNanos).sorted().toArray();
    long[] at =
        LongStream.concat(
                LongStream.of(start, System.nanoTime()),
                finished.stream().mapToLong(Finished::atNanos))
            .sorted()
            .toArray();
    long gap = IntStream.range(1, at.length).mapToLong(i -> at[i] - at[i - 1]).max().orElseThrow();
    return new Measured(
        took.length * 1000L / Clock.SYSTEM.since(start).toMillis(),
        took[took.length / 2] / 1_000_000,
        took[took.length * 99 / 100] / 1_000_000,
        gap / 1_000_000,
        failed.get());
  }
}
