package io.cutcheck.cli.submit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cluster.client.BatchUploader.NamedResult;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.ClusterException;
import io.cutcheck.cluster.client.UploadResult;
import io.cutcheck.query.RunResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;

/**
 * Fetches the runs' results in their order, many in a call, and only a little ahead of their
 * reader.
 */
public final class ReportFetcher implements AutoCloseable {
  private static final int RUNS_A_CALL = 128;
  private static final int CALLS_AHEAD = 16;
  private static final Duration HELD_UP_AFTER = Duration.ofSeconds(5);

  /** What is wanted of each run. With proofs, which are large, each is fetched by itself. */
  public record Wanted(String suite, boolean await, boolean proofs) {}

  private final ClusterClient cluster;
  private final Wanted wanted;
  private final List<Delivery> runs;
  private final int runsACall;
  private final ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<Future<RunResult>> ahead = new ArrayDeque<>();
  private final ReportSpool spool = new ReportSpool();
  private final AtomicInteger handedOut = new AtomicInteger();
  private int started;

  public ReportFetcher(ClusterClient cluster, Wanted wanted, List<Delivery> runs) {
    this.cluster = cluster;
    this.wanted = wanted;
    this.runs = runs;
    runsACall = wanted.proofs ? 1 : Math.clamp(runs.size() / CALLS_AHEAD, 1, RUNS_A_CALL);
    if (wanted.await) {
      readers.submit(this::spoolWhileHeldUp);
    }
  }

  /**
   * Behind a long search, runs that have passed may expire before it is their turn. If this fails,
   * each such run's own call tells that it is gone.
   */
  private Void spoolWhileHeldUp() throws IOException, InterruptedException {
    while (true) {
      int before = handedOut.get();
      Thread.sleep(HELD_UP_AFTER);
      if (handedOut.get() - before < (wanted.proofs ? 1 : RUNS_A_CALL)) {
        spoolEnded(runs.subList(handedOut.get(), runs.size()));
      }
    }
  }

  /** It stops at the first call's worth of which none has ended. */
  private void spoolEnded(List<Delivery> rest) throws IOException, InterruptedException {
    List<Delivery> open =
        rest.stream()
            .filter(run -> !storedName(run).isEmpty() && !spool.has(storedName(run)))
            .toList();
    for (List<Delivery> some : open.stream().gather(Gatherers.windowFixed(RUNS_A_CALL)).toList()) {
      Map<String, ObjectNode> ended = fetchTogether(some);
      if (ended.isEmpty()) {
        return;
      }
      for (Delivery run : some) {
        if (ended.get(storedName(run)) instanceof ObjectNode report) {
          spool(run, report);
        }
      }
    }
  }

  private void spool(Delivery run, ObjectNode report) throws IOException, InterruptedException {
    String name = storedName(run);
    try {
      spool.put(
          name,
          wanted.proofs ? cluster.awaitReport(name, hashOf(run), wanted.suite, true) : report);
    } catch (ClusterException e) {
      if (!e.isRefusal()) {
        throw e;
      }
      // One run that has gone must not cost the others. Its own call tells of it.
    }
  }

  private static String hashOf(Delivery stored) {
    return ((UploadResult.Stored) stored.upload().resultNow().result()).sha256();
  }

  /** The result of the next run. It is cancelled if the run was never sent. */
  public Future<RunResult> next() {
    while (started < runs.size() && ahead.size() <= (CALLS_AHEAD - 1) * runsACall) {
      var some = new LinkedHashMap<Delivery, CompletableFuture<RunResult>>();
      while (some.size() < runsACall && started < runs.size()) {
        some.put(runs.get(started++), new CompletableFuture<>());
      }
      ahead.addAll(some.values());
      List<CompletableFuture<RunResult>> results = List.copyOf(some.values());
      CompletableFuture.runAsync(() -> fetch(some), readers)
          .exceptionally(
              bug -> {
                results.forEach(result -> result.completeExceptionally(bug));
                return null;
              });
    }
    handedOut.incrementAndGet();
    return ahead.remove();
  }

  /** Runs end roughly in their order. So it waits for the last, and then most others are there. */
  private void fetch(SequencedMap<Delivery, CompletableFuture<RunResult>> open) {
    var last = open.pollLastEntry();
    complete(last.getKey(), last.getValue(), Map.of());
    Map<String, ObjectNode> known = Map.of();
    for (int alone = 0; !open.isEmpty(); ) {
      if (!known.containsKey(storedName(open.firstEntry().getKey()))
          && Integer.bitCount(++alone) == 1) {
        known = fetchTogether(open.keySet());
      }
      var first = open.pollFirstEntry();
      complete(first.getKey(), first.getValue(), known);
    }
  }

  /** Empty unless it has been stored. */
  private static String storedName(Delivery run) {
    return run.upload().state() == Future.State.SUCCESS
            && run.upload().resultNow().result() instanceof UploadResult.Stored
        ? run.upload().resultNow().run()
        : "";
  }

  /** By their stored names, the reports that need no further call. */
  private Map<String, ObjectNode> fetchTogether(Collection<Delivery> some) {
    var hashes = new LinkedHashMap<String, String>();
    for (Delivery run : some) {
      if (!storedName(run).isEmpty()) {
        hashes.put(storedName(run), hashOf(run));
      }
    }
    try {
      Map<String, ObjectNode> reports =
          hashes.isEmpty() ? new HashMap<>() : cluster.reports(hashes, wanted.suite);
      reports.values().removeIf(report -> wanted.await && !ClusterClient.hasEnded(report));
      return reports;
    } catch (IOException e) {
      return Map.of(); // Each run's own call tells what is wrong.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Map.of();
    }
  }

  private void complete(
      Delivery run, CompletableFuture<RunResult> result, Map<String, ObjectNode> known) {
    try {
      result.complete(result(run, run.upload().get(), known));
    } catch (ExecutionException e) {
      result.completeExceptionally(e.getCause());
    } catch (IOException | InterruptedException | RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  private RunResult result(Delivery delivery, NamedResult upload, Map<String, ObjectNode> known)
      throws IOException, InterruptedException {
    String run = upload.run();
    JsonNode json =
        switch (upload.result()) {
          case UploadResult.Rejected rejected -> rejected.report();
          case UploadResult.Conflict(String message) ->
              throw new UsageError(
                  run
                      + ": "
                      + (delivery.path() == null
                          ? message
                          : "the cluster has other logs under this name"));
          case UploadResult.Stored stored ->
              withWarnings(
                  known.containsKey(run) ? known.get(run) : fetchAlone(run, stored),
                  stored.warnings());
        };
    return RunResult.parse(json.toString().getBytes(UTF_8));
  }

  private ObjectNode fetchAlone(String run, UploadResult.Stored stored)
      throws IOException, InterruptedException {
    if (spool.has(run)) {
      return spool.get(run);
    }
    if (wanted.await) {
      return cluster.awaitReport(run, stored.sha256(), wanted.suite, wanted.proofs);
    }
    // The exit code tells of rejected runs also if nobody waits for the verdicts.
    return cluster.validated(run, stored) instanceof UploadResult.Rejected rejected
        ? rejected.report()
        : cluster.report(run, wanted.suite, 0, false);
  }

  /** The cluster's report is about the first upload of these logs. */
  private static ObjectNode withWarnings(ObjectNode report, List<String> ofThisUpload) {
    if (report.has("rejected")) {
      return report;
    }
    ArrayNode warnings = report.withArrayProperty("warnings");
    List<String> known = warnings.valueStream().map(JsonNode::asText).toList();
    ofThisUpload.stream().filter(warning -> !known.contains(warning)).forEach(warnings::add);
    return report;
  }

  @Override
  public void close() throws IOException {
    readers.shutdownNow();
    spool.close();
  }
}
