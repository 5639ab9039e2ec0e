package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * One window for each state of a process, in which the others are held only by the messages that
 * they exchange with it. These cover all cuts, and cost only that process's own events.
 */
public final class DirectWindows implements Windows {
  private final Run run;
  private final int pivot;

  /** Each has a receive in its high half, and the pivot's last state that it needs in the low. */
  private final long[] receives;

  /** Each has a send in its high half, and the pivot's first state that needs it in the low. */
  private long[] sends;

  private int lastPlace;

  public DirectWindows(Run run, int pivot, Meter meter) {
    this.run = run;
    this.pivot = pivot;
    int first = run.first(pivot);
    LongArrayList links = new LongArrayList();
    for (int message = run.firstSent(first), end = run.firstSent(run.first(pivot + 1));
        message < end;
        message++) {
      if (run.receive(message) != Run.LOST) {
        links.add((long) run.receive(message) << 32 | run.send(message) - first + 1);
      }
    }
    meter.charge(10L * (links.size() + run.length(pivot)));
    receives = sorted(links, true);
  }

  private long[] sends() {
    if (sends == null) {
      LongArrayList links = new LongArrayList();
      for (int state = 1, event = run.first(pivot); state < size(); state++, event++) {
        for (int slot = run.firstReceipts()[event]; slot < run.firstReceipts()[event + 1]; slot++) {
          links.add((long) run.sendsReceived()[slot] << 32 | state);
        }
      }
      sends = sorted(links, false);
    }
    return sends;
  }

  /**
   * An event also needs all that earlier ones of its process need, and is needed with later ones.
   */
  private long[] sorted(LongArrayList links, boolean forward) {
    long[] sorted = links.toLongArray();
    Arrays.sort(sorted);
    for (int step = 1; step < sorted.length; step++) {
      int here = forward ? step : sorted.length - 1 - step;
      long neighbour = sorted[forward ? here - 1 : here + 1];
      boolean isStronger = forward == (int) neighbour > (int) sorted[here];
      if (isStronger && run.processOf(event(neighbour)) == run.processOf(event(sorted[here]))) {
        sorted[here] = sorted[here] >>> 32 << 32 | (int) neighbour;
      }
    }
    return sorted;
  }

  @Override
  public int size() {
    return run.length(pivot) + 1;
  }

  @Override
  public int mayReach(int process, int state) {
    if (process == pivot || state > run.length(process)) {
      return process == pivot ? Math.min(state, size()) : size();
    }
    int last = firstFrom(run.first(process) + state, receives) - 1;
    return last >= 0 && event(receives[last]) >= run.first(process) ? (int) receives[last] : 0;
  }

  @Override
  public int mustReach(int process, int state) {
    if (process == pivot || state > run.length(process)) {
      return process == pivot ? Math.min(state, size()) : size();
    }
    int next = firstFrom(run.first(process) + state - 1, sends());
    return next < sends.length && event(sends[next]) < run.first(process + 1)
        ? (int) sends[next]
        : size();
  }

  /** The first link of this event or a later one. Events are mostly asked about in order. */
  private int firstFrom(int event, long[] links) {
    int place = Math.min(lastPlace, links.length);
    for (int steps = 0; steps < 4 && place < links.length && event(links[place]) < event; steps++) {
      place++;
    }
    if (place > 0 && event(links[place - 1]) >= event
        || place < links.length && event(links[place]) < event) {
      // No link has state 0, so the key is never found.
      place = -Arrays.binarySearch(links, (long) event << 32) - 1;
    }
    return lastPlace = place;
  }

  private static int event(long link) {
    return (int) (link >>> 32);
  }
}
