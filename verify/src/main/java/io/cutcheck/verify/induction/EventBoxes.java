package io.cutcheck.verify.induction;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.PastCursor;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;

/**
 * Goes through the events in one topological order, and gives the <em>box</em> of each. Every cut
 * but the empty one has a last event in that order, and is consistent without it too. In such a cut
 * that event's process has just done it, and each other process lies between the event's past and
 * the frontier, which is all that comes earlier in the order. These are the intervals of Chang and
 * Garg's ParaMount (2015).
 *
 * <p>The lower end of a box may be too low, which only leaves more cuts in it. At first it knows
 * just the sends of what the event receives, since vector clocks are dear.
 */
final class EventBoxes {
  private final HappenedBefore order;
  private final Run run;
  private final Meter meter;

  private final int[] events;
  private final int[] frontier;
  private final PastCursor pastOfTick;
  private final CutInterval before;

  /** By process, a part of its past; null until one of its events needs a box. */
  private final int[][] partialPast;

  /** Null until the whole past is needed. */
  private RunningClocks clocks;

  private int done;
  private int process;

  EventBoxes(HappenedBefore order, Meter meter) {
    this.order = order;
    this.run = order.run();
    this.meter = meter;
    meter.charge(4L * run.events());

    events = order.hasTicks() ? sortedByTick() : run.topologicalOrder();
    pastOfTick = order.hasTicks() ? new PastCursor(order, order.tickProcess(), meter) : null;
    frontier = new int[order.processes()];
    before = new CutInterval(order, frontier.clone(), frontier.clone());
    partialPast = new int[run.processes()][];
  }

  /** The sort is stable, so the result keeps to the messages as well as to the clocks. */
  private int[] sortedByTick() {
    int[] next = new int[order.first(order.processes()) - run.events() + 2];
    for (int event = 0; event < run.events(); event++) {
      next[order.lastTickBefore(event) + 1]++;
    }
    for (int tick = 1; tick < next.length; tick++) {
      next[tick] += next[tick - 1];
    }
    int[] sorted = new int[run.events()];
    for (int event : run.topologicalOrder()) {
      sorted[next[order.lastTickBefore(event)]++] = event;
    }
    return sorted;
  }

  /** Moves on to the next event, if there is one. */
  boolean advance() {
    if (done == events.length) {
      return false;
    }
    process = run.processOf(events[done]);
    frontier[process]++;
    if (knowsWholePast()) {
      clocks.pass(events[done], process);
    }
    done++;
    return true;
  }

  int event() {
    return events[done - 1];
  }

  boolean knowsWholePast() {
    return clocks != null;
  }

  /** From this event on, the lower end of a box is the event's whole past. */
  void learnWholePast() {
    if (!knowsWholePast()) {
      clocks = new RunningClocks(order, meter);
      for (int i = 0; i < done; i++) {
        clocks.pass(events[i], run.processOf(events[i]));
      }
    }
  }

  /**
   * The cuts whose last event is the present one. The lower end has at least the sends of what that
   * event receives. Both arrays change when the next event is taken.
   */
  CutInterval box() {
    int[] past = knowsWholePast() ? clocks.of(process) : directPast();
    int tickProcess = order.tickProcess();
    if (order.hasTicks()) {
      int tick = order.lastTickBefore(event());
      frontier[tickProcess] = tick;
      if (past[tickProcess] < tick) {
        meter.charge(past.length / 4);
        pastOfTick.advanceTo(tick);
        Arrays.setAll(past, other -> Math.max(past[other], pastOfTick.count(other)));
      }
    }
    return new CutInterval(order, past, frontier);
  }

  private int[] directPast() {
    if (partialPast[process] == null) {
      partialPast[process] = new int[frontier.length];
    }
    int[] past = partialPast[process];
    past[process] = frontier[process];
    int[] firstReceipts = run.firstReceipts();
    for (int slot = firstReceipts[event()]; slot < firstReceipts[event() + 1]; slot++) {
      RunningClocks.addSend(run.sendsReceived()[slot], past, run);
    }
    return past;
  }

  /** The cuts of the present event's box, each without that event. */
  CutInterval before(CutInterval box) {
    System.arraycopy(box.lower(), 0, before.lower(), 0, frontier.length);
    System.arraycopy(box.upper(), 0, before.upper(), 0, frontier.length);
    before.lower()[process]--;
    before.upper()[process]--;
    return before;
  }
}
