package io.cutcheck.detect.search;

import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Workers in this process. The queue is bounded by what each search may have out. */
final class ThreadWorkers implements Workers {
  private final ThreadPoolExecutor pool;

  ThreadWorkers(int count) {
    pool =
        new ThreadPoolExecutor(
            count,
            count,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("search-", 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
  }

  @Override
  public int ownThreads() {
    return pool.getMaximumPoolSize();
  }

  @Override
  public WorkerSession openSession(Task task) {
    return new WorkerSession() {
      private volatile boolean closed;

      @Override
      public Supplier<byte[]> submit(byte[] unit) {
        Future<byte[]> outcome = pool.submit(() -> closed ? null : task.run(unit));
        return () -> await(outcome);
      }

      @Override
      public void close() {
        closed = true;
      }
    };
  }

  private static byte[] await(Future<byte[]> outcome) {
    try {
      return outcome.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof CancellationException cancelled) {
        throw cancelled;
      }
      throw new IllegalStateException("a unit of a search failed: " + e.getCause(), e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the search was interrupted");
    }
  }
}
