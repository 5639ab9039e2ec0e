package io.cutcheck.detect.window;

import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The causal order of a box, as far as it has been asked for, as a graph along which 64 bits flow
 * at once. Nodes are numbered in a topological order, and each needs at most two others. Events
 * share a node if the same <em>watched</em> events precede them, and node 0 is for those with none.
 */
final class CausalNodes {
  private static final int STEPS_PER_EVENT = 3;
  private static final int WATCHED = -1;

  private final Events events;
  private final Edges needs;
  private final Meter meter;

  // By process: the first open event, the first without a node, the first beyond the box, and what
  // to add to an event for its place in the next array.
  private final int[] low;
  private final int[] next;
  private final int[] high;
  private final int[] offset;
  private final int[] nodeOf;

  /** The events whose pasts are being numbered. No two are of one process. */
  private final int[] path;

  /** By process, the edges before this one need no more looking at. */
  private final int[] nextEdge;

  private int[] needed = new int[64];
  private int size = 1;

  /** By node. All are 0 between passes. */
  private long[] bits = {};

  CausalNodes(EventOrder order, CutBox box, Meter meter) {
    this.events = order.events();
    this.needs = order.needs();
    this.meter = meter;
    int processes = events.processCount();
    low = new int[processes];
    high = new int[processes];
    offset = new int[processes];
    path = new int[processes];
    nextEdge = new int[processes];
    int open = 0;
    for (int process = 0; process < processes; process++) {
      low[process] = events.first(process) + box.low()[process];
      high[process] = events.first(process) + box.high()[process];
      offset[process] = open - low[process];
      open += high[process] - low[process];
    }
    next = low.clone();
    nodeOf = new int[open];
    meter.charge(processes + open / 16);
  }

  /** Where the event's node is kept, or -1 if it is not open. */
  int placeOf(int event) {
    int process = events.processOf(event);
    return event >= low[process] && event < high[process] ? event + offset[process] : -1;
  }

  /** Before any node is made. */
  void watch(int event) {
    int place = placeOf(event);
    if (place >= 0) {
      nodeOf[place] = WATCHED;
    }
  }

  /** 0 also for an event that has not been reached. */
  int nodeAt(int place) {
    return place < 0 ? 0 : Math.max(0, nodeOf[place]);
  }

  /** Gives nodes to an event of the box and to its past. */
  void reach(int event) {
    int walked = 0;
    path[0] = event;
    for (int depth = 0; depth >= 0; walked++) {
      int process = events.processOf(path[depth]);
      if (next[process] > path[depth]) {
        depth--;
        continue;
      }
      int missing = number(process);
      if (missing >= 0) {
        path[++depth] = missing;
      }
    }
    meter.charge((long) STEPS_PER_EVENT * walked);
  }

  /** Numbers the process's next event, or else returns one that has to come first. */
  private int number(int process) {
    int event = next[process];
    int firstEdge = needs.first(event);
    int endEdge = needs.first(event + 1);
    for (int edge = Math.max(firstEdge, nextEdge[process]); edge < endEdge; edge++) {
      int target = needs.target(edge);
      if (target >= next[events.processOf(target)]) {
        nextEdge[process] = edge + 1;
        return target;
      }
    }
    int place = event + offset[process];
    int node = event == low[process] ? 0 : nodeOf[place - 1];
    int made = size;
    for (int edge = firstEdge; edge < endEdge; edge++) {
      int other = nodeAt(placeOf(needs.target(edge)));
      node = node == 0 || other == 0 || other == node ? Math.max(node, other) : add(node, other);
    }
    nodeOf[place] = nodeOf[place] == WATCHED && node < made ? add(node, 0) : node;
    next[process]++;
    return -1;
  }

  private int add(int one, int other) {
    if (2 * size == needed.length) {
      needed = IntArrays.grow(needed, 4 * size);
    }
    needed[2 * size] = one;
    needed[2 * size + 1] = other;
    return size++;
  }

  /** By node, for the caller to set, spread, read and then {@link #clear}. */
  long[] bits() {
    bits = LongArrays.grow(bits, size);
    return bits;
  }

  int size() {
    return size;
  }

  /** Hands each node's bits on to all later ones. Those before this node have none. */
  void spreadForward(int first) {
    long[] words = bits;
    int[] edges = needed;
    for (int node = first, end = size; node < end; node++) {
      words[node] |= words[edges[2 * node]] | words[edges[2 * node + 1]];
    }
    meter.charge((size - first) / 2);
  }

  /** Hands each node's bits on to the earlier ones, down to this node, which is not 0. */
  void spreadBackward(int first) {
    long[] words = bits;
    int[] edges = needed;
    for (int node = size - 1; node > first; node--) {
      long word = words[node];
      if (word != 0) {
        words[within(edges[2 * node], first)] |= word;
        words[within(edges[2 * node + 1], first)] |= word;
      }
    }
    words[0] = 0;
    meter.charge(size - first);
  }

  /** The node, or 0 if it is before the first. */
  private static int within(int node, int first) {
    return node & ~(node - first >> 31);
  }

  void clear(int first) {
    Arrays.fill(bits, first, size, 0);
  }
}
