package io.cutcheck.cluster.common;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Lets callers that come together share one piece of work, as a database's transactions share a
 * sync. A group starts when it is full, when its first member has waited long enough, or as soon as
 * no other group is under way and no more members are expected. So a lone caller does not wait at
 * all.
 *
 * <p>Every member is a thread that waits, which bounds them.
 */
public final class GroupCommit<M, R> {
  private static final Duration LOOK_EVERY = Duration.ofMillis(20);

  /** Returns a result for each member, in their order. It must end in bounded time. */
  public interface Work<M, R> {
    List<R> apply(List<M> members) throws IOException, InterruptedException;
  }

  /** When a group is full, and how long it may wait. */
  public record Size(int members, long bytes, Duration longestWait) {}

  private final class Group {
    final List<M> members = new ArrayList<>();
    final Semaphore mayStart = new Semaphore(0);
    Future<List<R>> results;
    long bytes;
  }

  private final BackgroundTasks tasks;
  private final Size size;
  private final BooleanSupplier expectsMore;
  private final Work<M, R> work;
  private final Map<Object, Group> open = new LinkedHashMap<>();
  private int underWay;

  public GroupCommit(
      BackgroundTasks tasks, Size size, BooleanSupplier expectsMore, Work<M, R> work) {
    this.tasks = tasks;
    this.size = size;
    this.expectsMore = expectsMore;
    this.work = work;
  }

  /**
   * Waits for the member's result. The work goes on though this is interrupted.
   *
   * @param kind only members with equal ones share a group
   */
  public R join(Object kind, M member, long bytes) throws IOException, InterruptedException {
    Future<List<R>> results;
    int place;
    synchronized (this) {
      Group group = open.computeIfAbsent(kind, _ -> new Group());
      place = group.members.size();
      group.members.add(member);
      group.bytes += bytes;
      if (place == 0) {
        group.results = tasks.submit(() -> run(kind, group));
      }
      if (place + 1 >= size.members || group.bytes >= size.bytes) {
        open.remove(kind);
        group.mayStart.release();
      }
      results = group.results;
    }
    try {
      return results.get().get(place);
    } catch (ExecutionException e) {
      throw BackgroundTasks.failureOf(e);
    }
  }

  private List<R> run(Object kind, Group group) throws IOException, InterruptedException {
    Clock clock = tasks.clock();
    long start = clock.nanoTime();
    while (!begin(
        kind, group, clock.hasElapsed(size.longestWait, start), expectsMore.getAsBoolean())) {
      clock.await(LOOK_EVERY, group.mayStart::tryAcquire);
    }
    try {
      return work.apply(group.members);
    } finally {
      end();
    }
  }

  private synchronized boolean begin(Object kind, Group group, boolean isDue, boolean moreComing) {
    if (open.get(kind) == group && !isDue && (underWay > 0 || moreComing)) {
      return false;
    }
    open.remove(kind, group);
    underWay++;
    return true;
  }

  private synchronized void end() {
    underWay--;
    open.values().forEach(group -> group.mayStart.release());
  }
}
