package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/**
 * Some groups of a conjunction's slice, found by union-find at the cost of the conjunction alone. A
 * message that is not in flight ties its two events, and a local condition those between its true
 * states. {@link EqualCounters} tie those that raise them.
 */
final class CaseTies {
  private static final int STEPS_PER_MESSAGE = 12;

  private final Events events;
  private final Meter meter;

  /** Null if there are none. */
  private final EqualCounters counters;

  private final Int2ObjectMap<StepFunction> conditions = new Int2ObjectOpenHashMap<>(2);
  private final Int2IntOpenHashMap parents = new Int2IntOpenHashMap();
  private boolean isImpossible;

  CaseTies(List<Formula> conjuncts, Trace trace, Meter meter) {
    this.events = trace.events();
    this.meter = meter;
    this.counters = EqualCounters.among(conjuncts).orElse(null);
    for (Formula conjunct : conjuncts) {
      if (conjunct instanceof Formula.Local(StepFunction holds)) {
        conditions.put(holds.process(), holds);
      }
    }
    Messages messages = trace.messages();
    for (Formula conjunct : conjuncts) {
      if (InFlightSum.noneIn(conjunct) instanceof InFlightSum quiet) {
        meter.charge((long) STEPS_PER_MESSAGE * quiet.size());
        for (int entry = 0; entry < quiet.size(); entry++) {
          int receive = messages.receiveEvent(quiet.message(entry));
          tie(
              groupOf(messages.sendEvent(quiet.message(entry))),
              receive == Messages.LOST ? EventOrder.AFTER : groupOf(receive));
        }
      }
    }
  }

  /** Whether they tie events of different processes. */
  static boolean areMadeBy(List<Formula> conjuncts) {
    return Lists.any(conjuncts, it -> InFlightSum.noneIn(it) != null)
        || EqualCounters.among(conjuncts).isPresent();
  }

  /** Whether it needs an event that it also excludes. */
  boolean isImpossible() {
    return isImpossible;
  }

  /** {@link EventOrder#BEFORE}, {@link EventOrder#AFTER}, or some event of its group. */
  int groupOf(int event) {
    int tied = counters == null ? event : counters.tiedTo(event, events, meter);
    int first = isFixed(tied) ? tied : endOfLeap(tied);
    int root = first;
    while (parents.containsKey(root)) {
      root = parents.get(root);
    }
    for (int at = first; at != root; ) {
      at = parents.put(at, root);
    }
    return root;
  }

  /** A process leaps from one true state to the next. */
  private int endOfLeap(int event) {
    int process = events.processOf(event);
    StepFunction holds = conditions.get(process);
    int step = holds == null ? -1 : holds.stepAt(event - events.first(process));
    if (step < 0) {
      return event;
    } else if (holds.value(step) != 0) {
      if (event - events.first(process) + 1 < holds.end(step)) {
        return event;
      }
      step++;
    }
    if (step == 0 || step + 1 == holds.size()) {
      return step == 0 ? EventOrder.BEFORE : EventOrder.AFTER;
    }
    return events.event(process, holds.end(step));
  }

  private void tie(int one, int other) {
    if (one != other && isFixed(one) && isFixed(other)) {
      isImpossible = true;
    } else if (one != other) {
      parents.put(isFixed(one) ? other : one, isFixed(one) ? one : other);
    }
  }

  private static boolean isFixed(int group) {
    return group == EventOrder.BEFORE || group == EventOrder.AFTER;
  }
}
