package io.cutcheck.detect.closure;

import java.util.Arrays;

/**
 * Divides each process into segments that some heaviest cut takes whole or not at all.
 *
 * <p>A segment that needs only its predecessor and weighs at least 0 joins that predecessor, since
 * taking it never hurts. One that only its successor needs and weighs at most 0 joins that
 * successor, since leaving it never hurts. An event of a group stays alone.
 *
 * <p>Invariant: within a segment no event that is needed comes before one that needs. So the last
 * that needs, its <em>anchor</em>, can stand for it in the order's sweep. Cost: one pass.
 */
final class Segments {
  private static final int NEEDING = 1;
  private static final int NEEDED = 2;
  private static final int GROUPED = 4;

  int count;
  int[] start = new int[1024];
  int[] anchor = new int[1024];
  long[] weight = new long[1024];
  private byte[] traits = new byte[1024];

  /** Process {@code p} has the segments {@code first[p]} up to {@code first[p + 1]}. */
  final int[] first;

  Segments(Shape shape, long[] weightOfEvent) {
    first = new int[shape.from.length + 1];
    for (int process = 0; process < shape.from.length; process++) {
      divide(shape, weightOfEvent, shape.from[process], shape.to[process]);
      first[process + 1] = count;
    }
  }

  private void divide(Shape shape, long[] weightOfEvent, int from, int to) {
    int bottom = count;
    int top = count;
    for (int event = from; event < to; event++) {
      long sum = weightOfEvent[event];
      int kind =
          shape.needing.bit(event) | shape.needed.bit(event) << 1 | shape.grouped.bit(event) << 2;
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
