package io.cutcheck.verify.rules;

import io.cutcheck.query.proof.Flow;
import io.cutcheck.query.proof.Gate;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.Effort;
import io.cutcheck.verify.term.Logic;
import io.cutcheck.verify.term.Term;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Settles claims about all cuts or all schedules. An answer never depends on the flows, only
 * whether there is one before the effort is spent. The events that flows and gates name must exist.
 */
public final class Rules {
  /** Each try costs a pass over the run. */
  private static final int MAX_BANDS = 16;

  private final Order order;
  private final Run run;
  private final List<Flow> flows;
  private final Effort effort;

  public Rules(Order order, List<Flow> flows, Effort effort) {
    this.order = order;
    this.run = order.run();
    this.flows = flows;
    this.effort = effort;
  }

  /** A consistent cut at which the term is true, or nothing if there is none. */
  public Optional<int[]> trueCut(Term term) {
    return new Refutation(flows, effort).counterexample(term, Box.whole(order));
  }

  /** Whether every schedule passes a cut at which the term is true, found without a gate. */
  public boolean isUnavoidable(Term term) {
    return term.disjuncts().stream()
            .limit(MAX_BANDS)
            .anyMatch(it -> Crossing.isForced(it, run, effort))
        || !ScheduleSearch.canAvoid(term, order, effort);
  }

  /**
   * Why the gate does not force the term, or nothing if it does. When each entry happens strictly
   * before each exit, any schedule is inside the gate just after the last of the entries (Garg and
   * Waldecker 1996).
   */
  public Optional<String> gateFault(Term term, Gate gate) {
    for (int exit : gate.before()) {
      int[] past = Box.whole(order).with(effort, exit).orElseThrow().lower();
      for (int entry : gate.after()) {
        if (entry == exit || !run.isIn(entry, past)) {
          return Optional.of(
              "a schedule can miss the gate: %s need not come before %s"
                  .formatted(run.describe(entry), run.describe(exit)));
        }
      }
    }
    Box inside =
        Box.whole(order)
            .with(effort, new IntArrayList(gate.after()).toIntArray())
            .flatMap(box -> box.without(effort, new IntArrayList(gate.before()).toIntArray()))
            .orElseThrow();
    Term untrue = new Logic(effort).not(inside.restrict(term, effort));
    return new Refutation(flows, effort)
        .counterexample(untrue, inside)
        .map(cut -> "the predicate is false inside the gate, at " + run.describe(cut));
  }
}
