package io.cutcheck.detect.graph;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.join.JoinSolver;
import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.detect.plan.Planner;
import io.cutcheck.detect.search.Budget;
import io.cutcheck.query.Query;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;

/**
 * What the work on one question is given.
 *
 * @param plain decides a query that has no generators, with a search if need be
 */
public record GraphContext(
    EventOrder order,
    RunIndexes indexes,
    Planner planner,
    Budget budget,
    Function<Query, Decision> plain) {
  Trace trace() {
    return order.trace();
  }

  /** For work in proportion to the run. */
  Meter meter() {
    return budget.planning();
  }

  JoinSolver joins() {
    return new JoinSolver(order, indexes);
  }

  Reachability reachability(Meter meter) {
    return new Reachability(order, indexes.clusters(), meter);
  }

  /**
   * From the code of a process's name and the number of a state to its event, or for a state 0 to
   * the complement of the process.
   */
  LongBinaryOperator times(StringCodes codes) {
    Long2IntOpenHashMap processes = new Long2IntOpenHashMap();
    for (int process = 0; process < trace().processNames().size(); process++) {
      processes.put(codes.nameOf(process), process);
    }
    Events events = order.events();
    return (name, number) ->
        number == 0 ? ~processes.get(name) : events.event(processes.get(name), (int) number);
  }

  /** Runs a search, which only the budget pays for. */
  <T> T search(Function<Meter, T> work) {
    Meter meter = meter().forOtherThread(budget.remaining());
    try {
      return work.apply(meter);
    } finally {
      budget.chargeSearch(meter.used());
    }
  }

  /** The answer once {@link OutOfSteps} or {@link TooManyRows} has ended the work. */
  Decision.Incomplete incomplete(String method, RuntimeException cause) {
    if (cause instanceof TooManyRows) {
      return new Decision.Incomplete(
          method, "nothing: " + cause.getMessage() + ", whatever the budget", 0);
    }
    boolean moreHelps = meter().remaining() > 0 || budget.stoppedPlanning();
    long more = Math.max(Budget.DEFAULT_STEPS, 4 * Math.min(budget.steps(), Long.MAX_VALUE / 4));
    return new Decision.Incomplete(
        method,
        moreHelps
            ? "not all: the budget ran out"
            : "not all: its generators took all the steps that planning gets, whatever the budget",
        moreHelps ? more : 0);
  }

  /** Whether one event is another, or is before it. */
  static boolean isNoLater(Reachability order, Events events, int event, int other) {
    return event == other
        || order.isBefore(
            events.processOf(event),
            events.numberOf(event),
            events.processOf(other),
            events.numberOf(other));
  }
}
