package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Does the same to many things, a few at a time, on the node's own threads. */
public final class ParallelCalls {
  /** What is done to each. */
  public interface Step<T> {
    void take(T item) throws IOException, InterruptedException;
  }

  private ParallelCalls() {}

  /** Returns when all are done. If one fails, so does this, and the rest are given up. */
  public static <T> void forEach(BackgroundTasks tasks, int atOnce, List<T> items, Step<T> step)
      throws Unavailable {
    var waiting = new ConcurrentLinkedQueue<>(items);
    var workers = new ArrayList<Future<?>>();
    for (int i = 0; i < Math.min(atOnce, items.size()); i++) {
      workers.add(
          tasks.submit(
              () -> {
                for (T item; (item = waiting.poll()) != null; ) {
                  step.take(item);
                }
                return null;
              }));
    }
    try {
      for (Future<?> worker : workers) {
        worker.get();
      }
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case RuntimeException bug -> throw bug;
        case Error error -> throw error;
        case Throwable failure -> throw new Unavailable(failure.getMessage(), failure);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the node is stopping", e);
    } finally {
      waiting.clear();
      workers.forEach(worker -> worker.cancel(true));
    }
  }
}
