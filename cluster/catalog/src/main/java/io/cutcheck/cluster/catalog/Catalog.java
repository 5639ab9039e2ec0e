package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/**
 * The catalog as a node sees it. Every call ends within seconds. A command that fails may have been
 * carried out, or may be later, unless the failure's cause is a {@link Refusal}.
 */
public interface Catalog {
  /** Ends a {@link #watch}. */
  interface Watch extends AutoCloseable {
    @Override
    void close();
  }

  /** Returns once the command's block is confirmed. */
  <R> R execute(Command<R> command) throws Unavailable;

  /** Reads a state that has every command which was answered, on any node, before this call. */
  <R> R read(Query<R> query) throws Unavailable;

  /** Reads a state at or after {@link #position}, without a barrier. Not for clients' answers. */
  <R> R readRecent(Query<R> query) throws Unavailable;

  /** A confirmed position at or after every command that was answered before this call. */
  long barrier() throws Unavailable;

  /** The newest confirmed position that this node has heard of, or zero. It costs no traffic. */
  long position();

  /**
   * Runs the listener after rows under the prefix have changed beyond the present {@link
   * #position}, which by then includes the change. It may run without need, and must not block.
   */
  Watch watch(Key prefix, Runnable listener);

  /**
   * Reads again whenever rows under the prefix change, until the answer will do or the time is up.
   *
   * @return the last answer
   */
  default <R> R await(Query<R> query, Key prefix, Predicate<R> willDo, Duration limit, Clock clock)
      throws Unavailable, InterruptedException {
    long start = clock.nanoTime();
    var changed = new Semaphore(0);
    try (Watch _ = watch(prefix, changed::release)) {
      R answer = read(query);
      while (!willDo.test(answer) && !clock.hasElapsed(limit, start)) {
        boolean woken = clock.await(limit.minus(clock.since(start)), changed::tryAcquire);
        changed.drainPermits();
        answer = woken ? readRecent(query) : read(query);
      }
      return answer;
    }
  }
}
