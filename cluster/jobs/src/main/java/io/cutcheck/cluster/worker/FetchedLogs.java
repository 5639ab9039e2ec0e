package io.cutcheck.cluster.worker;

import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.RunLogs;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.SliceReader;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs of a worker's jobs. Each is fetched while an earlier job still computes, from the bucket
 * or else a replica chosen at random, and is accepted only if it has its hash. It is let go once it
 * has been read, so a job that is paused keeps no logs here, and fetches them again.
 */
final class FetchedLogs implements RunLogs {
  private static final Logger LOG = LoggerFactory.getLogger(FetchedLogs.class);
  private static final Duration SMALL_SILENCE = Duration.ofSeconds(1);
  private static final Duration LARGE_SILENCE = Duration.ofSeconds(3);

  /** The last resort is a node that checks its copy first, and fetches one if it must. */
  private static final Duration PATIENT_SILENCE = Duration.ofSeconds(30);

  private static final Duration BUCKET_SHUNNED = Duration.ofMinutes(1);

  private static final int SMALL_AT_ONCE_A_CORE = 4;

  /** So long a wait for bytes is put down to the nodes, for which another worker would wait too. */
  private static final int EXCUSED_STEPS = 100;

  private static final Duration STEP = Duration.ofMillis(100);

  /** One of the two is null. */
  private record Copy(byte[] bytes, HashedFile file) {}

  private final NodeLink nodes;
  private final Passes passes;
  private final Optional<Bucket> bucket;
  private final ScratchFolder scratch;
  private final BackgroundTasks tasks;
  private final Map<FileSlice, Future<Copy>> copies = new ConcurrentHashMap<>();

  private final AtomicLong excusedSteps = new AtomicLong();
  private final AtomicReference<Long> bucketFailedAtNanos = new AtomicReference<>();

  /** The next job's bytes come first, and don't share the wire with those of a later one. */
  private final Semaphore large;

  private final Semaphore small;

  FetchedLogs(
      NodeLink nodes,
      Passes passes,
      WorkerSettings settings,
      ScratchFolder scratch,
      BackgroundTasks tasks) {
    this.nodes = nodes;
    this.passes = passes;
    this.scratch = scratch;
    this.tasks = tasks;
    bucket = settings.bucket();
    large = new Semaphore(settings.cores(), true);
    small = new Semaphore(SMALL_AT_ONCE_A_CORE * settings.cores(), true);
  }

  Future<Copy> prefetch(FileSlice logs) {
    return copies.compute(
        logs,
        (_, old) ->
            old == null || old.state() == Future.State.FAILED
                ? tasks.submit(() -> fetch(logs))
                : old);
  }

  /**
   * The time so far in which jobs have waited for their logs, and that was not this worker's fault.
   */
  Duration timeExcused() {
    return STEP.multipliedBy(excusedSteps.get());
  }

  /** Lets go of the logs of the jobs that are held no more. */
  void sweep() throws IOException {
    for (var entry : copies.entrySet()) {
      Future<Copy> copy = entry.getValue();
      if (copy.isDone()
          && !passes.covers(entry.getKey())
          && copies.remove(entry.getKey(), copy)
          && copy.state() == Future.State.SUCCESS
          && copy.resultNow().file != null) {
        copy.resultNow().file.close();
      }
    }
  }

  @Override
  public <T> T read(FileSlice logs, RunStore.CopyReader<T> reader) throws IOException {
    Copy copy = claim(logs);
    try (HashedFile file =
        copy.file == null
            ? scratch.spool(new ByteArrayInputStream(copy.bytes), copy.bytes.length)
            : copy.file) {
      return file.read(reader::read);
    }
  }

  @Override
  public byte[] bytes(FileSlice logs) throws IOException {
    return isSmall(logs) ? claim(logs).bytes : read(logs, Files::readAllBytes);
  }

  /** The copy is the caller's own. Of two jobs of one run, the second fetches another. */
  private Copy claim(FileSlice logs) throws IOException {
    while (true) {
      Future<Copy> coming = prefetch(logs);
      Copy copy = await(coming);
      if (copies.remove(logs, coming)) {
        return copy;
      }
    }
  }

  private Copy await(Future<Copy> copy) throws IOException {
    try {
      for (int step = 0; step < EXCUSED_STEPS; step++) {
        try {
          return copy.get(STEP.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException stillComing) {
          excusedSteps.incrementAndGet();
        }
      }
      return copy.get();
    } catch (ExecutionException e) {
      throw new Unavailable("the logs can't be fetched: " + e.getCause().getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the worker is stopping", e);
    }
  }

  private Copy fetch(FileSlice logs) throws IOException, InterruptedException {
    Semaphore places = isSmall(logs) ? small : large;
    places.acquire();
    try {
      scratch.restore();
      WorkApi.Pass pass = passes.of(logs);
      return fromBucket(logs).orElse(null) instanceof Copy copy ? copy : fromNodes(logs, pass);
    } finally {
      places.release();
    }
  }

  private Optional<Copy> fromBucket(FileSlice logs) {
    if (bucket.isEmpty() || !mayTryBucket()) {
      return Optional.empty();
    }
    try {
      Optional<Copy> copy =
          bucket.get().get(logs.file(), logs.offset(), logs.blob().bytes(), in -> take(logs, in));
      bucketFailedAtNanos.set(null);
      return copy;
    } catch (IOException e) {
      bucketFailedAtNanos.set(tasks.clock().nanoTime());
      LOG.warn("{} is fetched through a node: {}", logs.file(), e.getMessage());
      return Optional.empty();
    }
  }

  /** After a failure, only one fetch now and then waits for it. */
  private boolean mayTryBucket() {
    Long failed = bucketFailedAtNanos.get();
    return failed == null
        || tasks.clock().hasElapsed(BUCKET_SHUNNED, failed)
            && bucketFailedAtNanos.compareAndSet(failed, tasks.clock().nanoTime());
  }

  private Copy fromNodes(FileSlice logs, WorkApi.Pass pass) throws IOException {
    var replicas = new ArrayList<>(pass.replicas());
    Collections.shuffle(replicas, tasks.random());
    Duration silence = isSmall(logs) ? SMALL_SILENCE : LARGE_SILENCE;
    for (URI replica : nodes.order(replicas).stream().limit(replicas.size()).toList()) {
      try {
        return nodes.call(
            replica,
            new NodeLink.Request(WorkApi.LOGS, pass.text(), null, silence),
            in -> take(logs, in));
      } catch (IOException e) {
        LOG.debug("{} is fetched elsewhere", logs.file(), e);
      }
    }
    return nodes.callAny(
        replicas,
        new NodeLink.Request(WorkApi.LOGS + "?checked=true", pass.text(), null, PATIENT_SILENCE),
        in -> take(logs, in));
  }

  private Copy take(FileSlice logs, InputStream in) throws IOException {
    Copy copy =
        isSmall(logs)
            ? new Copy(SliceReader.toMemory(logs).take(in), null)
            : new Copy(null, SliceReader.toScratch(logs, scratch).take(in));
    if (copy.bytes == null && copy.file == null) {
      throw new IOException(logs.file() + " does not match its hash");
    }
    return copy;
  }

  private static boolean isSmall(FileSlice logs) {
    return logs.blob().bytes() <= Pack.MOST_BYTES_A_PART;
  }
}
