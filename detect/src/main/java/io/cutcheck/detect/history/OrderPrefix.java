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

  private final KeyHistory history;
  private final int[] from;
  private final boolean[] has;
  private final int[] next;
  private final int[] previous;

  /** In the links, the place before the first and after the last. */
  private final int end;

  private int due;
  private long hash;

  OrderPrefix(KeyHistory history) {
    this.history = history;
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

  /** The first operation from this one on that it lacks, and that another requires; or -1. */
  int lackedBy(int operation, int start) {
    for (int other = start; other < history.to()[operation]; other++) {
      if (!has[other] && history.requires(operation, other)) {
        return other;
      }
    }
    return -1;
  }

  void take(int operation) {
    taken.add(operation);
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
