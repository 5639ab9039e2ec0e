package io.cutcheck.detect.order;

import io.cutcheck.query.Outcome;
import io.cutcheck.query.Schedule;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;

/** Makes schedules that pass given cuts. */
public final class CutSchedules {
  private CutSchedules() {}

  /**
   * The events of each cut in turn, and then all the rest, each time in the run's own order. The
   * cuts are consistent, and each has the one before. A skew's ticks are left out.
   */
  public static Outcome.NamedSchedule through(Trace trace, int[]... cuts) {
    Events events = trace.events();
    int processes = trace.processNames().size();
    Schedule.Builder schedule = new Schedule.Builder();
    int[] done = new int[processes];
    for (int stage = 0; stage <= cuts.length; stage++) {
      int[] goal = stage < cuts.length ? cuts[stage] : events.fullCut();
      for (int event : trace.order()) {
        int process = events.processOf(event);
        if (process < processes && !events.isIn(event, done) && events.isIn(event, goal)) {
          schedule.run(process, 1);
          done[process]++;
        }
      }
    }
    return new Outcome.NamedSchedule(trace.processNames(), schedule.build());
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
