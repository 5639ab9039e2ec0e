package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.query.proof.Gate;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.Term;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Settles claims about all cuts or all schedules. An answer never depends on the flows, only
 * whether there is one before the steps run out. The events that flows and gates name must exist.
 */
public final class GroundChecker {
  /** Each try costs a pass over the run. */
  private static final int MAX_BANDS = 16;

  private final HappenedBefore order;
  private final Run run;
  private final List<Flow> flows;
  private final Meter meter;

  public GroundChecker(HappenedBefore order, List<Flow> flows, Meter meter) {
    this.order = order;
    this.run = order.run();
    this.flows = flows;
    this.meter = meter;
  }

  /** A consistent cut at which the term is true, or nothing if there is none. */
  public Optional<int[]> trueCut(Term term) {
    return new Refuter(flows, meter).counterexample(term, CutInterval.whole(order));
  }

  /** Whether every schedule passes a cut at which the term is true. The gates must be faultless. */
  public boolean isUnavoidable(Term term, List<Gate> gates) {
    List<Term> goals = new ArrayList<>();
    term.disjuncts().stream()
        .limit(MAX_BANDS)
        .forEach(it -> IntermediateValueRule.goal(it, run, meter).ifPresent(goals::add));
    goals.add(term);
    List<CutInterval> passed = new ArrayList<>();
    passed.add(new CutInterval(order, run.fullCut(), run.fullCut()));
    gates.forEach(gate -> passed.add(inside(gate)));
    return passed.stream()
            .anyMatch(box -> goals.stream().anyMatch(goal -> isTrueThroughout(goal, box)))
        || !AvoidanceSearch.canAvoid(term, order, meter);
  }

  /**
   * Why a schedule might miss the gate. When each entry happens strictly before each exit, any
   * schedule is inside it just after the last of the entries (Garg and Waldecker 1996).
   */
  public Optional<String> gateFault(Gate gate) {
    for (int exit : gate.before()) {
      int[] past = CutInterval.whole(order).with(meter, exit).orElseThrow().lower();
      for (int entry : gate.after()) {
        if (entry == exit || !run.isIn(entry, past)) {
          return Optional.of(
              "a schedule can miss the proof's gate: %s need not come before %s"
                  .formatted(run.describe(entry), run.describe(exit)));
        }
      }
    }
    return Optional.empty();
  }

  private CutInterval inside(Gate gate) {
    return CutInterval.whole(order)
        .with(meter, new IntArrayList(gate.after()).toIntArray())
        .flatMap(box -> box.without(meter, new IntArrayList(gate.before()).toIntArray()))
        .orElseThrow();
  }

  private boolean isTrueThroughout(Term term, CutInterval box) {
    Term untrue = new TermBuilder(meter).not(box.restrict(term, meter));
    return new Refuter(flows, meter).counterexample(untrue, box).isEmpty();
  }
}
