package io.cutcheck.detect.history;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The start of a linearization, which can be taken back. Its <em>due</em> operation is the first
 * answered one that it lacks. An answered one that it lacks is <em>open</em> if it has all before
 * that one's {@code from}. The lacking ones are linked in that order, so the open ones come first.
 */
final class OrderPrefix {
  final IntArrayList taken;

  private final Machine machine;
  private final QueueGuide guide;
  private final boolean[] isHidden;
  private final int[] from;
  private final boolean[] has;
  private final int[] next;
  private final int[] previous;

  /** In the links, the place before the first and after the last. */
  private final int end;

  private int due;
  private long hash;

  /**
   * @param guide is told of each change; null for none
   */
  OrderPrefix(KeyHistory history, Machine machine, QueueGuide guide) {
    this.machine = machine;
    this.guide = guide;
    this.isHidden = new boolean[history.rows().length];
    this.end = history.answered();
    this.from = Arrays.copyOf(history.from(), end + 1);
    this.taken = new IntArrayList(end);
    this.has = new boolean[end + 1];
    this.next = new int[end + 1];
    this.previous = new int[end + 1];
    from[end] = end + 1;
    int[] places = new int[end + 3];
    for (int start : from) {
      places[start + 1]++;
    }
    for (int at = 1; at < places.length; at++) {
      places[at] += places[at - 1];
    }
    int[] sorted = new int[end + 1];
    for (int operation = 0; operation <= end; operation++) {
      sorted[places[from[operation]]++] = operation;
    }
    int last = end;
    for (int operation : sorted) {
      next[last] = operation;
      previous[operation] = last;
      last = operation;
    }
  }

  int due() {
    return due;
  }

  boolean has(int answered) {
    return has[answered];
  }

  /** Of the set of its answered operations. */
  long hash() {
    return hash;
  }

  /** The first open operation, or -1. */
  int firstOpen() {
    return openAfter(end);
  }

  /** The operation may just have been taken. */
  int openAfter(int operation) {
    return from[next[operation]] <= due ? next[operation] : -1;
  }

  /** The first answered operation that it lacks, in the order of their {@code from}; or -1. */
  int firstLacking() {
    return lackingAfter(end);
  }

  int lackingAfter(int operation) {
    return next[operation] == end ? -1 : next[operation];
  }

  /** Its operations from a place on, each hidden one just before the last write that was taken. */
  int[] inOrder(int start) {
    int[] order = new int[taken.size() - start];
    int free = order.length;
    IntArrayList waiting = new IntArrayList();
    for (int at = taken.size() - 1; at >= start; at--) {
      int operation = taken.getInt(at);
      if (isHidden[operation]) {
        waiting.add(operation);
        continue;
      }
      order[--free] = operation;
      if (!waiting.isEmpty() && machine.overwrites(operation)) {
        for (int hidden : waiting) {
          order[--free] = hidden;
        }
        waiting.clear();
      }
    }
    return free == 0 ? order : Arrays.copyOfRange(order, free, order.length);
  }

  void take(int operation) {
    take(operation, false);
  }

  void take(int operation, boolean hides) {
    taken.add(operation);
    isHidden[operation] = hides;
    if (guide != null) {
      guide.note(operation, true);
    }
    if (operation < end) {
      has[operation] = true;
      hash ^= HashCommon.murmurHash3(operation + 1L);
      next[previous[operation]] = next[operation];
      previous[next[operation]] = previous[operation];
      while (has[due]) {
        due++;
      }
    }
  }

  void shortenTo(int length) {
    while (taken.size() > length) {
      int operation = taken.popInt();
      if (guide != null) {
        guide.note(operation, false);
      }
      if (operation < end) {
        has[operation] = false;
        hash ^= HashCommon.murmurHash3(operation + 1L);
        next[previous[operation]] = operation;
        previous[next[operation]] = operation;
        due = Math.min(due, operation);
      }
    }
  }
}
