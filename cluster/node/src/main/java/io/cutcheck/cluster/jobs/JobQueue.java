package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.CheckId;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * This node's jobs in memory: a mirror of its queue in the catalog, and no larger. A job is
 * <em>held</em> from when it is first heard of until it is let go, so it is never in hand twice.
 */
final class JobQueue {
  private final Set<CheckId> held = new HashSet<>();
  private final Map<Priority, Queue<CheckId>> waiting = new EnumMap<>(Priority.class);

  JobQueue() {
    for (Priority priority : Priority.values()) {
      waiting.put(priority, new ArrayDeque<>());
    }
  }

  /** False if it is held already. */
  synchronized boolean hold(CheckId id) {
    return held.add(id);
  }

  synchronized void letGo(CheckId id) {
    held.remove(id);
  }

  /** Puts a held job at the back. */
  synchronized void enqueue(CheckId id, Priority priority) {
    waiting.get(priority).add(id);
    notifyAll();
  }

  synchronized CheckId take(Priority priority) throws InterruptedException {
    while (waiting.get(priority).isEmpty()) {
      wait();
    }
    return waiting.get(priority).remove();
  }

  synchronized int size() {
    return held.size();
  }
}
