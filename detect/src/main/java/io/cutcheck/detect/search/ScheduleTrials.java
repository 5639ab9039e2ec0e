package io.cutcheck.detect.search;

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

  private final Program program;
  private final List<int[]> deadEnds = new ArrayList<>();

  private final Meter meter;

  public ScheduleTrials(EventOrder order, Formula formula, Meter meter) {
    this.meter = meter;
    this.program = Program.compile(order, formula, meter.safePoint());
  }

  /** A true cut, if one of the schedules meets one. */
  public Optional<int[]> witness() {
    return WitnessSweeps.several(program);
  }

  /** A true cut, for a formula that is known to be unavoidable. */
  public int[] firstInSweep() {
    return WitnessSweeps.plain(program, meter).orElseThrow();
  }

  /** A schedule that avoids the formula, if a greedy one gets through. Not for a slice. */
  public Optional<Supplier<Schedule>> avoid() {
    return avoid(false, meter::poll).or(() -> avoid(true, meter::poll));
  }

  /** The same with one plan: that which hurries the helpful events, or else the run's order. */
  public Optional<Supplier<Schedule>> avoid(boolean eagerly, LongConsumer steps) {
    return GreedyScheduler.avoid(program, eagerly, deadEnds::add, steps);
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

  /** Evaluates the formula at one cut after another, and charges the meter for each. */
  public Predicate<int[]> evaluator() {
    CutWalker walker = new CutWalker(program);
    Events events = program.space().order().events();
    return cut -> {
      long before = walker.work();
      walker.jumpTo(process -> events.first(process) + cut[process]);
      meter.charge(walker.work() - before);
      return walker.isTrue();
    };
  }
}
