package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Semaphore;

/** The answers that wait for one {@link QueueUplink}. Its oldest request takes them. */
final class ReplyBox {

  private static final int MOST_WAITING = 2;
  private static final int MOST_REPLIES = 20_000;

  private final Deque<QueueUplink.Reply> replies = new ArrayDeque<>();
  private final Deque<Semaphore> waiting = new ArrayDeque<>();

  synchronized void add(QueueUplink.Reply reply) {
    if (replies.size() == MOST_REPLIES) {
      replies.remove();
    }
    replies.add(reply);
    if (!waiting.isEmpty()) {
      waiting.element().release();
    }
  }

  /** Returns once there are any, or after a while. */
  List<QueueUplink.Reply> take(Duration limit, Clock clock) throws InterruptedException {
    var woken = new Semaphore(0);
    synchronized (this) {
      waiting.add(woken);
      if (waiting.size() > MOST_WAITING) {
        waiting.remove().release();
      } else if (!replies.isEmpty()) {
        waiting.element().release();
      }
    }
    try {
      clock.await(limit, woken::tryAcquire);
    } catch (InterruptedException e) {
      leave(woken);
      throw e;
    }
    return leave(woken);
  }

  private synchronized List<QueueUplink.Reply> leave(Semaphore woken) {
    waiting.remove(woken);
    List<QueueUplink.Reply> all = List.copyOf(replies);
    replies.clear();
    return all;
  }
}
