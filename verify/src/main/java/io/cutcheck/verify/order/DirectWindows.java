package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * One window for each state of a process, in which the others are held only by the messages that
 * they exchange with it. These cover all cuts, and cost only that process's own events.
 */
public final class DirectWindows implements Windows {
  private final Run run;
  private final int pivot;

  // By process, some of its states in the high halves and states of the pivot in the low. Both
  // rise.
  /** A receive, and the pivot's last state that it needs. */
  private final LongArrayList[] receives;

  /** A send, and the pivot's first state that needs it. */
  private final LongArrayList[] sends;

  public DirectWindows(Run run, int pivot, Meter meter) {
    this.run = run;
    this.pivot = pivot;
    this.receives =
        Stream.generate(LongArrayList::new).limit(run.processes()).toArray(LongArrayList[]::new);
    this.sends =
        Stream.generate(LongArrayList::new).limit(run.processes()).toArray(LongArrayList[]::new);
    for (int state = 1, event = run.first(pivot); state < size(); state++, event++) {
      meter.charge(10L * (1 + run.firstSent(event + 1) - run.firstSent(event)));
      for (int message = run.firstSent(event); message < run.firstSent(event + 1); message++) {
        if (run.receive(message) != Run.LOST) {
          LongArrayList links = receives[run.destination(message)];
          long link = (long) run.number(run.receive(message)) << 32;
          while (!links.isEmpty() && links.topLong() > link) {
            links.popLong();
          }
          links.add(link | state);
        }
      }
      for (int slot = run.firstReceipts()[event]; slot < run.firstReceipts()[event + 1]; slot++) {
        LongArrayList links = sends[run.processOf(run.sendsReceived()[slot])];
        long link = (long) run.number(run.sendsReceived()[slot]) << 32;
        if (links.isEmpty() || links.topLong() < link) {
          links.add(link | state);
        }
      }
    }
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
    int next = firstFrom(state, sends[process]);
    return next == sends[process].size() ? size() : (int) sends[process].getLong(next);
  }

  /** No link has the pivot's state 0, so the key is never found. */
  private static int firstFrom(int state, LongArrayList links) {
    return -Arrays.binarySearch(links.elements(), 0, links.size(), (long) state << 32) - 1;
  }
}
