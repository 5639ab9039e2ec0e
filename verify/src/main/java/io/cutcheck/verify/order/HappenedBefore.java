package io.cutcheck.verify.order;

import io.cutcheck.query.Schedule;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;

/**
 * The order of a run's events: along each process, by messages, and by ticks.
 *
 * <p>There is one more process than in the run. Its events are the {@link Ticks} of a bound on
 * clock skew, or the moments between the events of a schedule. Otherwise it has none. Every cut in
 * this package has an entry for it.
 */
public final class HappenedBefore {
  final RunClocks clocks;

  /** Labels against the chain of ticks; null if there are none. */
  final ChainLabels ticks;

  private final Run run;
  private final int[] first;

  HappenedBefore(RunClocks clocks, int tickCount, ChainLabels ticks) {
    this.clocks = clocks;
    this.ticks = ticks;
    this.run = clocks.run();
    first = new int[run.processes() + 2];
    Arrays.setAll(first, p -> p <= run.processes() ? run.first(p) : run.events() + tickCount);
  }

  /** The order whose only cuts are those of a schedule, which must be faultless. */
  public HappenedBefore along(Schedule schedule) {
    ChainLabels positions = ChainLabels.blank(run, run.events());
    int[] next = first.clone();
    for (int turn = 0, done = 0; turn < schedule.turns(); turn++) {
      for (int step = 0; step < schedule.length(turn); step++, done++) {
        positions.set(next[schedule.process(turn)]++, done, done + 1);
        positions.set(run.events() + done, done + 1, done + 1);
      }
    }
    return new HappenedBefore(clocks, run.events(), positions);
  }

  public Run run() {
    return run;
  }

  public int processes() {
    return first.length - 1;
  }

  public int tickProcess() {
    return first.length - 2;
  }

  int tickCount() {
    return first[processes()] - first[tickProcess()];
  }

  public boolean hasTicks() {
    return ticks != null;
  }

  public int first(int process) {
    return first[process];
  }

  public int processOf(int event) {
    return event >= first[tickProcess()] ? tickProcess() : run.processOf(event);
  }

  /** The state that the event leads to. */
  public int number(int event) {
    return event - first[processOf(event)] + 1;
  }

  public boolean isIn(int event, int[] cut) {
    int process = processOf(event);
    return event - first[process] < cut[process];
  }

  public String describe(int event) {
    return processOf(event) == tickProcess() ? "tick " + number(event) : run.describe(event);
  }

  public boolean isEvent(int number) {
    return number >= 0 && number < first[processes()];
  }

  /** Whether the first event needs the second along one process, by one message or as a tick. */
  public boolean directlyNeeds(int event, int needed) {
    if (processOf(event) == processOf(needed)) {
      return needed <= event;
    }
    if (Math.max(event, needed) >= run.events()) {
      return firstTickAfter(needed) <= lastTickBefore(event);
    }
    for (int slot = run.firstReceipts()[event]; slot < run.firstReceipts()[event + 1]; slot++) {
      if (run.sendsReceived()[slot] == needed) {
        return true;
      }
    }
    return false;
  }

  /** The last tick in the past of an event, which may be that tick; or 0. */
  public int lastTickBefore(int event) {
    return ticks == null ? 0 : ticks.past().labels[event];
  }

  /** The first tick in its future, or one beyond the last. */
  public int firstTickAfter(int event) {
    int beyond = tickCount() + 1;
    return ticks == null ? beyond : Math.min(beyond, ticks.future().labels[event]);
  }
}
