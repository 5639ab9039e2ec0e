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
  /** The disjunct names the case in the derivation. It is null for the many that go unnamed. */
  private record Entry(Formula disjunct, Supplier<Goal> goal) {}

  private final PossiblyGoal whole;
  private final PlanningContext context;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Derivation.Case> refuted = new ArrayList<>();
  private Derivation rest;

  CaseList(PossiblyGoal whole, PlanningContext context) {
    this.whole = whole;
    this.context = context;
  }

  void add(Formula disjunct, Supplier<Goal> goal) {
    entries.add(new Entry(disjunct, goal));
  }

  /** Adds the pair conditions, which are too many to name. */
  void addRest(PairGoal pairs) {
    entries.add(new Entry(null, () -> pairs));
  }

  void addRefutedRest(Derivation ofPairs) {
    rest = rest == null ? ofPairs : Derivation.PAIR_SWEEP;
  }

  Conclusion solve() {
    if (entries.isEmpty() && rest == null) {
      return context.solve(whole.about(Formula.FALSE));
    }
    if (entries.size() == 1 && rest == null) {
      return context.solve(entries.getFirst().goal.get());
    }
    Conclusion.Open open = null;
    long wasted = 0;
    for (Entry entry : entries) {
      long before = context.meter().used();
      Conclusion conclusion = context.solve(entry.goal.get());
      if (conclusion instanceof Conclusion.Refuted(Derivation derivation)) {
        record(entry, derivation);
      } else if (!(conclusion instanceof Conclusion.Open next)) {
        return conclusion;
      } else if (open == null && entry.disjunct != null) {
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

  private void record(Entry entry, Derivation derivation) {
    if (entry.disjunct == null) {
      addRefutedRest(derivation);
    } else {
      refuted.add(new Derivation.Case(context.processesOf(entry.disjunct), derivation));
    }
  }

  private Derivation withLast(Derivation.Case last) {
    return together(Stream.concat(refuted.stream(), Stream.of(last)).toList());
  }

  private Derivation together(List<Derivation.Case> cases) {
    Derivation others = rest == null ? Derivation.BOUNDS : rest;
    return cases.isEmpty() ? others : new Derivation.Cases(cases, others);
  }
}
