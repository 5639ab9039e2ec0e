package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Vector clocks, streamed over the topological order, for some processes and some of their events.
 * A clock has, for each column, the number of the last marked event of its process in the past.
 *
 * <p>Only clocks that a later event will read are kept. They are immutable and shared: an event
 * that learns nothing has its predecessor's, and equal ones give way to the older. So with few
 * marked events nearly every merge finds the same array on both sides, and costs nothing.
 */
public final class StreamedVectorClocks {
  private final EventOrder order;
  private final Events events;
  private final Edges needs;
  private final int[] columnOfProcess;
  private final int width;
  private final BitSet marked;
  private final int mostKept;
  private final int[][] ofProcess;
  private final int[][] ofEvent;
  private final int[] readersLeft;
  private int[] latest;
  private int nextRank;
  private int kept;
  private int made;

  /** A process without a column has -1. */
  public StreamedVectorClocks(
      EventOrder order, int[] columnOfProcess, int width, BitSet marked, int mostKept) {
    this.order = order;
    this.events = order.events();
    this.needs = order.needs();
    this.columnOfProcess = columnOfProcess;
    this.width = width;
    this.marked = marked;
    this.mostKept = mostKept;
    this.latest = new int[width + 1]; // the last place has its age
    this.ofProcess = new int[events.processCount()][];
    this.ofEvent = new int[events.count()][];
    this.readersLeft = new int[events.count()];
    Arrays.fill(ofProcess, latest);
    int[] least = order.least();
    int[] greatest = order.greatest();
    for (int process = 0; process < least.length; process++) {
      int first = events.first(process);
      countReaders(needs.first(first + least[process]), needs.first(first + greatest[process]));
    }
  }

  private void countReaders(int firstEdge, int endEdge) {
    for (int edge = firstEdge; edge < endEdge; edge++) {
      readersLeft[needs.target(edge)]++;
    }
  }

  /**
   * The clock of the group that ends at this rank, or null if more clocks would have to be kept
   * than is allowed. Ranks must not go down from one call to the next.
   */
  public int[] at(int rank) {
    while (nextRank <= rank && kept <= mostKept) {
      takeGroup();
    }
    return kept <= mostKept ? latest : null;
  }

  private void takeGroup() {
    int first = nextRank;
    int[] clock = ofProcess[events.processOf(order.eventAt(first))];
    do {
      clock = learn(clock, order.eventAt(nextRank));
    } while (!order.endsGroup(nextRank++));
    for (int rank = first; rank < nextRank; rank++) {
      int event = order.eventAt(rank);
      ofProcess[events.processOf(event)] = clock;
      if (readersLeft[event] > 0) {
        ofEvent[event] = clock;
        kept++;
      }
    }
    latest = clock;
  }

  private int[] learn(int[] known, int event) {
    int process = events.processOf(event);
    int[] clock = known == ofProcess[process] ? known : merge(known, ofProcess[process]);
    for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
      int sender = needs.target(edge);
      int[] sent = ofEvent[sender]; // null in the least cut, and in this same group
      if (--readersLeft[sender] == 0 && sent != null) {
        ofEvent[sender] = null;
        kept--;
      }
      clock = sent == null || sent == clock ? clock : merge(clock, sent);
    }
    if (marked.get(event) && columnOfProcess[process] >= 0) {
      clock = clock.clone();
      clock[columnOfProcess[process]] = events.numberOf(event);
      clock[width] = ++made;
    }
    return clock;
  }

  private int[] merge(int[] left, int[] right) {
    int leftLags = 0;
    int rightLags = 0;
    for (int column = 0; column < width; column++) {
      leftLags |= left[column] - right[column];
      rightLags |= right[column] - left[column];
    }
    if (leftLags >= 0 && (rightLags < 0 || left[width] < right[width])) {
      return left;
    }
    if (rightLags >= 0) {
      return right;
    }
    int[] merged = new int[width + 1];
    for (int column = 0; column < width; column++) {
      merged[column] = Math.max(left[column], right[column]);
    }
    merged[width] = ++made;
    return merged;
  }
}
