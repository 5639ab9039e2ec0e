package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.trace.Events;
import java.util.BitSet;

/**
 * Divides the events of a box into {@link Segments} that some heaviest cut takes whole or not at
 * all.
 *
 * <p>A segment that needs only its predecessor and weighs at least 0 joins that predecessor, since
 * taking it never hurts. One that only its successor needs and weighs at most 0 joins that
 * successor, since leaving it never hurts. No segment ends in a state that a slice forbids. Cost: a
 * pass over the edges, and one over the events.
 */
final class ExactSegments {
  private static final int NEEDING = 1;
  private static final byte NEEDED = 2;
  private static final int EVENTS_PER_SEGMENT = 4;

  private final EventBox box;
  private final Edges needs;
  private final Segments segments;

  /** By place: {@link #NEEDED} if another process needs the event. The last is a dummy. */
  private final byte[] needed;

  /** For each edge in turn, how many before it lead to another process within the box. */
  private final int[] liveBefore;

  /** By segment: {@link #NEEDING} and {@link #NEEDED}. */
  private final byte[] traits;

  private ExactSegments(EventBox box) {
    this.box = box;
    needs = box.order.needs();
    segments = new Segments(box, box.size / EVENTS_PER_SEGMENT + box.from.length);
    needed = new byte[box.size + 1];
    liveBefore = new int[box.edgeCount() + 1];
    traits = new byte[box.size];
  }

  static Segments of(EventBox box, long[] weightAtPlace) {
    ExactSegments division = new ExactSegments(box);
    int[] firstSlot = new int[box.from.length + 1];
    for (int process = 0; process < box.from.length; process++) {
      firstSlot[process + 1] = division.markEdges(process, firstSlot[process]);
    }
    for (int process = 0; process < box.from.length; process++) {
      division.divide(process, firstSlot[process], weightAtPlace);
    }
    return division.segments;
  }

  /** Fills {@link #liveBefore} from this slot on, and returns the next. */
  private int markEdges(int process, int firstSlot) {
    Events events = box.order.events();
    int slot = firstSlot;
    int live = liveBefore[slot];
    int end = needs.first(box.to[process]);
    for (int edge = needs.first(box.from[process]); edge < end; edge++) {
      int target = needs.target(edge);
      int other = events.processOf(target);
      boolean isLive = other != process & target >= box.from[other];
      needed[isLive ? target + box.shift[other] : box.size] = NEEDED;
      live += isLive ? 1 : 0;
      liveBefore[++slot] = live;
    }
    return slot;
  }

  private void divide(int process, int firstSlot, long[] weightAtPlace) {
    BitSet forbidden = box.order.forbiddenAfter();
    boolean isSliced = !forbidden.isEmpty();
    int shift = box.shift[process];
    int slotOfEdge = firstSlot - needs.first(box.from[process]);
    int live = liveBefore[firstSlot];
    int bottom = segments.count;
    for (int event = box.from[process], end = box.to[process]; event < end; event++) {
      int start = event;
      long weight = weightAtPlace[event + shift];
      int kind = needed[event + shift];
      while (isSliced && forbidden.get(event)) {
        weight += weightAtPlace[++event + shift];
        kind |= needed[event + shift];
      }
      int liveAfter = liveBefore[needs.first(event + 1) + slotOfEdge];
      kind |= (live - liveAfter) >>> 31; // NEEDING, without a branch
      live = liveAfter;
      int anchor = event;
      int top = segments.count;
      while (top > bottom && joins(segments.weight[top - 1], traits[top - 1], weight, kind)) {
        start = segments.start[--top];
        anchor = (kind & NEEDING) == 0 ? segments.anchor[top] : anchor;
        weight += segments.weight[top];
        kind |= traits[top];
      }
      segments.count = top;
      traits[top] = (byte) kind;
      segments.add(start, anchor, weight);
    }
    segments.first[process + 1] = segments.count;
  }

  private static boolean joins(long earlier, int earlierKind, long later, int laterKind) {
    return (later >= 0 & (laterKind & NEEDING) == 0) | (earlier <= 0 & (earlierKind & NEEDED) == 0);
  }
}
