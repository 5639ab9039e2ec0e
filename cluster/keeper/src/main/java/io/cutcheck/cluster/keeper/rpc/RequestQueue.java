package io.cutcheck.cluster.keeper.rpc;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.keeper.NotServing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Requests whose callers wait for whoever takes them. One that is given up in time is not taken.
 */
public final class RequestQueue<Q, A> {
  private static final int MOST_WAITING = 20_000;

  /** Whoever takes it must complete it. */
  public record Pending<Q, A>(Q request, CompletableFuture<A> answer) {}

  private final Clock clock;
  private final BlockingQueue<Pending<Q, A>> waiting = new LinkedBlockingQueue<>(MOST_WAITING);
  private volatile IOException closedBy;

  public RequestQueue(Clock clock) {
    this.clock = clock;
  }

  public A call(Q request, Duration limit) throws IOException, InterruptedException {
    return callAll(List.of(request), limit).getFirst();
  }

  public List<A> callAll(List<Q> requests, Duration limit)
      throws IOException, InterruptedException {
    long start = clock.nanoTime();
    var all = new ArrayList<Pending<Q, A>>();
    try {
      for (Q request : requests) {
        all.add(new Pending<>(request, new CompletableFuture<>()));
        if (!waiting.offer(all.getLast())) {
          throw NotServing.forNow("too many requests are waiting for the catalog");
        }
      }
      if (closedBy != null) {
        fail(closedBy);
      }
      var answers = new ArrayList<A>();
      for (Pending<Q, A> pending : all) {
        answers.add(await(pending.answer(), limit.minus(clock.since(start))));
      }
      return answers;
    } finally {
      all.forEach(pending -> pending.answer().cancel(false));
    }
  }

  private A await(CompletableFuture<A> answer, Duration limit)
      throws IOException, InterruptedException {
    if (!answer.isDone()) {
      var done = new CountDownLatch(1);
      answer.whenComplete((_, _) -> done.countDown());
      if (!clock.await(limit, done::await)) {
        throw new TimedOut();
      }
    }
    if (answer.isCompletedExceptionally()) {
      throw (IOException) answer.exceptionNow();
    }
    return answer.resultNow();
  }

  /** The request may yet be carried out. */
  public static final class TimedOut extends IOException {
    TimedOut() {
      super("the catalog has not answered in time");
    }
  }

  /** Null if none comes in time. */
  public Pending<Q, A> take(Duration limit) throws InterruptedException {
    Pending<Q, A> next = poll();
    if (next == null) {
      next = clock.await(limit, waiting::poll);
    }
    return next == null || !next.answer().isDone() ? next : poll();
  }

  /** Null if none waits. */
  public Pending<Q, A> poll() {
    Pending<Q, A> next = waiting.poll();
    while (next != null && next.answer().isDone()) {
      next = waiting.poll();
    }
    return next;
  }

  public boolean hasAny() {
    return !waiting.isEmpty();
  }

  /** Fails those that wait now. */
  public void fail(IOException why) {
    for (Pending<Q, A> next; (next = poll()) != null; ) {
      next.answer().completeExceptionally(why);
    }
  }

  /** Fails later ones too. */
  public void close(IOException why) {
    closedBy = why;
    fail(why);
  }
}
