package io.cutcheck.cluster.night;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.ClusterException;
import io.cutcheck.cluster.client.UploadOptions;
import io.cutcheck.cluster.client.UploadResult;
import io.cutcheck.generate.Recipe;
import io.cutcheck.trace.IgnoredFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Runs one client's share of a load test: uploads its runs, waits for their reports and scores
 * them.
 */
public final class NightDriver implements AutoCloseable {
  private static final int OPEN_RUNS_A_CORE = 2;
  private static final int OPEN_RUNS_AT_A_SET_RATE = 512;
  private static final int POLL_SECONDS = 20;
  private static final Duration PATIENCE_WITH_THE_HOT_NODE = Duration.ofSeconds(3);
  private static final double GOLDEN_RATIO = 0.618033988749895;

  private final NightPlan plan;
  private final UploadPacing pacing;
  private final RunCache cache;
  private final ClusterClient all;
  private final ClusterClient hot;
  private final ClusterClient others;
  private final String suite;
  private final String suiteName;

  /** {@code connect} makes a client of some servers, with its patience. */
  public NightDriver(
      NightPlan plan,
      UploadPacing pacing,
      RunCache cache,
      List<URI> servers,
      BiFunction<List<URI>, Duration, ClusterClient> connect) {
    this.plan = plan;
    this.pacing = pacing;
    this.cache = cache;
    boolean skewed = pacing.skew() > 0 && servers.size() > 1;
    all = connect.apply(servers, pacing.timeout());
    hot = skewed ? connect.apply(servers.subList(0, 1), PATIENCE_WITH_THE_HOT_NODE) : all;
    others = skewed ? connect.apply(servers.subList(1, servers.size()), pacing.timeout()) : all;
    suite = plan.suite();
    suiteName = "night-%08x".formatted(suite.hashCode());
  }

  /** Generates the whole share now, so that the night measures none of that. */
  public static void prepare(NightPlan plan, RunCache cache)
      throws InterruptedException, ExecutionException {
    try (ExecutorService threads = Executors.newFixedThreadPool(cache.generators())) {
      List<Callable<RunCache.Item>> jobs =
          plan.myRuns().stream()
              .<Callable<RunCache.Item>>map(run -> () -> cache.get(plan.recipe(run)))
              .toList();
      for (Future<RunCache.Item> job : threads.invokeAll(jobs)) {
        job.get();
      }
    }
  }

  /** The cores of the cluster's nodes, as they report them. */
  public int clusterCores() throws IOException, InterruptedException {
    return Math.max(
        1,
        all.get("/v1/cluster")
            .path("nodes")
            .valueStream()
            .mapToInt(node -> node.path("cores").asInt(1))
            .sum());
  }

  /** {@code onFinish} hears of each run as it ends, from any thread. */
  public NightRecord drive(int cores, Consumer<RunScore> onFinish)
      throws IOException, InterruptedException, ExecutionException {
    all.putSuite(suiteName, suite);
    Instant start = pacing.start().isAfter(Instant.now()) ? pacing.start() : Instant.now();
    Semaphore open = new Semaphore(mostOpen(cores));
    List<Future<RunScore>> pending = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int run : plan.myRuns()) {
        Instant due =
            pacing.runsASecond() == 0
                ? start
                : start.plusMillis((long) (1000.0 * run / pacing.runsASecond()));
        Thread.sleep(Duration.between(Instant.now(), due));
        open.acquire();
        pending.add(
            threads.submit(
                () -> {
                  try {
                    RunScore score = check(run, due);
                    onFinish.accept(score);
                    return score;
                  } finally {
                    open.release();
                  }
                }));
      }
    }
    List<RunScore> scores = new ArrayList<>();
    for (Future<RunScore> score : pending) {
      scores.add(score.get());
    }
    return new NightRecord(
        plan.batch(), plan.runs(), scores.size(), NightScore.of(scores, cores), scores);
  }

  @Override
  public void close() {
    List.of(all, hot, others).forEach(ClusterClient::close);
  }

  private int mostOpen(int cores) {
    if (pacing.mostOpen() > 0) {
      return pacing.mostOpen();
    }
    return pacing.runsASecond() > 0
        ? OPEN_RUNS_AT_A_SET_RATE
        : Math.ceilDiv(OPEN_RUNS_A_CORE * cores, plan.shares());
  }

  private RunScore check(int run, Instant scheduled) throws IOException, InterruptedException {
    Recipe recipe = plan.recipe(run);
    String name = plan.name(run);
    RunCache.Item item = cache.get(recipe);
    long due = (pacing.runsASecond() == 0 ? Instant.now() : scheduled).toEpochMilli();
    try {
      UploadResult upload = upload(run, item.tar());
      long stored = System.currentTimeMillis();
      return switch (upload) {
        case UploadResult.Stored(boolean fresh, _, _) ->
            RunScore.of(name, recipe.events(), due, stored, fresh, item.truth(), finalReport(name));
        case UploadResult.Rejected(var report) ->
            RunScore.of(name, recipe.events(), due, stored, true, item.truth(), report);
        case UploadResult.Conflict(String message) ->
            RunScore.failed(name, recipe.events(), due, message);
      };
    } catch (IOException e) {
      return RunScore.failed(name, recipe.events(), due, String.valueOf(e.getMessage()));
    } finally {
      cache.release(recipe);
    }
  }

  private UploadResult upload(int run, Path tar) throws IOException, InterruptedException {
    var options = new UploadOptions(suiteName, plan.batch(), Map.of(), false, IgnoredFiles.NONE);
    // Multiples of this ratio fall evenly, so even a short night has the skew that was asked for.
    if (run * GOLDEN_RATIO % 1 < pacing.skew()) {
      try {
        return hot.store(plan.name(run), tar, options);
      } catch (ClusterException e) {
        if (e.isRefusal() || hot == others) {
          throw e;
        }
      }
    }
    return others.store(plan.name(run), tar, options);
  }

  private JsonNode finalReport(String name) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(pacing.timeout());
    do {
      JsonNode report = all.report(name, suiteName, POLL_SECONDS, false);
      if (!report.path("verdicts").findValuesAsText("status").contains("running")) {
        return report;
      }
    } while (Instant.now().isBefore(deadline));
    throw new IOException("still running after " + pacing.timeout().toSeconds() + " s");
  }
}
