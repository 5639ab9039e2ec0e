package io.cutcheck.detect.order;

import io.cutcheck.query.Outcome;
import io.cutcheck.query.Schedule;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;

/** Makes schedules that pass given cuts. */
public final class CutSchedules {
  private CutSchedules() {}

  /**
   * The events of each cut in turn, and then all the rest, with each process going on for as long
   * as it can, which keeps a report short. The cuts are consistent, and each has the one before. A
   * skew's ticks are left out.
   */
  public static Outcome.NamedSchedule through(Trace trace, int[]... cuts) {
    Events events = trace.events();
    int processes = trace.processNames().size();
    Schedule.Builder schedule = new Schedule.Builder();
    Edges needs = EventOrder.of(trace).needs();
    int[] done = new int[events.processCount()];
    for (int stage = 0; stage <= cuts.length; stage++) {
      int[] goal = stage < cuts.length ? cuts[stage] : events.fullCut();
      for (int event : trace.order()) {
        int process = events.processOf(event);
        boolean isTick = process >= processes;
        int start = done[process];
        int end = isTick ? events.countOf(process) : goal[process];
        if (events.numberOf(event) == start + 1) {
          while (done[process] < end
              && isEnabled(events.first(process) + done[process], needs, events, done)) {
            done[process]++;
          }
          schedule.run(process, isTick ? 0 : done[process] - start);
        }
      }
    }
    return new Outcome.NamedSchedule(trace.processNames(), schedule.build());
  }

  private static boolean isEnabled(int event, Edges needs, Events events, int[] done) {
    for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
      if (!events.isIn(needs.target(edge), done)) {
        return false;
      }
    }
    return true;
  }

  /** The turns of the first so many processes. */
  public static Schedule withoutTicks(Schedule schedule, int processes) {
    Schedule.Builder real = new Schedule.Builder();
    for (int turn = 0; turn < schedule.turns(); turn++) {
      if (schedule.process(turn) < processes) {
        real.run(schedule.process(turn), schedule.length(turn));
      }
    }
    return real.build();
  }
}
