package io.cutcheck.detect.graph;

import io.cutcheck.detect.history.KeySearch;
import io.cutcheck.detect.history.Operations;
import io.cutcheck.detect.history.SearchTooLarge;
import io.cutcheck.detect.history.ValueOverflow;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.ParallelTasks;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Looks for each key's linearization in one schedule: that of the timestamps, in which ties go by
 * process. That takes no clocks and no ticks, and the keys are searched side by side. It only ever
 * shows that a key passes. Cost: linear in the events.
 */
final class TimestampSolver {
  static final String METHOD = "timestamps";
  static final String SUMMARY =
      "finds an order of each key's operations that keeps to the timestamps";

  private static final int OPERATIONS_A_TASK = 1 << 14;
  private static final int STEPS_PER_OPERATION = 1000;
  private static final int MOST_TIMES_PER_EVENT = 4;

  private final OperationTable table;
  private final Timestamps stamps;
  private final int[] times;
  private final boolean forAllSchedules;

  /** By key, the rows of its linearization, or null. */
  private final int[][] orders;

  private TimestampSolver(OperationTable table, Trace trace, int[] times, boolean forAllSchedules) {
    this.table = table;
    this.stamps = trace.timestamps();
    this.times = times;
    this.forAllSchedules = forAllSchedules;
    this.orders = new int[table.keys()][];
  }

  /**
   * Nothing, if the timestamps go back somewhere.
   *
   * @param forAllSchedules whether an order must do for all schedules at a skew of 0
   */
  static Optional<TimestampSolver> tryKeys(
      OperationTable table, Trace trace, boolean forAllSchedules, int threads, Meter meter) {
    meter.charge(4L * trace.events().count());
    int[] times = timesOf(trace);
    if (!isSchedule(times, trace)) {
      return Optional.empty();
    }
    TimestampSolver solver = new TimestampSolver(table, trace, times, forAllSchedules);
    solver.search(threads, meter);
    return Optional.of(solver);
  }

  /** Small numbers in the order of the timestamps. An event without one has that of the last. */
  private static int[] timesOf(Trace trace) {
    Timestamps stamps = trace.timestamps();
    Events events = trace.events();
    long least = stamps.least();
    long width = stamps.greatest() - least;
    var ranks =
        stamps.allIntegers() && width >= 0 && width < (long) MOST_TIMES_PER_EVENT * events.count()
            ? null
            : trace.timestampRanks();
    int[] times = new int[events.count()];
    for (int process = 0; process < events.processCount(); process++) {
      for (int event = events.first(process), end = events.first(process + 1), last = 0;
          event < end;
          event++) {
        if (stamps.has(event)) {
          last = ranks == null ? (int) (stamps.floorOf(event) - least) + 1 : ranks.of(event);
        }
        times[event] = last;
      }
    }
    return times;
  }

  private static boolean isSchedule(int[] times, Trace trace) {
    Events events = trace.events();
    int falls = 0;
    for (int process = 0; process < events.processCount(); process++) {
      for (int event = events.first(process) + 1, end = events.first(process + 1);
          event < end;
          event++) {
        falls |= times[event] - times[event - 1];
      }
    }
    Messages messages = trace.messages();
    for (int message = 0; message < messages.count(); message++) {
      int send = messages.sendEvent(message);
      int receive = messages.receiveEvent(message);
      if (receive != Messages.LOST) {
        falls |= times[receive] - times[send] - (receive < send ? 1 : 0);
      }
    }
    return falls >= 0;
  }

  /** The tasks and their steps depend only on the operations. */
  private void search(int threads, Meter meter) {
    meter.charge((long) ScheduleHistories.STEPS_PER_EVENT * times.length);
    int latest = 0;
    for (int time : times) {
      latest = Math.max(latest, time);
    }
    var histories = new ScheduleHistories(table, Buckets.of(times, latest + 1).members());
    int[] starts = table.keyStarts;
    long each = meter.remaining() / 4 / Math.max(1, table.sorted.length);
    List<Meter> meters = new ArrayList<>();
    List<Runnable> tasks = new ArrayList<>();
    for (int start = 0, end = 0; start < orders.length; start = end) {
      while (end < orders.length && starts[end] - starts[start] < OPERATIONS_A_TASK) {
        end++;
      }
      int count = starts[end] - starts[start];
      Meter own =
          meter.forOtherThread(
              Math.min(
                  each * count, OrderSolver.FIRST_PATIENCE + (long) STEPS_PER_OPERATION * count));
      int first = start;
      int last = end;
      meters.add(own);
      tasks.add(() -> search(histories, first, last, own));
    }
    new ParallelTasks(threads).run(tasks);
    meters.forEach(it -> meter.charge(it.used()));
  }

  private void search(ScheduleHistories histories, int start, int end, Meter meter) {
    try {
      for (int key = start; key < end; key++) {
        KeySearch search = new KeySearch(histories.of(key));
        if (search.passesQuickly(OrderSolver.FIRST_PATIENCE, meter)
            && (!forAllSchedules || doesForAll(search.order()))) {
          orders[key] = search.order();
        }
      }
    } catch (OutOfSteps | SearchTooLarge | ValueOverflow _) {
      // The keys that are left stay open.
    }
  }

  /** Whether the timestamps put each call before the answers of all later operations. */
  private boolean doesForAll(int[] order) {
    Operations rows = table.rows;
    int latest = -1;
    for (int row : order) {
      if (rows.isAnswered(row)
          && (!stamps.has(rows.answer(row)) || times[rows.answer(row)] <= latest)) {
        return false;
      }
      int call = rows.call(row);
      latest = Math.max(latest, call < 0 ? -1 : stamps.has(call) ? times[call] : Integer.MAX_VALUE);
    }
    return true;
  }

  /** The keys for which it has found no order. */
  BitSet open() {
    BitSet open = new BitSet();
    for (int key = 0; key < orders.length; key++) {
      open.set(key, orders[key] == null);
    }
    return open;
  }

  /** Once no key is open. */
  WholeQueryAnswer passes() {
    int count = 0;
    for (int[] order : orders) {
      count += order.length;
    }
    int[] places = table.places();
    int[] all = new int[count];
    int next = 0;
    for (int[] order : orders) {
      for (int row : order) {
        all[next++] = places[row];
      }
    }
    return new WholeQueryAnswer(
        forAllSchedules
            ? new Outcome.NeverHeld(METHOD, "all schedules: " + METHOD + " " + SUMMARY)
            : new Outcome.Avoidable(METHOD, Optional.empty()),
        Optional.of(new Derivation.TimestampOrders(all)));
  }
}
