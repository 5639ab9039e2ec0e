package io.cutcheck.cluster.jobs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.scheduling.WorkerThread;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.RunLogs;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Reads stored runs into memory, and caches those that ad-hoc queries and the page have asked
 * about.
 */
public final class TraceLoader {
  /** A stored run was within the limits once, and stays readable if they are lowered. */
  public static final Limits ADMITTED =
      new Limits(1 << 30, Character.MAX_VALUE, 1 << 30, Long.MAX_VALUE, 32L << 30);

  private static final long BASE_BYTES = 24 << 20;
  private static final long SUSPENDED_BASE_BYTES = 8 << 20;
  private static final long CHECKING_BYTES_AN_EVENT = 200;
  private static final int INDEXES_A_TRACE = 2;
  private static final int QUESTIONS_THAT_INDEX_ALL = 30;

  /** Makes something of a run's logs. */
  public interface LogsReader<T> {
    T read(RunSource logs) throws IOException, RejectedRun;
  }

  /** Reading counts a string at so many times its size. */
  private static final int OVERCOUNT = 3;

  private final RunLogs store;
  private final long memoryBytes;
  private final long mostBytes;
  private final Cache<Blob, Trace> cache;

  /**
   * @param memoryBytes the node's {@code --memory}
   */
  public TraceLoader(RunLogs store, long memoryBytes, long heapBytes) {
    this.store = store;
    this.memoryBytes = memoryBytes;
    // A stored run stays readable if only the option is lowered.
    mostBytes = Math.max(memoryBytes, heapBytes / 4 * 3);
    // Cached traces are softly held: they give way to checks, so they need no share of their own.
    long cacheBytes = memoryBytes / 7;
    this.cache =
        Caffeine.newBuilder()
            .softValues()
            .maximumWeight(cacheBytes >> 10)
            .<Blob, Trace>weigher((_, trace) -> (int) (trace.memoryBytes() >> 10) + 1)
            .expireAfterAccess(Duration.ofMinutes(10))
            .executor(Runnable::run)
            .build();
  }

  /** The heap that it takes to hold a run's trace and ask it one question. */
  public static long memoryToCheck(RunRow run) {
    return memoryToCheck(run.facts().memoryBytes(), run.facts().events(), 1);
  }

  public static long memoryToCheck(RunRow run, Suite suite) {
    return memoryToCheck(run.facts().memoryBytes(), run.facts().events(), suite.questions().size())
        + QuestionMemory.ofLargest(suite.questions(), run.facts().events());
  }

  /**
   * The indexes that questions build are kept for the next, so a long suite comes to need several
   * times its trace. bench/CheckMemory.java holds this against the live heap.
   */
  public static long memoryToCheck(long traceBytes, long events, int questions) {
    double indexed = Math.min(1, (questions - 1.0) / QUESTIONS_THAT_INDEX_ALL);
    return BASE_BYTES
        + traceBytes
        + CHECKING_BYTES_AN_EVENT * events
        + (long) (indexed * INDEXES_A_TRACE * traceBytes);
  }

  /** What one of the suite's questions holds beside the trace, while another has its turn. */
  static long memoryToSuspend(RunRow run, long toCheckSuite, Question question) {
    long shared = BASE_BYTES + run.facts().memoryBytes();
    return SUSPENDED_BASE_BYTES
        + toCheckSuite
        - shared
        + QuestionMemory.of(question, run.facts().processes());
  }

  public boolean canLoad(RunFacts run) {
    return neededFor(run) <= mostBytes;
  }

  private static long neededFor(RunFacts run) {
    return Math.max(run.memoryBytes(), run.readingBytes() / OVERCOUNT);
  }

  /** Whether the run fits so well that this node may work on it when it does not have to. */
  public boolean fitsWithEase(RunFacts run) {
    long checking = memoryToCheck(run.memoryBytes(), run.events(), 1);
    return Math.max(run.leastMemoryBytes(), checking) <= memoryBytes;
  }

  /**
   * For a caller that has a permit for the memory. Only what it asks to {@code keep} is cached.
   *
   * @throws Unavailable if the run was measured to be too large for this node
   */
  public Trace load(RunRow run, boolean keep) throws IOException {
    if (!run.isValidated()) {
      throw new Unavailable(run.name() + " is not validated yet");
    }
    if (!canLoad(run.facts())) {
      throw new Unavailable(
          "%s needs %d MiB, and this node has %d; it takes a node with a larger heap"
              .formatted(run.name(), neededFor(run.facts()) >> 20, mostBytes >> 20));
    }
    Trace trace = cache.getIfPresent(storedLogs(run).blob());
    if (trace == null) {
      trace = read(run, source -> Traces.read(source, ADMITTED));
      if (keep) {
        cache.put(storedLogs(run).blob(), trace);
      }
    }
    return trace;
  }

  /** The logs in this file. Reading them passes the safe point of the worker that does it. */
  public static RunSource logs(String run, Path tar) {
    return RunSource.of(run, tar).withProgressHook(WorkerThread.SAFE_POINT::reach);
  }

  public <T> T read(RunRow run, LogsReader<T> reader) throws IOException {
    return readUnvalidated(run, logs -> reader.read(logs.asAccepted()));
  }

  /** Gives the reader the logs as they were sent. Small ones need no file. */
  <T> T readUnvalidated(RunRow run, LogsReader<T> reader) throws IOException {
    FileSlice slice = storedLogs(run);
    if (slice.blob().bytes() > Pack.MOST_BYTES_A_PART) {
      return store.read(slice, file -> read(logs(run.name(), file), reader));
    }
    RunSource logs = RunSource.ofTar(run.name(), store.bytes(slice));
    return read(logs.withProgressHook(WorkerThread.SAFE_POINT::reach), reader);
  }

  private static <T> T read(RunSource logs, LogsReader<T> reader) throws IOException {
    try {
      return reader.read(logs);
    } catch (RejectedRun e) {
      throw new IOException("the stored run " + logs.name() + " can't be read", e);
    }
  }

  long memoryBytes() {
    return memoryBytes;
  }

  private static FileSlice storedLogs(RunRow run) throws Unavailable {
    if (run.isLost()) {
      throw new Unavailable(
          "every copy of the logs of " + run.name() + " is lost; upload it again");
    }
    return run.logs();
  }
}
