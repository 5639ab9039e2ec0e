package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.RankedBitSet;
import java.util.Arrays;

/**
 * Divides the events of a box, process by process, into segments that some heaviest cut takes whole
 * or not at all.
 *
 * <p>A segment that needs only its predecessor and weighs at least 0 joins that predecessor, since
 * taking it never hurts. One that only its successor needs and weighs at most 0 joins that
 * successor, since leaving it never hurts. What a process has in a group is a segment of its own.
 *
 * <p>Invariant: outside groups, no event that is needed comes before one of its segment that needs.
 * So the rank of the last that needs is a topological rank for the segment. Cost: two passes.
 */
final class Segments {
  private static final int NEEDING = 1;
  private static final int NEEDED = 2;
  private static final int GROUPED = 4;

  int count;

  /** Process {@code p} has the segments {@code first[p]} up to {@code first[p + 1]}. */
  final int[] first;

  /** The first event of each segment. */
  int[] start = new int[1024];

  /** The event whose rank stands for each segment. None after it needs anything in the box. */
  int[] anchor = new int[1024];

  long[] weight = new long[1024];

  private byte[] traits = new byte[1024];
  private final EventBox box;
  private final RankedBitSet needing;
  private final RankedBitSet needed;

  Segments(EventBox box, long[] weightOfEvent) {
    this.box = box;
    needing = new RankedBitSet(weightOfEvent.length);
    needed = new RankedBitSet(weightOfEvent.length);
    first = new int[box.processCount() + 1];
    for (int process = 0; process < box.processCount(); process++) {
      markEdges(box.from(process), box.to(process));
    }
    for (int process = 0; process < box.processCount(); process++) {
      divide(weightOfEvent, box.from(process), box.to(process));
      first[process + 1] = count;
    }
  }

  private void markEdges(int from, int to) {
    Edges needs = box.order().needs();
    for (int event = from; event < to; event++) {
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        if (box.holdsNeeded(needs.target(edge))) {
          needing.add(event);
          needed.add(needs.target(edge));
        }
      }
    }
  }

  private void divide(long[] weightOfEvent, int from, int to) {
    int[] ranks = box.order().ranks();
    int bottom = count;
    int top = count;
    for (int event = from; event < to; event++) {
      if (event > from && ranks[event] == ranks[event - 1]) {
        anchor[top - 1] = event;
        weight[top - 1] += weightOfEvent[event];
        continue;
      }
      long sum = weightOfEvent[event];
      int kind = needing.bit(event) * NEEDING | needed.bit(event) * NEEDED;
      kind |= ranks[event] > 0 && !box.order().endsGroup(ranks[event] - 1) ? GROUPED : 0;
      int begins = event;
      int stands = event;
      while (top > bottom && joins(weight[top - 1], traits[top - 1], sum, kind)) {
        top--;
        begins = start[top];
        stands = (kind & NEEDING) == 0 ? anchor[top] : stands;
        sum += weight[top];
        kind |= traits[top];
      }
      if (top == start.length) {
        grow();
      }
      start[top] = begins;
      anchor[top] = stands;
      weight[top] = sum;
      traits[top++] = (byte) kind;
    }
    count = top;
  }

  private static boolean joins(long earlier, int earlierKind, long later, int laterKind) {
    return ((earlierKind | laterKind) & GROUPED) == 0
        & ((later >= 0 & (laterKind & NEEDING) == 0)
            | (earlier <= 0 & (earlierKind & NEEDED) == 0));
  }

  private void grow() {
    int capacity = 2 * start.length;
    start = Arrays.copyOf(start, capacity);
    anchor = Arrays.copyOf(anchor, capacity);
    weight = Arrays.copyOf(weight, capacity);
    traits = Arrays.copyOf(traits, capacity);
  }
}
