package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The consistent cuts that have some events and lack others. Unlike a {@link CutInterval}, it never
 * works out its two ends. It keeps how far they have come along a longest chain and along the
 * ticks, and follows only the messages that those labels leave open. A <em>shallow</em> one follows
 * only a few of those, and so knows less.
 */
public final class ShrinkingBox implements SettledEvents {
  private static final int SHALLOW_VISITS = 8;
  private static final int SHALLOW_EVENTS = 2;

  private final int mostVisits;
  private final int mostEvents;
  private final Run run;
  private final Meter meter;
  private final int[] chain;
  private final int[] past;
  private final int[] future;

  /* Without ticks, these are the chain's labels again. */
  private final int[] pastTick;
  private final int[] futureTick;

  /**
   * By process, the first event that is not known to be in. Then the greatest past labels of those.
   */
  private final int[] lower;

  /** By process, the first event that is known to be out. Then the least future labels of those. */
  private final int[] upper;

  private final int ofChain;
  private final int ofTicks;
  private final IntArrayList trail = new IntArrayList();
  private final IntArrayList pending = new IntArrayList();

  /** All cuts. */
  public ShrinkingBox(HappenedBefore order, boolean isShallow, Meter meter) {
    this.mostVisits = isShallow ? SHALLOW_VISITS : Integer.MAX_VALUE;
    this.mostEvents = isShallow ? SHALLOW_EVENTS : Integer.MAX_VALUE;
    this.run = order.run();
    this.meter = meter;
    RunClocks.LongestChain longest = order.clocks.longestChain(meter);
    ChainLabels ticks = order.hasTicks() ? order.ticks : longest.labels();
    chain = longest.events();
    past = longest.labels().past().labels;
    future = longest.labels().future().labels;
    pastTick = ticks.past().labels;
    futureTick = ticks.future().labels;
    ofChain = run.processes();
    ofTicks = ofChain + 1;
    lower = new int[ofTicks + 1];
    upper = new int[lower.length];
    Arrays.setAll(lower, it -> it < ofChain ? run.first(it) : 0);
    Arrays.setAll(upper, it -> it < ofChain ? run.first(it + 1) : EventLabels.NEVER);
    meter.charge(lower.length);
  }

  @Override
  public boolean isInAll(int process, int event) {
    return event < lower[process]
        || future[event] <= lower[ofChain]
        || futureTick[event] <= lower[ofTicks];
  }

  @Override
  public boolean isInNone(int process, int event) {
    return event >= upper[process]
        || past[event] >= upper[ofChain]
        || pastTick[event] >= upper[ofTicks];
  }

  /** Keeps the cuts that have this event of the run. False if there are none. */
  public boolean with(int wanted) {
    if (isInNone(run.processOf(wanted), wanted)) {
      return false;
    }
    raise(ofChain, past[wanted]);
    raise(ofTicks, pastTick[wanted]);
    pending.clear();
    pending.add(wanted);
    for (int visit = 0; visit < Math.min(pending.size(), mostVisits); visit++) {
      int end = pending.getInt(visit) + 1;
      int process = run.processOf(end - 1);
      int start = end;
      while (end - start < mostEvents && !isInAll(process, start - 1)) {
        start--;
      }
      if (start < end) {
        raise(process, end);
        meter.charge(4 + 3L * (end - start));
        for (int slot = run.firstReceipts()[start]; slot < run.firstReceipts()[end]; slot++) {
          pending.push(run.sendsReceived()[slot]);
        }
      }
    }
    return true;
  }

  /** Keeps the cuts that lack it. False if there are none. */
  public boolean without(int unwanted) {
    if (isInAll(run.processOf(unwanted), unwanted)) {
      return false;
    }
    drop(ofChain, future[unwanted]);
    drop(ofTicks, futureTick[unwanted]);
    pending.clear();
    pending.add(unwanted);
    for (int visit = 0; visit < Math.min(pending.size(), mostVisits); visit++) {
      int start = pending.getInt(visit);
      int process = run.processOf(start);
      int end = start;
      while (end - start < mostEvents && !isInNone(process, end)) {
        end++;
      }
      if (start < end) {
        drop(process, start);
        meter.charge(4 + 3L * (end - start));
        for (int message = run.firstSent(end) - 1; message >= run.firstSent(start); message--) {
          if (run.receive(message) != Run.LOST) {
            pending.push(run.receive(message));
          }
        }
      }
    }
    return true;
  }

  /** Follows a message that a shallow box may have passed over. False if no cut is left. */
  public boolean follow(int message) {
    int receive = run.receive(message);
    if (mostVisits == Integer.MAX_VALUE || receive == Run.LOST) {
      return true;
    }
    int send = run.send(message);
    int sender = run.processOf(send);
    int receiver = run.destination(message);
    if (isInAll(sender, send) || isInNone(receiver, receive)) {
      return true;
    }
    return isInAll(receiver, receive) ? with(send) : !isInNone(sender, send) || without(receive);
  }

  /**
   * An open event of the chain near this open one, if the box is much wider than that; or else it.
   */
  public int nearOnChain(int event) {
    int last = Math.min(upper[ofChain] - 1, chain.length);
    int from = Math.max(lower[ofChain], past[event]);
    int to = Math.min(last, future[event] - 1);
    int middle = (from + to + 1) / 2;
    if (middle <= lower[ofChain] || 2 * (to - from) >= last - lower[ofChain]) {
      return event;
    }
    int near = chain[middle - 1];
    return isInAll(run.processOf(near), near) || isInNone(run.processOf(near), near) ? event : near;
  }

  /** A point to {@linkplain #undo come back to}. It grows exactly when the box shrinks. */
  public int mark() {
    return trail.size();
  }

  /** Has the cuts again that it had at the mark. */
  public void undo(int mark) {
    while (trail.size() > mark) {
      int place = trail.popInt();
      (place < 0 ? upper : lower)[Math.max(place, ~place)] = trail.popInt();
    }
  }

  /** Of each process, the last event that all its cuts have, if there is one. */
  public int[] lastEventsInAll() {
    meter.charge(run.events());
    return IntStream.range(0, run.events())
        .filter(
            it ->
                isInAll(run.processOf(it), it)
                    && (it + 1 == run.first(run.processOf(it) + 1)
                        || !isInAll(run.processOf(it), it + 1)))
        .toArray();
  }

  private void raise(int place, int value) {
    if (value > lower[place]) {
      trail.push(lower[place]);
      trail.push(place);
      lower[place] = value;
    }
  }

  private void drop(int place, int value) {
    if (value < upper[place]) {
      trail.push(upper[place]);
      trail.push(~place);
      upper[place] = value;
    }
  }
}
