package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm.Local;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Finds the events that need each other, at the cuts that a {@link ConjunctSlice} allows: the
 * strongly connected components (Tarjan 1972) of the run's arcs and the slice's. Such a cut has all
 * of a component or none of it.
 */
public final class TiedEvents {
  /** The components of the events that all those cuts have, and of those that none has. */
  public static final int IN_ALL = -1;

  public static final int IN_NONE = -2;

  private static final int UNSEEN = 0;
  private static final int NO_MORE = -1;
  private static final int STEPS_PER_ARC = 4;

  private final Run run;
  private final BitSet neverInFlight;
  private final Meter meter;

  /** By event: its component, which is negative; or, while it waits for one, its place from 1. */
  private final int[] marks;

  /** For an event that leads to a forbidden state, how much later the next allowed one is. */
  private final int[] leaps;

  private final IntArrayList waiting = new IntArrayList();

  /** For each event on the path of the search: itself, its next arc, and its low link. */
  private final IntArrayList path = new IntArrayList();

  private int lastComponent = IN_NONE;

  /** The interval has all the cuts in question. */
  public TiedEvents(ConjunctSlice slice, CutInterval cuts, Meter meter) {
    this.run = cuts.run();
    this.neverInFlight = slice.neverInFlight() == null ? new BitSet() : slice.neverInFlight();
    this.meter = meter;
    meter.charge(run.events());
    this.marks = new int[run.events()];
    this.leaps = new int[run.events()];
    for (int process = 0; process < run.processes(); process++) {
      int first = run.first(process);
      Arrays.fill(marks, first, first + cuts.lower()[process], IN_ALL);
      Arrays.fill(marks, first + cuts.upper()[process], run.first(process + 1), IN_NONE);
      if (slice.guard(process) instanceof Local guard) {
        for (int piece = guard.first() + 1; piece < guard.last(); piece++) {
          int state = guard.states()[piece];
          leaps[first + state - 1] = guard.values()[piece] == 0 ? guard.end(piece) - state : 0;
        }
      }
    }
    for (int event : run.topologicalOrder()) {
      if (marks[event] == UNSEEN) {
        searchFrom(event);
      }
    }
  }

  public int componentOf(int event) {
    return marks[event];
  }

  private void searchFrom(int root) {
    enter(root);
    while (!path.isEmpty()) {
      meter.charge(STEPS_PER_ARC);
      int top = path.size() - 3;
      int[] frames = path.elements();
      int needed = neededBy(frames[top], frames[top + 1]++);
      if (needed == NO_MORE) {
        path.size(top);
        if (frames[top + 2] == marks[frames[top]]) {
          closeComponent(frames[top + 2]);
        } else {
          frames[top - 1] = Math.min(frames[top - 1], frames[top + 2]);
        }
      } else if (marks[needed] == UNSEEN) {
        enter(needed);
      } else if (marks[needed] > 0) {
        frames[top + 2] = Math.min(frames[top + 2], marks[needed]);
      }
    }
  }

  private void enter(int event) {
    waiting.add(event);
    marks[event] = waiting.size();
    path.add(event);
    path.add(0);
    path.add(marks[event]);
  }

  private void closeComponent(int firstPlace) {
    lastComponent--;
    while (waiting.size() >= firstPlace) {
      marks[waiting.popInt()] = lastComponent;
    }
  }

  /** The end of the event's arc with this number. An arc that does not apply is a loop. */
  private int neededBy(int event, int arc) {
    if (arc < 2) {
      return arc == 1 ? event + leaps[event] : run.number(event) > 1 ? event - 1 : event;
    }
    int receipt = run.firstReceipts()[event] + arc - 2;
    int beyond = receipt - run.firstReceipts()[event + 1];
    if (beyond < 0) {
      return run.sendsReceived()[receipt];
    }
    int message = run.firstSent(event) + beyond;
    if (message == run.firstSent(event + 1)) {
      return NO_MORE;
    }
    return neverInFlight.get(message) && run.receive(message) != Run.LOST
        ? run.receive(message)
        : event;
  }
}
