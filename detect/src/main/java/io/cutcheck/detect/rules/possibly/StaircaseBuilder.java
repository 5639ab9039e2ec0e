package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.EventChanges;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.ClusterClocks;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.GroupClocks;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Staircase;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Builds the {@link Staircase} of a maximum or minimum over a few processes, times a factor.
 *
 * <p>Take a maximum whose values rise. It exceeds a level only once one of the processes has done
 * so for the first time. Every such cut has the common past of those first events, so the level is
 * credited to the latest event of that past. A minimum needs all of them, and the latest will do.
 * For values that fall, the run is read from its end.
 */
final class StaircaseBuilder {
  private static final int NONE = -1;

  private final int[] processes;

  /** Whether the signed term is the greatest of the signed values, or else the least. */
  private final boolean greatest;

  private final StepFunction[] values;
  private final long[] constants;
  private final boolean rising;
  private final EventOrder order;
  private final ClusterClocks clusters;
  private final Meter meter;

  StaircaseBuilder(Term.Extreme extreme, long factor, PlanningContext context) {

    this.meter = context.meter();
    this.greatest = extreme.greatest() == factor > 0;
    List<Term> signed =
        Lists.map(extreme.options(), it -> context.terms().times(factor, it.value()));
    this.values =
        signed.stream().filter(StepFunction.class::isInstance).toArray(StepFunction[]::new);
    this.constants =
        signed.stream()
            .filter(Term.Constant.class::isInstance)
            .mapToLong(it -> ((Term.Constant) it).value())
            .toArray();
    this.processes = context.processesOf(extreme);
    this.rising =
        Arrays.stream(values).mapToDouble(it -> it.value(it.size() - 1) - it.value(0)).sum() >= 0;
    this.order = context.wholeRun();
    this.clusters = context.clusterClocks();
    meter.charge(GroupClocks.sizeOf(order.events(), processes));
  }

  /** Whether the addend is an extreme of a few values of one process each, all always present. */
  static boolean accepts(Term.Addend addend) {
    return addend.term() instanceof Term.Extreme(_, List<Term.Option> options)
        && options.size() <= EngineLimits.STAIRCASE_PROCESSES
        && Lists.all(
            options,
            it ->
                it.guard() instanceof Formula.Truth
                    && (it.value() instanceof StepFunction || it.value() instanceof Term.Constant));
  }

  Staircase build() {
    GroupClocks clocks = greatest ? clusters.clocksOf(processes) : null;
    int[] steps = new int[values.length]; // for each value, how many of its steps are passed
    long level = startingLevel();
    long cap = greatest ? Long.MAX_VALUE : Arrays.stream(constants).min().orElse(Long.MAX_VALUE);
    LongArrayList levels = LongArrayList.of(level);
    IntArrayList events = new IntArrayList();
    IntArrayList firsts = new IntArrayList();
    while (level < cap) {
      long next = exceed(level, steps, firsts);
      if (next == level) {
        break;
      }
      meter.charge((long) values.length * processes.length);
      level = Math.min(next, cap);
      int event = greatest ? nearestCommon(clocks, firsts) : furthest(firsts);
      if (event == NONE || !events.isEmpty() && events.topInt() == event) {
        levels.set(levels.size() - 1, level);
      } else {
        events.add(event);
        levels.add(level);
      }
    }
    return new Staircase(processes, rising, levels.toLongArray(), events.toIntArray());
  }

  private long startingLevel() {
    LongStream all =
        LongStream.concat(
            Arrays.stream(constants), Arrays.stream(values).mapToLong(it -> valueOf(it, 0)));
    return (greatest ? all.max() : all.min()).orElseThrow();
  }

  /**
   * Collects the events at which the values first exceed the level, and returns the least value
   * that they then have. That is the level itself if the term never exceeds it.
   */
  private long exceed(long level, int[] steps, IntArrayList firsts) {
    firsts.clear();
    long next = Long.MAX_VALUE;
    for (int i = 0; i < values.length; i++) {
      StepFunction value = values[i];
      while (steps[i] < value.size() && valueOf(value, steps[i]) <= level) {
        steps[i]++;
      }
      if (steps[i] == value.size() && !greatest) {
        return level;
      }
      if (steps[i] < value.size()) {
        next = Math.min(next, valueOf(value, steps[i]));
        if (steps[i] > 0) {
          int state = value.start(rising ? steps[i] : value.size() - steps[i]);
          firsts.add(order.events().event(value.process(), state));
        }
      }
    }
    return firsts.isEmpty() ? level : next;
  }

  private long valueOf(StepFunction value, int passed) {
    return value.value(rising ? passed : value.size() - 1 - passed);
  }

  /** The latest event in the past of all of these, or if it falls the earliest in their future. */
  private int nearestCommon(GroupClocks clocks, IntArrayList firsts) {
    Events events = order.events();
    int[] states = new int[processes.length];
    Arrays.fill(states, rising ? Integer.MAX_VALUE : 0);
    for (int i = 0; i < firsts.size(); i++) {
      int member = Arrays.binarySearch(processes, events.processOf(firsts.getInt(i)));
      int state = events.numberOf(firsts.getInt(i));
      for (int other = 0; other < states.length; other++) {
        states[other] =
            rising
                ? Math.min(states[other], clocks.least(member, state, other))
                : Math.max(states[other], clocks.greatest(member, state - 1, other) + 1);
      }
    }
    IntArrayList common = new IntArrayList(states.length);
    for (int member = 0; member < states.length; member++) {
      if (states[member] > 0 && states[member] <= events.countOf(processes[member])) {
        common.add(events.event(processes[member], states[member]));
      }
    }
    return common.isEmpty() ? NONE : furthest(common);
  }

  private int furthest(IntArrayList events) {
    int[] ranks = order.ranks();
    int best = events.getInt(0);
    for (int i = 1; i < events.size(); i++) {
      int event = events.getInt(i);
      best = ranks[event] > ranks[best] == rising ? event : best;
    }
    return best;
  }

  /** Adds the staircase's steps to the changes, and returns its value at the empty cut. */
  static long addTo(EventChanges changes, Staircase staircase) {
    long[] levels = staircase.levels();
    for (int step = 1; step < levels.length; step++) {
      long height = levels[step] - levels[step - 1];
      changes.add(staircase.events()[step - 1], staircase.rising() ? height : -height);
    }
    return staircase.rising() ? levels[0] : levels[levels.length - 1];
  }
}
