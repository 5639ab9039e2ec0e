package io.cutcheck.verify.rules;

import io.cutcheck.query.Schedule;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.ScheduleWindows;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.RelevantEvents;
import io.cutcheck.verify.term.Restriction;
import io.cutcheck.verify.term.WindowBounds;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Checks a schedule. All the cuts of a stretch of it lie between the stretch's two ends, so the
 * stretch is passed if the predicate's bounds there say false, and is halved otherwise. Each half
 * gets the term without what can't change in it, so the cost is at most the steps times their
 * logarithm.
 */
final class ScheduleCheck {
  private static final int FEW_PASSES = 8;

  private final Run run;
  private final int[] steps;
  private final int[] lower;
  private final int[] upper;
  private final Meter meter;

  private ScheduleCheck(Run run, int[] steps, Meter meter) {
    this.run = run;
    this.steps = steps;
    this.lower = new int[run.processes()];
    this.upper = run.fullCut();
    this.meter = meter;
  }

  /** Why this is not a way from the empty cut to the full one through consistent cuts. */
  static Optional<String> fault(HappenedBefore order, Schedule schedule, Meter meter) {
    Run run = order.run();
    int[] positions = new int[run.events()];
    int[] next = IntStream.range(0, run.processes()).map(run::first).toArray();
    int ticks = 0;
    int done = 0;
    for (int turn = 0; turn < schedule.turns(); turn++) {
      int process = schedule.process(turn);
      int length = schedule.length(turn);
      if (process < 0
          || process >= next.length
          || length < 0
          || length > run.first(process + 1) - next[process]) {
        return Optional.of(
            "turn " + (turn + 1) + " of the schedule runs events that the run lacks");
      }
      for (int end = done + length; done < end; done++) {
        int event = next[process]++;
        positions[event] = done;
        if (order.hasTicks()) {
          if (order.firstTickAfter(event) <= ticks) {
            return Optional.of(
                "the schedule runs " + run.describe(event) + " later than the skew allows");
          }
          ticks = Math.max(ticks, order.lastTickBefore(event));
        }
      }
    }
    meter.charge(2L * done);
    return done < run.events()
        ? Optional.of("the schedule runs " + done + " of the " + run.events() + " events")
        : earlyReceive(run, positions);
  }

  private static Optional<String> earlyReceive(Run run, int[] positions) {
    for (int message = 0, count = run.messages(); message < count; message++) {
      int receive = run.receive(message);
      if (receive != Run.LOST && positions[receive] <= positions[run.send(message)]) {
        return Optional.of(
            "the schedule runs %s before the send at %s"
                .formatted(run.describe(receive), run.describe(run.send(message))));
      }
    }
    return Optional.empty();
  }

  /** The first cut of a faultless schedule at which the term is true, if there is one. */
  static Optional<int[]> firstTrueCut(
      GroundTerm term, CutInterval whole, Schedule schedule, Meter meter) {
    if (term.max() == 0 || isFalseAfterEachChange(term, whole, schedule, meter)) {
      return Optional.empty();
    }
    Run run = whole.run();
    int[] steps = new int[run.events()];
    for (int turn = 0, step = 0; turn < schedule.turns(); turn++) {
      for (int i = 0; i < schedule.length(turn); i++) {
        steps[step++] = schedule.process(turn);
      }
    }
    ScheduleCheck replay = new ScheduleCheck(run, steps, meter);
    return replay.avoids(term, 0, steps.length) ? Optional.empty() : Optional.of(replay.lower);
  }

  /** Halving is slow where a wide sum stays near its bound. This costs each operator a pass. */
  private static boolean isFalseAfterEachChange(
      GroundTerm term, CutInterval whole, Schedule schedule, Meter meter) {
    if (passesLeft(term, FEW_PASSES) < 0) {
      return false;
    }
    meter.charge(whole.run().events());
    var windows =
        new ScheduleWindows(whole.run(), schedule, new RelevantEvents(term, whole, meter).asSet());
    return WindowBounds.refute(term, windows, whole.run(), meter);
  }

  /** The linear parts of a sum share its pass. */
  private static int passesLeft(GroundTerm term, int passes) {
    int left = passes - 1;
    for (GroundTerm operand : term.operands()) {
      if (left >= 0 && !(term instanceof GroundTerm.Sum && operand.operands().isEmpty())) {
        left = passesLeft(operand, left);
      }
    }
    return left;
  }

  /**
   * On entry the bounds are the cuts after {@code first} and {@code last} steps. If the term is
   * false all the way, both end at the latter; otherwise the lower one is where it is true.
   */
  private boolean avoids(GroundTerm given, int first, int last) {
    GroundTerm term = Restriction.of(given, run, lower, upper, meter);
    if (term.min() != 0) {
      return false;
    }
    if (term.max() == 0) {
      move(lower, first, last, 1);
      return true;
    }
    int middle = (first + last) >>> 1;
    move(upper, middle, last, -1);
    if (!avoids(term, first, middle)) {
      return false;
    }
    move(lower, middle, middle + 1, 1);
    move(upper, middle, last, 1);
    return avoids(term, middle + 1, last);
  }

  private void move(int[] cut, int first, int last, int direction) {
    meter.charge((last - first) / 4);
    for (int step = first; step < last; step++) {
      cut[steps[step]] += direction;
    }
  }
}
