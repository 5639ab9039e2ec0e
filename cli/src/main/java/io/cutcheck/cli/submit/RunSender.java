package io.cutcheck.cli.submit;

import io.cutcheck.cluster.client.BatchUploader;
import io.cutcheck.cluster.client.BatchUploader.NamedResult;
import io.cutcheck.cluster.client.UploadResult;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.discovery.TarOfRuns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;

/** Uploads runs in the background, in their order: small folders of a batch many at a time. */
final class RunSender implements AutoCloseable {
  /** Fewer in one call would gain little, and a few calls' worth is over in a moment anyway. */
  private static final int LEAST_RUNS_A_CALL = 16;

  /** Each such call holds its tar in memory. */
  private static final int MOST_CALLS_OF_MANY = 16;

  private interface Sending {
    void run() throws InterruptedException;
  }

  /** The run is null if the pattern matches nothing. */
  private record Match(S3Location pattern, S3Location run) {}

  private final BatchUploader uploader;
  private final ExecutorService senders;
  private final Semaphore callsOfMany = new Semaphore(MOST_CALLS_OF_MANY, true);
  private final Map<Delivery, Match> inBuckets = new HashMap<>();
  private final List<Delivery> runs = new ArrayList<>();
  private final Thread planner = Thread.ofVirtual().unstarted(this::plan);
  private final int parallel;
  private volatile boolean stopped;

  RunSender(BatchUploader uploader, int parallel) {
    this.uploader = uploader;
    this.parallel = parallel;
    senders = Executors.newFixedThreadPool(parallel, Thread.ofVirtual().factory());
  }

  void add(String name, Path run) {
    runs.add(Delivery.of(name, run));
  }

  /** The batch hears of a pattern without matches like a run that is rejected. */
  void add(S3Location pattern, List<S3Location> matches) {
    if (matches.isEmpty()) {
      add(pattern.name(), new Match(pattern, null));
    }
    matches.forEach(run -> add(run.name(), new Match(pattern, run)));
  }

  private void add(String name, Match match) {
    runs.add(Delivery.of(name, null));
    inBuckets.put(runs.getLast(), match);
  }

  /** Starts on all that were added, and returns them. */
  List<Delivery> start() {
    planner.start();
    return runs;
  }

  /** Cancels the uploads that have not begun, and waits for the others. */
  void stop() throws InterruptedException {
    stopped = true;
    planner.join();
    senders.close();
  }

  private void requireRunning() {
    if (stopped) {
      throw new CancellationException();
    }
  }

  private void plan() {
    int most = Math.clamp(runs.size() / parallel, LEAST_RUNS_A_CALL, Pack.MOST_PARTS);
    var together = new ArrayList<Delivery>();
    long bytes = 0;
    try {
      for (List<Delivery> namesakes :
          runs.stream()
              .collect(
                  Collectors.groupingBy(Delivery::name, LinkedHashMap::new, Collectors.toList()))
              .values()) {
        if (namesakes.size() > 1) {
          start(namesakes, () -> sendNamesakes(namesakes));
          continue;
        }
        Delivery run = namesakes.getFirst();
        long size = sizeToShareACall(run);
        if (size > Pack.MOST_BYTES_A_PART) {
          send(List.of(run));
          continue;
        }
        if (together.size() == most || bytes >= Pack.ENOUGH_BYTES) {
          send(List.copyOf(together));
          together.clear();
          bytes = 0;
        }
        together.add(run);
        bytes += size;
      }
      send(List.copyOf(together));
    } catch (RuntimeException | Error e) {
      runs.forEach(run -> run.upload().completeExceptionally(e));
    }
  }

  /** The largest number for one that must go alone, as one does that can't be read. */
  private long sizeToShareACall(Delivery run) {
    try {
      return !stopped
              && uploader.options().batch() != null
              && run.path() != null
              && NameRule.isValid(run.name())
              && Files.isDirectory(run.path())
          ? TarOfRuns.bytes(run.logs().orElseThrow())
          : Long.MAX_VALUE;
    } catch (IOException | RejectedRun | RuntimeException | Error e) {
      return Long.MAX_VALUE;
    }
  }

  private void start(List<Delivery> some, Sending sending) {
    senders.execute(
        () -> {
          try {
            sending.run();
          } catch (InterruptedException | RuntimeException | Error e) {
            some.forEach(run -> run.upload().completeExceptionally(e));
          }
        });
  }

  private void send(List<Delivery> some) {
    start(
        some,
        () -> {
          Map<String, NamedResult> sent = some.size() > 1 ? sendTogether(some) : Map.of();
          for (Delivery run : some) {
            if (sent.containsKey(run.name())) {
              run.upload().complete(sent.get(run.name()));
            } else {
              sendAlone(run);
            }
          }
        });
  }

  /**
   * A batch takes an upload for the repair of a rejected run of its name. These are different runs,
   * so one that is not stored is sent again after the others.
   */
  private void sendNamesakes(List<Delivery> some) throws InterruptedException {
    requireRunning();
    var outcomes = new LinkedHashMap<Delivery, CompletableFuture<NamedResult>>();
    for (Delivery run : some) {
      outcomes.put(run, validatedUpload(run));
    }
    for (Delivery run : some.subList(0, some.size() - 1)) {
      CompletableFuture<NamedResult> first = outcomes.get(run);
      if (first.isCompletedExceptionally()
          || first.join().result() instanceof UploadResult.Rejected) {
        CompletableFuture<NamedResult> second = validatedUpload(run);
        outcomes.put(run, second.isCompletedExceptionally() ? second : first);
      }
    }
    outcomes.forEach(
        (run, outcome) -> {
          if (outcome.isCompletedExceptionally()) {
            run.upload().completeExceptionally(outcome.exceptionNow());
          } else {
            run.upload().complete(outcome.join());
          }
        });
  }

  private CompletableFuture<NamedResult> validatedUpload(Delivery run) throws InterruptedException {
    try {
      return CompletableFuture.completedFuture(uploader.validated(upload(run)));
    } catch (IOException | RuntimeException | Error e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private NamedResult upload(Delivery run) throws IOException, InterruptedException {
    if (inBuckets.get(run) instanceof Match match) {
      return match.run == null
          ? uploader.unmatched(match.pattern)
          : uploader.upload(match.run, match.pattern);
    }
    return uploader.upload(run.name(), run.path());
  }

  private Map<String, NamedResult> sendTogether(List<Delivery> some) throws InterruptedException {
    callsOfMany.acquire();
    try {
      requireRunning();
      var folders = new LinkedHashMap<String, Path>();
      some.forEach(run -> folders.put(run.name(), run.path()));
      return uploader.uploadTogether(folders);
    } finally {
      callsOfMany.release();
    }
  }

  private void sendAlone(Delivery run) throws InterruptedException {
    requireRunning();
    try {
      run.upload().complete(upload(run));
    } catch (IOException | RuntimeException | Error e) {
      run.upload().completeExceptionally(e);
    }
  }

  @Override
  public void close() {
    senders.shutdownNow();
  }
}
