package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.Restriction;
import io.cutcheck.verify.term.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds a sum over all cuts with a flow (weak duality; Picard 1976). A cut that has an arc's
 * {@code from} has its {@code to}, so moving an amount of weight from the first to the second
 * lowers no cut's total. Afterwards each process may pick its best state alone, and if even that
 * falls short, every cut does. An arc that the case does not imply is left out, which is always
 * safe.
 */
final class FlowBound {
  static final Flow NO_FLOW = new Flow(new int[0], new int[0], new long[0]);

  private final CutInterval box;
  private final Run run;
  private final ForbiddenStates slice;
  private final List<Term> conjuncts;
  private final Meter meter;
  private Map<List<Integer>, List<Term>> conjunctsByProcesses;

  FlowBound(CutInterval box, ForbiddenStates slice, List<Term> conjuncts, Meter meter) {
    this.box = box;
    this.run = box.run();
    this.slice = slice;
    this.conjuncts = conjuncts;
    this.meter = meter;
  }

  /** Whether the flow shows that no cut of the case meets the inequality with these weights. */
  boolean refutes(Inequality.Weights weights, Flow flow) {
    if (refutes(weights, flow, 1, 1)) {
      return true;
    }
    // The flow may have been found for a multiple of these weights, or a fraction.
    long weightUnit = flow.arcs() == 0 ? 1 : gcd(weights.ofEvent());
    long flowUnit = gcd(flow.amounts());
    return weightUnit > 1 && refutes(weights, flow, weightUnit, 1)
        || flowUnit > 1 && flowUnit != weightUnit && refutes(weights, flow, weightUnit, flowUnit);
  }

  private boolean refutes(Inequality.Weights weights, Flow flow, long times, long over) {
    meter.charge(run.events() / 2 + 10L * flow.arcs());
    long[] moved = weights.ofEvent().clone();
    for (int arc = 0; arc < flow.arcs(); arc++) {
      long amount = flow.amounts()[arc] / over;
      if (amount > 0 && implies(flow.from()[arc], flow.to()[arc])) {
        Inequality.add(moved, flow.from()[arc], times, -amount);
        Inequality.add(moved, flow.to()[arc], times, amount);
      }
    }
    long bound = weights.base();
    for (int process = 0; process < run.processes(); process++) {
      bound = Math.addExact(bound, best(process, moved));
    }
    return bound < 0;
  }

  /** The process's greatest total over the states that the case allows, of which it has one. */
  private long best(int process, long[] weights) {
    int first = run.first(process);
    long total = 0;
    long best = Long.MIN_VALUE;
    for (int state = 0; state <= box.upper()[process]; state++) {
      total = state == 0 ? 0 : Math.addExact(total, weights[first + state - 1]);
      if (total > best && state >= box.lower()[process] && slice.allows(process, state)) {
        best = total;
      }
    }
    return best;
  }

  private boolean implies(int from, int to) {
    return box.order().links(false).has(from, to)
        || slice.arrows(false).has(from, to)
        || followsFromPair(from, to);
  }

  /**
   * Whether a conjunct about just their two processes is false with one event and not the other.
   */
  private boolean followsFromPair(int from, int to) {
    int p = run.processOf(from);
    int q = run.processOf(to);
    List<Term> about = conjunctsByProcesses().get(List.of(Math.min(p, q), Math.max(p, q)));
    if (about == null) {
      return false;
    }
    int[] lower = box.lower().clone();
    int[] upper = box.upper().clone();
    lower[p] = Math.max(lower[p], run.number(from));
    upper[q] = Math.min(upper[q], run.number(to) - 1);
    meter.charge(run.processes() / 4);
    return lower[p] > upper[p]
        || lower[q] > upper[q]
        || about.stream().anyMatch(it -> Restriction.of(it, run, lower, upper, meter).max() == 0);
  }

  private Map<List<Integer>, List<Term>> conjunctsByProcesses() {
    if (conjunctsByProcesses == null) {
      conjunctsByProcesses = new HashMap<>();
      for (Term conjunct : conjuncts) {
        List<Integer> processes = RelevantEvents.processes(conjunct, box, meter);
        conjunctsByProcesses.computeIfAbsent(processes, _ -> new ArrayList<>()).add(conjunct);
      }
    }
    return conjunctsByProcesses;
  }

  private static long gcd(long[] values) {
    return Math.max(1, Arrays.stream(values).reduce(0, FlowBound::gcd));
  }

  private static long gcd(long a, long b) {
    return a == 1 ? 1 : b == 0 ? Math.absExact(a) : gcd(b, a % b);
  }
}
