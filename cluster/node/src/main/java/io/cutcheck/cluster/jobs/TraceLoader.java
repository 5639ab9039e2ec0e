package io.cutcheck.cluster.jobs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunRecord;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/** Brings stored runs back into memory, and keeps those that people are asking about. */
public final class TraceLoader {
  /** A stored run was within the limits once, and stays readable if they are lowered. */
  public static final Limits ADMITTED =
      new Limits(1 << 30, Character.MAX_VALUE, 1 << 30, Long.MAX_VALUE, 32L << 30);

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(60);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final int MOST_WAITING = 256;
  private static final long BASE_BYTES = 24 << 20;
  private static final long CHECKING_BYTES_AN_EVENT = 200;

  /** Work on a run's trace or logs. */
  public interface Work<S, T> {
    T on(S subject) throws IOException, InterruptedException, RejectedRun;
  }

  private final Gate gate;
  private final RunStore store;
  private final Cache<Blob, Trace> cache;

  TraceLoader(Gate gate, RunStore store, long cacheBytes) {
    this.gate = gate;
    this.store = store;
    this.cache =
        Caffeine.newBuilder()
            .softValues()
            .maximumWeight(cacheBytes >> 10)
            .<Blob, Trace>weigher((_, trace) -> (int) (trace.memoryBytes() >> 10) + 1)
            .expireAfterAccess(Duration.ofMinutes(10))
            .executor(Runnable::run)
            .build();
  }

  /** The heap that it takes to hold and check a trace of this size. */
  static long memoryToCheck(long traceBytes, long events) {
    return BASE_BYTES + traceBytes + CHECKING_BYTES_AN_EVENT * events;
  }

  public static long memoryToCheck(RunRecord run) {
    return memoryToCheck(run.memoryBytes(), run.events());
  }

  static long cost(long traceBytes) {
    return 1 + (traceBytes >> 20);
  }

  /** Does heavy work on a run's trace for someone who is waiting, ahead of batch work. */
  public <T> T withTrace(RunEntry run, Work<Trace, T> work)
      throws IOException, InterruptedException {
    return admitted(memoryToCheck(run.record()), PATIENCE, () -> work.on(load(run, true)));
  }

  /** Work that outlasts the patience, such as a long search's proof, makes way for new queries. */
  <T> T admitted(long memory, Duration patience, Callable<T> work)
      throws IOException, InterruptedException {
    if (gate.load().waiting() >= MOST_WAITING * gate.cores()) {
      throw new Unavailable("this node has too much to do");
    }
    Gate.Ticket ticket = gate.enter(Priority.INTERACTIVE, memory, 0, LONGEST_WAIT);
    var worker = new Worker();
    var makingWay =
        new FutureTask<>(
            () -> {
              do {
                Thread.sleep(patience);
              } while (!ticket.tryBecomeLong(memory));
              worker.lower(Priority.LONG);
              return null;
            });
    try (ticket) {
      Thread.startVirtualThread(makingWay);
      return worker.call(Priority.INTERACTIVE, work);
    } finally {
      makingWay.cancel(true);
    }
  }

  /**
   * For a caller that has been admitted. The night's own runs are not kept: few are asked again.
   */
  public Trace load(RunEntry run, boolean keep) throws IOException {
    Trace trace = cache.getIfPresent(run.record().trace());
    if (trace == null) {
      trace = read(run, source -> Traces.read(source, ADMITTED));
      if (keep) {
        cache.put(run.record().trace(), trace);
      }
    }
    return trace;
  }

  <T> T read(RunEntry run, Work<RunSource, T> work) throws IOException {
    return store.read(
        run,
        run.record().trace(),
        file -> {
          try {
            return work.on(RunSource.of(run.name(), file));
          } catch (RejectedRun e) {
            throw new IOException("the stored run " + run.name() + " can't be read", e);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new Unavailable("the reading of " + run.name() + " was cancelled", e);
          }
        });
  }
}
