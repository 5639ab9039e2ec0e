package io.cutcheck.detect.closure;

import java.util.Arrays;

/**
 * Stretches of a box's events that each become one node of a flow network. They are listed process
 * by process. A segment's anchor is its last event that needs another process.
 */
final class Segments {
  final EventBox box;

  /** Process {@code p} has the segments {@code first[p]} up to {@code first[p + 1]}. */
  final int[] first;

  int count;
  int[] start;
  int[] anchor;
  long[] weight;

  Segments(EventBox box, int expected) {
    this.box = box;
    first = new int[box.from.length + 1];
    start = new int[expected];
    anchor = new int[expected];
    weight = new long[expected];
  }

  void add(int startEvent, int anchorEvent, long itsWeight) {
    if (count == start.length) {
      start = Arrays.copyOf(start, 2 * count + 1);
      anchor = Arrays.copyOf(anchor, start.length);
      weight = Arrays.copyOf(weight, start.length);
    }
    start[count] = startEvent;
    anchor[count] = anchorEvent;
    weight[count++] = itsWeight;
  }
}
