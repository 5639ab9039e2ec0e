package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Solves a goal that is true exactly where one of some cases is, and joins their derivations. */
final class CaseList {
  /** The disjunct names the case in the derivation. */
  private record Entry(Formula disjunct, Supplier<Goal> goal) {}

  private final PossiblyGoal whole;
  private final PlanningContext context;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Derivation.Case> refuted = new ArrayList<>();

  CaseList(PossiblyGoal whole, PlanningContext context) {
    this.whole = whole;
    this.context = context;
  }

  void add(Formula disjunct, Supplier<Goal> goal) {
    entries.add(new Entry(disjunct, goal));
  }

  Conclusion solve() {
    if (entries.isEmpty()) {
      return context.solve(whole.about(Formula.FALSE));
    }
    if (entries.size() == 1) {
      return context.solve(entries.getFirst().goal.get());
    }
    Conclusion.Open open = null;
    long wasted = 0;
    for (Entry entry : entries) {
      long before = context.meter().used();
      Conclusion conclusion = context.solve(entry.goal.get());
      if (conclusion instanceof Conclusion.Refuted(Derivation derivation)) {
        refuted.add(new Derivation.Case(context.processesOf(entry.disjunct), derivation));
      } else if (!(conclusion instanceof Conclusion.Open next)) {
        return conclusion;
      } else if (open == null) {
        int[] processes = context.processesOf(entry.disjunct);
        open = (Conclusion.Open) next.under(last -> withLast(new Derivation.Case(processes, last)));
      } else {
        open = Conclusion.open(whole.order(), whole.formula(), next.obstacle());
        wasted += context.meter().used() - before;
        if (wasted > context.stepsOfPasses(EngineLimits.PASSES_ON_OPEN_CASES)) {
          break;
        }
      }
    }
    return open != null ? open : Conclusion.refuted(together(refuted));
  }

  private Derivation withLast(Derivation.Case last) {
    return together(Stream.concat(refuted.stream(), Stream.of(last)).toList());
  }

  private static Derivation together(List<Derivation.Case> cases) {
    return new Derivation.Cases(cases, Derivation.BOUNDS);
  }
}
