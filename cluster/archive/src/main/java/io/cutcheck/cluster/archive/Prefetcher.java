package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Requests that are under way side by side, and whose answers are taken in order. */
final class Prefetcher<T> implements AutoCloseable {
  private static final int MOST_UNDER_WAY = 16;

  private final BackgroundTasks tasks;
  private final Queue<Future<T>> underWay = new ArrayDeque<>();

  Prefetcher(BackgroundTasks tasks) {
    this.tasks = tasks;
  }

  boolean hasRoom() {
    return underWay.size() < MOST_UNDER_WAY;
  }

  boolean isEmpty() {
    return underWay.isEmpty();
  }

  void start(Callable<T> request) {
    underWay.add(tasks.submit(request));
  }

  /** The answer to the oldest request. */
  T take() throws IOException, InterruptedException {
    try {
      T answer = underWay.element().get();
      underWay.remove();
      return answer;
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case IOException failure -> failure;
        case InterruptedException stopping -> new Unavailable("the node is stopping", stopping);
        default -> throw new IllegalStateException(e.getCause());
      };
    }
  }

  @Override
  public void close() {
    underWay.forEach(request -> request.cancel(true));
  }
}
