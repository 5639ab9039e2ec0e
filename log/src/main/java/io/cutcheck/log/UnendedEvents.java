package io.cutcheck.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The events of one log that are begun and not yet ended. Most are only under way. One whose thread
 * has gone on to end another is probably forgotten.
 */
final class UnendedEvents {
  private static final int SLOTS = 16;

  /** References to a cache line. */
  private static final int SPACING = 16;

  /** An event that finds its thread's slot free takes no lock. */
  private final AtomicReferenceArray<PendingEvent> slots =
      new AtomicReferenceArray<>(SLOTS * SPACING);

  private final Map<Thread, List<PendingEvent>> byThread = new HashMap<>();
  private final Set<PendingEvent> leftBehind = new HashSet<>();

  /** Whether either of those two has any. */
  private volatile boolean anyWithoutSlot;

  void begin(PendingEvent event) {
    if (!slots.compareAndSet(slotOf(event), null, event)) {
      synchronized (this) {
        byThread.computeIfAbsent(event.thread, unused -> new ArrayList<>(1)).add(event);
        anyWithoutSlot = true;
      }
    }
  }

  /** Returns whether any is left behind. One thread at a time may call it. */
  boolean end(PendingEvent event) {
    int slot = slotOf(event);
    PendingEvent inSlot = slots.get(slot);
    if (event.equals(inSlot) && !anyWithoutSlot) {
      slots.lazySet(slot, null);
      return false;
    }
    synchronized (this) {
      if (inSlot != null && inSlot.thread.equals(event.thread)) {
        leftBehind.add(inSlot);
        slots.set(slot, null);
      }
      leftBehind.addAll(byThread.getOrDefault(event.thread, List.of()));
      byThread.remove(event.thread);
      leftBehind.remove(event);
      anyWithoutSlot = !leftBehind.isEmpty() || !byThread.isEmpty();
      return !leftBehind.isEmpty();
    }
  }

  synchronized Set<PendingEvent> all() {
    Set<PendingEvent> all = new HashSet<>(leftBehind);
    byThread.values().forEach(all::addAll);
    for (int slot = 0; slot < slots.length(); slot += SPACING) {
      all.add(slots.get(slot));
    }
    all.remove(null);
    return all;
  }

  /** Whether those that are unended now are all ended in time. */
  boolean awaitEnds(long millis) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    Set<PendingEvent> awaited = all();
    while (!awaited.isEmpty() && deadline - System.nanoTime() > 0) {
      Thread.sleep(1);
      awaited.retainAll(all());
    }
    return awaited.isEmpty();
  }

  private static int slotOf(PendingEvent event) {
    return (int) (event.thread.getId() & SLOTS - 1) * SPACING;
  }
}
