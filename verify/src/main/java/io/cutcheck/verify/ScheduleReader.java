package io.cutcheck.verify;

import io.cutcheck.query.Outcome;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.InvalidStep;
import io.cutcheck.verify.rules.GroundChecker;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/** Takes a schedule from a verdict. */
record ScheduleReader(Run run, GroundChecker ground, Meter meter) {
  /**
   * With the run's own numbers for its processes.
   *
   * @throws InvalidStep if it is no schedule of the run
   */
  Schedule faultless(Outcome.NamedSchedule named) {
    int[] processes = named.processes().stream().mapToInt(run::named).toArray();
    if (IntStream.of(processes).anyMatch(process -> process < 0)) {
      throw new InvalidStep("the schedule names a process that the run lacks");
    }
    Schedule schedule = renumbered(named.turns(), processes);
    Optional<String> fault = ground.scheduleFault(schedule, meter);
    if (fault.isPresent()) {
      throw new InvalidStep(fault.get());
    }
    return schedule;
  }

  Optional<String> replayFault(Outcome.NamedSchedule schedule, int[] cut) {
    try {
      return passes(faultless(schedule), cut)
          ? Optional.empty()
          : Optional.of("the witness's schedule does not pass its cut");
    } catch (InvalidStep invalid) {
      return Optional.of(invalid.getMessage());
    }
  }

  private static boolean passes(Schedule schedule, int[] cut) {
    int[] done = new int[cut.length];
    int left = IntStream.of(cut).sum();
    for (int turn = 0; turn < schedule.turns(); turn++) {
      int steps = Math.min(left, schedule.length(turn));
      done[schedule.process(turn)] += steps;
      left -= steps;
    }
    return Arrays.equals(done, cut);
  }

  private static Schedule renumbered(Schedule schedule, int[] processes) {
    if (IntStream.range(0, processes.length).allMatch(i -> processes[i] == i)) {
      return schedule;
    }
    Schedule.Builder turns = new Schedule.Builder();
    for (int turn = 0; turn < schedule.turns(); turn++) {
      turns.run(processes[schedule.process(turn)], schedule.length(turn));
    }
    return turns.build();
  }
}
