package io.cutcheck.detect.order;

import io.cutcheck.trace.Messages;

/**
 * Edges between events in flat arrays: those that leave event {@code e} are {@code first(e)} up to
 * {@code first(e + 1)}.
 */
public final class Edges {
  private final int[] first;
  private final int[] targets;

  /** Takes the arrays over. */
  public Edges(int[] first, int[] targets) {
    this.first = first;
    this.targets = targets;
  }

  /** From each receive to its send. */
  public static Edges toSends(Messages messages) {
    return new Edges(messages.firstReceipts(), messages.sendsReceived());
  }

  /** Whether these are the edges {@link #toSends}. */
  boolean areOf(Messages messages) {
    return targets == messages.sendsReceived();
  }

  /** Those, turned round. Messages are in the order of their sends, so this needs no sorting. */
  static Edges toReceives(Messages messages, int events) {
    int[] arrivedBefore = new int[messages.count() + 1];
    int[] receives = new int[messages.sendsReceived().length + 1];
    for (int message = 0, arrived = 0; message < messages.count(); message++) {
      receives[arrived] = messages.receiveEvent(message);
      arrived += messages.receiveEvent(message) == Messages.LOST ? 0 : 1;
      arrivedBefore[message + 1] = arrived;
    }
    int[] first = new int[events + 1];
    for (int event = 0; event <= events; event++) {
      first[event] = arrivedBefore[messages.firstSent(event)];
    }
    return new Edges(first, receives);
  }

  /** From each of the first so many sources to the target in the same place. */
  public static Edges between(int events, int[] sources, int[] targets, int count) {
    int[] ends = runningTotals(tally(sources, count, events + 1));
    int[] sorted = new int[count];
    for (int edge = count - 1; edge >= 0; edge--) {
      sorted[--ends[sources[edge]]] = targets[edge];
    }
    return new Edges(ends, sorted);
  }

  private static int[] tally(int[] events, int count, int length) {
    int[] times = new int[length];
    for (int i = 0; i < count; i++) {
      times[events[i]]++;
    }
    return times;
  }

  private static int[] runningTotals(int[] numbers) {
    int total = 0;
    for (int i = 0; i < numbers.length; i++) {
      total += numbers[i];
      numbers[i] = total;
    }
    return numbers;
  }

  public int count() {
    return first[first.length - 1];
  }

  public int first(int event) {
    return first[event];
  }

  /** The event that the edge leaves, which is at most this one. Quick if it is near. */
  public int source(int edge, int latest) {
    int low = latest;
    int high = latest + 1;
    for (int stride = 1; first[low] > edge; stride *= 2) {
      high = low;
      low = Math.max(0, low - stride);
    }
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (first[middle] <= edge) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public int target(int edge) {
    return targets[edge];
  }

  public Edges reversed() {
    int events = first.length - 1;
    int[] ends = runningTotals(tally(targets, count(), events + 1));
    // A loop over each event's own edges would end at a place that is hard to guess.
    int[] startingHere = tally(first, events, count() + 1);
    int[] sources = new int[count()];
    for (int edge = count() - 1, event = events - 1; edge >= 0; edge--) {
      event -= startingHere[edge + 1];
      sources[--ends[targets[edge]]] = event;
    }
    return new Edges(ends, sources);
  }
}
