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

  // By process, some of its states in the high halves and states of the pivot in the low. Both
  // rise.
  /** A receive, and the pivot's last state that it needs. Null for a process without any. */
  private final LongArrayList[] receives;

  /** A send, and the pivot's first state that needs it. */
  private final LongArrayList[] sends;

  private boolean areSendsListed;

  /** Where the last search ended. States tend to be asked about in order. */
  private int finger;

  public DirectWindows(Run run, int pivot, Meter meter) {
    this.run = run;
    this.pivot = pivot;
    this.receives = new LongArrayList[run.processes()];
    this.sends = new LongArrayList[run.processes()];
    int first = run.firstSent(run.first(pivot));
    int end = run.firstSent(run.first(pivot + 1));
    meter.charge(6L * (size() + end - first));
    for (int message = first; message < end; message++) {
      if (run.receive(message) != Run.LOST) {
        int process = run.destination(message);
        LongArrayList links = linksOf(process, receives);
        long link = (long) (run.receive(message) - run.first(process) + 1) << 32;
        while (!links.isEmpty() && links.topLong() > link) {
          links.popLong();
        }
        links.add(link | run.send(message) - run.first(pivot) + 1);
      }
    }
  }

  private static LongArrayList linksOf(int process, LongArrayList[] all) {
    if (all[process] == null) {
      all[process] = new LongArrayList();
    }
    return all[process];
  }

  /** A bound on an inbox does without them. */
  private void listSends() {
    for (int state = 1, event = run.first(pivot); state < size(); state++, event++) {
      for (int slot = run.firstReceipts()[event]; slot < run.firstReceipts()[event + 1]; slot++) {
        LongArrayList links = linksOf(run.processOf(run.sendsReceived()[slot]), sends);
        long link = (long) run.number(run.sendsReceived()[slot]) << 32;
        if (links.isEmpty() || links.topLong() < link) {
          links.add(link | state);
        }
      }
    }
    areSendsListed = true;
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
    int last = firstFrom(state + 1, receives[process]) - 1;
    return last < 0 ? 0 : (int) receives[process].getLong(last);
  }

  @Override
  public int mustReach(int process, int state) {
    if (process == pivot) {
      return Math.min(state, size());
    }
    if (!areSendsListed) {
      listSends();
    }
    int next = firstFrom(state, sends[process]);
    return sends[process] == null || next == sends[process].size()
        ? size()
        : (int) sends[process].getLong(next);
  }

  /** No link has the pivot's state 0, so the key is never found. */
  private int firstFrom(int state, LongArrayList links) {
    if (links == null) {
      return 0;
    }
    long key = (long) state << 32;
    long[] all = links.elements();
    int at = finger;
    if (at > 0 && at + 2 < links.size() && all[at - 1] < key && key < all[at + 2]) {
      return finger = at + (int) ((all[at] - key >>> 63) + (all[at + 1] - key >>> 63));
    }
    return finger = -Arrays.binarySearch(all, 0, links.size(), key) - 1;
  }
}
