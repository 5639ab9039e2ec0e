package io.cutcheck.cluster.keeper.rpc;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.LogContext;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** The node to which calls go for now. Once another is chosen, nobody goes on waiting for it. */
public final class Upstream {
  private final String node;
  private final LogContext context;
  private final Set<Future<?>> underWay = Collections.synchronizedSet(new LinkedHashSet<>());
  private volatile boolean abandoned;
  private final AtomicInteger owed = new AtomicInteger();
  private volatile long owedSinceNanos;

  public Upstream(String node, LogContext context) {
    this.node = node;
    this.context = context;
  }

  public String node() {
    return node;
  }

  public <Q, A> A call(LogCall<Q, A> call, Q question) throws IOException, InterruptedException {
    if (context.peers().isSelf(node)) {
      return context.calls().call(node, call, question);
    }
    Future<A> answer = context.tasks().submit(() -> context.calls().call(node, call, question));
    underWay.add(answer);
    // A long poll is meant to wait.
    int owes = LogCall.FOLLOW.equals(call) ? 0 : 1;
    if (owed.getAndAdd(owes) == 0) {
      owedSinceNanos = context.clock().nanoTime();
    }
    try {
      if (abandoned) {
        answer.cancel(true);
      }
      return answer.get();
    } catch (CancellationException e) {
      throw new Unavailable(node + " has fallen silent", e);
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case IOException failure -> failure;
        case Throwable other -> new Unavailable("the call to " + node + " failed: " + other, other);
      };
    } finally {
      owedSinceNanos = context.clock().nanoTime();
      owed.addAndGet(-owes);
      underWay.remove(answer);
      answer.cancel(true);
    }
  }

  /** Whether calls have waited so long, and none has ended meanwhile. */
  public boolean hasOwedFor(Duration time) {
    return owed.get() > 0 && context.clock().hasElapsed(time, owedSinceNanos);
  }

  public void abandon() {
    abandoned = true;
    for (Future<?> call : underWay.toArray(new Future<?>[0])) {
      call.cancel(true);
    }
  }
}
