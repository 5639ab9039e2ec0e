package io.cutcheck.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The events of one log that are begun and not yet ended. Most are only under way. One whose thread
 * has gone on to end another is probably forgotten.
 */
final class UnendedEvents {
  private final Map<Thread, List<PendingEvent>> byThread = new HashMap<>();
  private final Set<PendingEvent> leftBehind = new HashSet<>();

  synchronized void begin(PendingEvent event) {
    byThread.computeIfAbsent(event.thread, unused -> new ArrayList<>(1)).add(event);
  }

  synchronized void end(PendingEvent event) {
    List<PendingEvent> ofThread = byThread.remove(event.thread);
    if (ofThread != null) {
      leftBehind.addAll(ofThread);
    }
    leftBehind.remove(event);
    notifyAll();
  }

  synchronized boolean anyIsLeftBehind() {
    return !leftBehind.isEmpty();
  }

  synchronized Set<PendingEvent> all() {
    Set<PendingEvent> all = new HashSet<>(leftBehind);
    byThread.values().forEach(all::addAll);
    return all;
  }

  /** Whether those that are unended now are all ended in time. */
  synchronized boolean awaitEnds(long millis) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    Set<PendingEvent> awaited = all();
    while (!awaited.isEmpty() && deadline - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      awaited.retainAll(all());
    }
    return awaited.isEmpty();
  }
}
