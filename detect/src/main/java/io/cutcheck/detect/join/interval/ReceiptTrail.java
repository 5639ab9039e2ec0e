package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Events;

/**
 * What a state has heard of other processes, by the messages that led up to it. An effect mostly
 * follows its cause by a few hops, each the last message that somebody had received. It starts with
 * one hop, and takes more as long as many cases turn out to need a sharper order.
 */
final class ReceiptTrail {
  private static final int MOST_HOPS = 3;
  private static final int LEAST_MISSES = 256;
  private static final int ROWS_PER_MISS = 64;

  /** An answer often rests on several replies, as of a quorum, and not only on the last. */
  static final int RECENT_RECEIPTS = 16;

  private final Events events;
  private final Edges needs;

  // By row: the receipts that are looked at in the present hop.
  private final int[] firstEdge = new int[Batch.CAPACITY];
  private final int[] endEdge = new int[Batch.CAPACITY];
  private int hops = 1;
  private long rows;
  private long misses;

  ReceiptTrail(EventOrder order) {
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
  int raise(int[] other, int[] otherState, int[] process, int[] from, int size, int receipts) {
    rows += size;
    for (int row = 0; row < size; row++) {
      int first = events.first(other[row]);
      endEdge[row] = needs.first(first + Math.min(otherState[row], events.countOf(other[row])));
      firstEdge[row] =
          Math.max(needs.first(first), endEdge[row] - (hops == 1 ? receipts : RECENT_RECEIPTS));
    }
    raiseToSends(process, from, size);
    for (int hop = 1; hop < hops; hop++) {
      stepBack(size);
      raiseToSends(process, from, size);
    }
    return hops;
  }

  private void stepBack(int size) {
    for (int row = 0; row < size; row++) {
      if (firstEdge[row] < endEdge[row]) {
        int send = needs.target(endEdge[row] - 1);
        endEdge[row] = needs.first(send + 1);
        firstEdge[row] =
            Math.max(
                needs.first(events.first(events.processOf(send))), endEdge[row] - RECENT_RECEIPTS);
      }
    }
  }

  private void raiseToSends(int[] process, int[] from, int size) {
    for (int row = 0; row < size; row++) {
      int send =
          needs.greatestTargetBelow(firstEdge[row], endEdge[row], events.first(process[row] + 1));
      from[row] = Math.max(from[row], send + 1 - events.first(process[row]));
    }
  }
}
