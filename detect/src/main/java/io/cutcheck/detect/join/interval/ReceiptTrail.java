package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.column.ReceiptSenders;
import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Events;

/**
 * What a state has heard of other processes, by the messages that led up to it. An effect mostly
 * follows its cause by a few hops, each the last message that somebody had received. It starts with
 * one hop, and takes more as long as many cases turn out to need a sharper order.
 */
final class ReceiptTrail {
  private static final int NONE = -1;
  private static final int MOST_HOPS = 3;
  private static final int LEAST_MISSES = 256;
  private static final int ROWS_PER_MISS = 64;

  private final Events events;
  private final Edges needs;

  private final RunIndexes indexes;

  /** Neighbouring rows with the same state share a trail. */
  private final int[] trailOfRow = new int[Batch.CAPACITY];

  // By trail: its present event, where its receipts end, and a bit for each recent one.
  private final int[] lastEvents = new int[Batch.CAPACITY];
  private final int[] endEdges = new int[Batch.CAPACITY];
  private final int[] recent = new int[Batch.CAPACITY];

  // The rows that may have heard of their process, and by which of the recent receipts.
  private final int[] hearers = new int[Batch.CAPACITY];
  private final int[] candidates = new int[Batch.CAPACITY];

  private int hops = 1;
  private long rows;
  private long misses;

  ReceiptTrail(EventOrder order, RunIndexes indexes) {
    this.indexes = indexes;
    this.events = order.events();
    this.needs = Edges.toSends(order.trace().messages());
  }

  /** Notes a case that its bounds have not settled. */
  void countMiss() {
    if (++misses == LEAST_MISSES) {
      hops += hops < MOST_HOPS && misses * ROWS_PER_MISS > rows ? 1 : 0;
      misses = 0;
      rows = 0;
    }
  }

  /** Raises each process's first state to what the other's has heard of. Returns the hops taken. */
  int raise(int[] other, int[] otherState, int[] process, int[] from, int size) {
    rows += size;
    int trails = 0;
    for (int row = 0, previous = NONE - 1; row < size; row++) {
      int state = Math.min(otherState[row], events.countOf(other[row]));
      int event = state == 0 ? NONE : events.event(other[row], state);
      lastEvents[trails] = event;
      trails += event == previous ? 0 : 1;
      trailOfRow[row] = trails - 1;
      previous = event;
    }
    for (int hop = 0; hop < hops; hop++) {
      for (int trail = 0; hop > 0 && trail < trails; trail++) {
        lastEvents[trail] = recent[trail] == 0 ? NONE : needs.target(endEdges[trail] - 1);
      }
      findReceipts(trails);
      raiseToSends(process, from, size);
    }
    return hops;
  }

  private void findReceipts(int trails) {
    for (int trail = 0; trail < trails; trail++) {
      endEdges[trail] = needs.first(lastEvents[trail] + 1);
    }
    for (int trail = 0; trail < trails; trail++) {
      int event = lastEvents[trail];
      int start = event == NONE ? 0 : needs.first(events.first(events.processOf(event)));
      recent[trail] = (1 << Math.min(endEdges[trail] - start, ReceiptSenders.RECENT)) - 1;
    }
  }

  private void raiseToSends(int[] process, int[] from, int size) {
    ReceiptSenders senders = indexes.senders();
    int count = 0;
    for (int row = 0; row < size; row++) {
      int trail = trailOfRow[row];
      int found = senders.recentFrom(process[row], endEdges[trail]) & recent[trail];
      hearers[count] = row;
      candidates[count] = found;
      count += -found >>> 31;
    }
    for (int i = 0; i < count; i++) {
      int row = hearers[i];
      for (int left = candidates[i]; left != 0; left &= left - 1) {
        int edge = endEdges[trailOfRow[row]] - 1 - Integer.numberOfTrailingZeros(left);
        int before = needs.target(edge) - events.first(process[row]);
        if (Integer.compareUnsigned(before, events.countOf(process[row])) < 0) {
          from[row] = Math.max(from[row], before + 1);
          break;
        }
      }
    }
  }
}
