package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.CheckerLimitReached;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.NearbyEvaluator;
import io.cutcheck.verify.term.RelevantEvents;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Looks for a way to the full cut through false cuts (Cooper and Marzullo 1991). Only the order of
 * the events that can change the term matters, so a step is one of those, with whatever others it
 * needs, and a set of them stands for its least cut.
 */
final class AvoidanceSearch {
  /** In array entries; a cut counts as its processes and some overhead. */
  private static final long MAX_STORED = 32_000_000;

  private AvoidanceSearch() {}

  static boolean canAvoid(GroundTerm term, CutInterval whole, Meter meter) {
    HappenedBefore order = whole.order();
    Run run = order.run();
    RelevantEvents changes = new RelevantEvents(term, whole, meter);
    BitSet relevant = changes.asSet();
    int[] processes = changes.processes();
    NearbyEvaluator evaluator = new NearbyEvaluator(term, run, meter);
    Set<IntArrayList> seen = new HashSet<>();
    Deque<int[]> open = new ArrayDeque<>();
    open.push(whole.lower());
    while (!open.isEmpty()) {
      int[] cut = open.pop();
      if (evaluator.isTrue(cut)) {
        continue;
      }
      // As far as each process can go without an event that matters.
      int[] limit = whole.upper().clone();
      IntArrayList steps = new IntArrayList();
      for (int process : processes) {
        int event = relevant.nextSetBit(run.first(process) + cut[process]);
        if (event >= 0 && run.processOf(event) == process) {
          limit[process] = run.number(event) - 1;
          steps.add(event);
        }
      }
      if (steps.isEmpty()) {
        return true;
      }
      for (int event : steps) {
        limit[run.processOf(event)]++;
        Optional<CutInterval> next = new CutInterval(order, cut, limit).with(meter, event);
        limit[run.processOf(event)]--;
        if (next.isPresent() && seen.add(statesOf(processes, next.get().lower()))) {
          open.push(next.get().lower());
        }
      }
      if (seen.size() * (processes.length + 24L) + (long) open.size() * cut.length > MAX_STORED) {
        throw new CheckerLimitReached("there are too many schedules for the checker to try");
      }
    }
    return false;
  }

  /** These processes' states tell which relevant events a cut has. */
  private static IntArrayList statesOf(int[] processes, int[] cut) {
    int[] states = new int[processes.length];
    Arrays.setAll(states, i -> cut[processes[i]]);
    return IntArrayList.wrap(states);
  }
}
