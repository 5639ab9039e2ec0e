package io.cutcheck.cluster.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.Publish;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.cluster.Join;
import io.cutcheck.cluster.catalog.cluster.NodeRow;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.run.Upload;
import io.cutcheck.cluster.catalog.run.UploadOutcome;
import io.cutcheck.cluster.catalog.suite.StoreSuite;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.security.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A {@link LogNode} for {@code bench/catalog-log}. It starts the catalog with {@code -Druns} runs,
 * and on request sends an {@code Upload} and a {@code Publish} for run after run.
 */
final class LogBenchmark implements Origin {
  private static final int RUNS_A_BATCH = 100_000;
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

  @Override
  public boolean fill(Target target) throws IOException, InterruptedException {
    var suite =
        new StoreSuite(Call.at(0), StoreSuite.Mode.PUT, "s", "text", STATUSES.length(), 1 << 20);
    target.write(tx -> inBlockOne(tx, suite));
    target.write(
        new Join(new NodeRow("n3", 0, URI.create("https://n3"), "", true, FormatLevel.FIRST, true))
            ::apply);
    for (long done = 0; done < Long.getLong("runs", 0); done += 200) {
      long first = done;
      target.write(
          tx -> {
            Runner runner =
                new Runner() {
                  @Override
                  public <R> R run(Command<R> command) {
                    return inBlockOne(tx, command);
                  }
                };
            for (long run = first; run < first + 200; run++) {
              try {
                oneRun(runner, "old-" + run / RUNS_A_BATCH, 0);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            }
          });
      Thread.yield();
    }
    return true;
  }

  private static <R> R inBlockOne(Transaction tx, Command<R> command) {
    var first = new Transaction(tx, 1);
    R answer = command.apply(first);
    first.changes().forEach(row -> tx.write(row.key(), row.value()));
    return answer;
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
    UploadOutcome uploaded = catalog.run(new Upload(logs, "n3", List.of(run))).getFirst();
    if (uploaded.kind() != UploadOutcome.Kind.CREATED) {
      throw new Unavailable("the upload was answered with " + uploaded);
    }
    StoredFile report = file(name, "report", position);
    var findings =
        new Findings(new Results(STATUSES, false, List.of(), Map.of()), List.of(), "3.0", Map.of());
    var item = new Publish.Item(uploaded.check().id(), null, report.whole(), findings);
    if (catalog.run(new Publish(report, List.of(item))).getFirst() != Publish.Outcome.RECORDED) {
      throw new Unavailable("the report of " + name + " was not recorded");
    }
  }

  private static StoredFile file(String run, String kind, long stamp) {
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
