package io.cutcheck.detect.linear;

import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.Implications;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.List;

/**
 * Regular predicates as edges (Mittal and Garg 2001, 2005). The cuts at which such a predicate is
 * true are closed under union and intersection, so they are exactly the closed sets of a graph with
 * more edges: the slice. Each kind costs edges in proportion to its own size.
 */
final class SliceEdges {
  private SliceEdges() {}

  /** A process can't rest where its condition is false: the way in implies the way out. */
  static void addLocal(StepFunction holds, Events events, Implications implications) {
    int process = holds.process();
    for (int step = 0; step < holds.size(); step++) {
      if (holds.value(step) != 0) {
        continue;
      }
      if (step + 1 == holds.size()) {
        implications.atMost(process, holds.start(step) - 1);
      } else if (step == 0) {
        implications.atLeast(process, holds.end(step));
      } else {
        implications.add(
            events.event(process, holds.start(step)), events.event(process, holds.end(step)));
      }
    }
  }

  /**
   * An inequality between two processes: once one can never again be good enough, the other must
   * have made up for it. That is all that it says if the first only falls and the second only
   * rises.
   */
  static void addPair(LinearConstraint pair, Events events, Implications implications) {
    for (int sign : pair.exact() ? new int[] {1, -1} : new int[] {1}) {
      addFalls(pair.parts(), sign, pair.bound(), events, implications);
      addFalls(pair.parts().reversed(), sign, pair.bound(), events, implications);
    }
  }

  private static void addFalls(
      List<StepFunction> parts, int sign, long bound, Events events, Implications implications) {
    StepFunction falling = parts.getFirst();
    StepFunction rising = parts.getLast();
    long[] bestAhead = new long[falling.size()];
    long best = Long.MIN_VALUE;
    for (int step = falling.size() - 1; step >= 0; step--) {
      best = Math.max(best, sign * falling.value(step));
      bestAhead[step] = best;
    }
    int rise = 0;
    for (int fall = 1; fall < falling.size() && rise < rising.size(); fall++) {
      int known = rise;
      while (rise < rising.size() && bestAhead[fall] + sign * rising.value(rise) < sign * bound) {
        rise++;
      }
      int event = events.event(falling.process(), falling.start(fall));
      if (rise == rising.size()) {
        implications.forbid(event);
      } else if (rise > known) {
        implications.add(event, events.event(rising.process(), rising.start(rise)));
      }
    }
  }

  /** A message that is never in flight is received as soon as it is sent. */
  static void addQuiet(InFlightSum flight, Trace trace, Implications implications) {
    Messages messages = trace.messages();
    for (int entry = 0; entry < flight.size(); entry++) {
      int message = flight.message(entry);
      if (messages.receiveEvent(message) == Messages.LOST) {
        implications.forbid(messages.sendEvent(message));
      } else {
        implications.add(messages.sendEvent(message), messages.receiveEvent(message));
      }
    }
  }
}
