package io.cutcheck.detect.linear;

import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.Implications;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;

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
      if (holds.value(step) == 0) {
        moveOn(events, process, holds.start(step), process, holds.end(step), implications);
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

  /** Whether this says that one process keeps up with another, as a bound on a channel does. */
  static boolean isChase(LinearConstraint linear) {
    return linear.parts().size() == 2
        && (linear.parts().get(0).neverFalls() && linear.parts().get(1).neverRises()
            || linear.parts().get(1).neverFalls() && linear.parts().get(0).neverRises());
  }

  /** Each step down of the falling part implies the step up that makes good for it. */
  static void addChase(LinearConstraint linear, Events events, Implications implications) {
    boolean firstRises = linear.parts().getFirst().neverFalls();
    StepFunction rising = linear.parts().get(firstRises ? 0 : 1);
    StepFunction falling = linear.parts().get(firstRises ? 1 : 0);
    int enough = 0;
    for (int step = 0; step < falling.size(); step++) {
      int before = enough;
      while (enough < rising.size()
          && rising.value(enough) + falling.value(step) < linear.bound()) {
        enough++;
      }
      if (enough > before) {
        int needed = rising.end(enough - 1);
        moveOn(
            events, falling.process(), falling.start(step), rising.process(), needed, implications);
      }
    }
  }

  /** Once one process has reached a state, the other has reached one, which may not exist. */
  private static void moveOn(
      Events events, int process, int state, int other, int needed, Implications implications) {
    if (needed == Integer.MAX_VALUE) {
      implications.atMost(process, state - 1);
    } else if (state == 0) {
      implications.atLeast(other, needed);
    } else {
      implications.add(events.event(process, state), events.event(other, needed));
    }
  }
}
