package io.cutcheck.detect.search;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.walk.CutWalker;
import io.cutcheck.detect.search.walk.GreedyScheduler;
import io.cutcheck.detect.search.walk.WitnessSweeps;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Tries a few schedules, in time linear in the run. Finding nothing proves nothing. */
public final class ScheduleTrials {
  private static final String METHOD = "schedule";

  private final Program program;
  private final List<int[]> deadEnds = new ArrayList<>();

  private final Meter meter;

  public ScheduleTrials(EventOrder order, Formula formula, Meter meter) {
    this.meter = meter;
    this.program = Program.compile(order, formula, meter.safePoint());
  }

  /** Decides {@code possibly}, if one of the schedules meets a true cut. */
  public Optional<Decision.Held> witness() {
    return WitnessSweeps.several(program).map(cut -> new Decision.Held(METHOD, cut));
  }

  /** A true cut, for a formula that is known to be unavoidable. */
  public int[] firstInSweep() {
    return WitnessSweeps.plain(program, meter).orElseThrow();
  }

  /** Decides {@code definitely}, if greedy steering avoids the formula. Not for a slice. */
  public Optional<Decision.Avoidable> avoid() {
    return GreedyScheduler.avoid(program, deadEnds::add)
        .map(schedule -> new Decision.Avoidable(METHOD, schedule));
  }

  /** A schedule that avoids the formula, by steering that keeps close to this order of events. */
  public Optional<Supplier<Schedule>> avoidAlong(int[] events) {
    return GreedyScheduler.along(program, events);
  }

  /** The cuts beyond which {@link #avoid} found no way. */
  public List<int[]> deadEnds() {
    return deadEnds;
  }

  /** The events that can make the formula true and leave it so in the sweep, if they are few. */
  public List<Integer> rareTurns(int most) {
    return WitnessSweeps.turns(program, most);
  }

  /** Evaluates the formula at one cut after another, and tells what each cost. */
  public Predicate<int[]> evaluator(LongConsumer cost) {
    CutWalker walker = new CutWalker(program);
    Events events = program.space().order().events();
    return cut -> {
      long before = walker.work();
      walker.jumpTo(process -> events.first(process) + cut[process]);
      cost.accept(walker.work() - before);
      return walker.isTrue();
    };
  }
}
