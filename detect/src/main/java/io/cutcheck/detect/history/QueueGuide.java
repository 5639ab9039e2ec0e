package io.cutcheck.detect.history;

import io.cutcheck.query.Tabular.RowKind;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Has a search enqueue a queue's items in an order in which they can be dequeued. Otherwise a wrong
 * order would show only once the queue has been worked off. Where values are unique that leaves
 * next to nothing to take back (Henzinger, Sezgin and Vafeiadis, CONCUR 2013), but it may miss an
 * order.
 */
final class QueueGuide {
  private static final int NONE = -1;
  private static final int SEVERAL = -2;

  private final KeyHistory history;
  private final QueueMachine machine;

  /** For an enqueue its answered dequeue, and the other way round. */
  private final int[] partners;

  /** The dequeues whose enqueues the prefix lacks. */
  private final BitSet awaiting = new BitSet();

  private boolean hasBlindDequeues;

  QueueGuide(KeyHistory history, QueueMachine machine) {
    this.history = history;
    this.machine = machine;
    this.partners = new int[history.rows().length];
    Arrays.fill(partners, SEVERAL);
    Long2IntOpenHashMap enqueues = new Long2IntOpenHashMap();
    Long2IntOpenHashMap dequeues = new Long2IntOpenHashMap();
    dequeues.defaultReturnValue(NONE);
    for (int at = 0; at < partners.length; at++) {
      if (isEnqueue(at) || at < history.answered() && !machine.isBlind(at)) {
        Long2IntMap known = isEnqueue(at) ? enqueues : dequeues;
        long value = history.all().value(history.rows()[at]);
        known.put(value, known.containsKey(value) ? SEVERAL : at);
      } else {
        hasBlindDequeues = true;
      }
    }
    for (Long2IntMap.Entry item : enqueues.long2IntEntrySet()) {
      int enqueue = item.getIntValue();
      int dequeue = dequeues.get(item.getLongKey());
      if (enqueue >= 0) {
        partners[enqueue] = dequeue;
      }
      if (enqueue >= 0 && dequeue >= 0) {
        partners[dequeue] = enqueue;
        awaiting.set(dequeue);
      }
    }
  }

  private boolean isEnqueue(int operation) {
    return history.all().kind(history.rows()[operation]) == RowKind.ENQUEUE;
  }

  /**
   * An enqueue and a dequeue of another item, which can't be in order: the one is answered before
   * the other item is enqueued, but dequeued only after it, or never. Nothing, if there are none.
   */
  int[] overtaken() {
    int answered = history.answered();
    // By from, the first dequeue of the enqueues that have it or a greater one.
    int[] firstDequeue = new int[answered + 2];
    Arrays.fill(firstDequeue, answered);
    for (int dequeue = answered - 1; dequeue >= 0; dequeue--) {
      if (partners[dequeue] >= 0 && !isEnqueue(dequeue)) {
        firstDequeue[history.from()[partners[dequeue]]] = dequeue;
      }
    }
    for (int enqueue = answered - 1; enqueue >= 0; enqueue--) {
      int first = firstDequeue[enqueue + 1];
      firstDequeue[enqueue] = Math.min(firstDequeue[enqueue], first);
      int own = partners[enqueue];
      if (first < answered
          && isEnqueue(enqueue)
          && (own == NONE ? !hasBlindDequeues : own >= 0 && history.from()[own] > first)) {
        return new int[] {enqueue, first};
      }
    }
    return new int[0];
  }

  /** The prefix has gained an operation, or lost it. */
  void note(int operation, boolean isTaken) {
    if (partners[operation] >= 0 && isEnqueue(operation)) {
      awaiting.set(partners[operation], !isTaken);
    }
  }

  boolean forbids(int operation, long state, int due) {
    if (!isEnqueue(operation)) {
      return operation >= history.answered()
          && machine.isBlind(operation)
          && !machine.startsUnsought(state);
    }
    int first = awaiting.nextSetBit(due);
    int own = partners[operation];
    if (own == NONE) {
      return operation >= history.answered() || first >= 0 && !hasBlindDequeues;
    }
    return own >= 0 && first >= 0 && history.from()[own] > first;
  }
}
