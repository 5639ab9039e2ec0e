package io.cutcheck.detect.plan;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.linear.ClassifiedConjuncts;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.pair.Intervals;
import io.cutcheck.detect.pair.PairCondition;
import io.cutcheck.detect.pair.PairSolver;
import io.cutcheck.detect.plan.Finding.Open;
import io.cutcheck.detect.plan.Finding.Refuted;
import io.cutcheck.detect.plan.Finding.Witness;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Plans {@code possibly} on one order, for normalised formulas. It distributes over {@code or}; a
 * conjunction is narrowed by its linear parts, then decided on the slice of its regular parts.
 */
final class Possibly {
  private static final int MOST_PARTS_TRIED_ALONE = 8;
  private static final int MOST_SPLIT_CASES = 4096;
  private static final int LEAST_CASES_FOR_HULL = 3;

  /** On cases that stay open. With two such, only a witness could still spare the search. */
  private static final int MOST_PASSES_WASTED = 400;

  private static final int MOST_PASSES_ON_PIVOTS = 2_500;

  private final EventOrder order;
  private final Workbench bench;
  private final Map<Formula, Finding> partsAlone = new IdentityHashMap<>();

  /** For parts and cases: this planner, less the split by a pivot, which must not multiply. */
  private final Possibly plain;

  private int passesOnPivots;

  Possibly(EventOrder order, Workbench bench) {
    this(order, bench, true);
  }

  private Possibly(EventOrder order, Workbench bench, boolean pivots) {
    this.order = order;
    this.bench = bench;
    this.plain = pivots ? new Possibly(order, bench, false) : this;
  }

  /** As {@link #find}, but first tries what follows from the formula. */
  Finding findFromTheTop(Formula formula) {
    for (Weaker.Way way : Weaker.Way.values()) {
      Formula weaker = new Weaker(way, bench).of(formula);
      if (weaker != formula && settles(find(weaker), formula) instanceof Finding finding) {
        return finding;
      }
    }
    Finding finding = find(formula);
    if (finding instanceof Open(EventOrder within, Formula left, _) && !bench.isSpent()) {
      Formula simpler = Spans.simplify(within, bench, left);
      Finding again = simpler == left ? finding : new Possibly(within, bench).find(simpler);
      return again instanceof Open ? finding : again.by(Method.SPAN);
    }
    return finding;
  }

  /** The finding for a weaker formula if it does for this one too, or else null. */
  private Finding settles(Finding weaker, Formula formula) {
    return weaker instanceof Refuted
            || weaker instanceof Witness witness && bench.isTrue(formula, witness.cut())
        ? weaker
        : null;
  }

  Finding find(Formula formula) {
    if (formula instanceof Formula.Truth(boolean value)) {
      return value ? Finding.witness(Method.BOUNDS, order.least()) : Finding.refuted(Method.BOUNDS);
    }
    Cases cases = new Cases(formula, bench);
    List<Supplier<Finding>> attempts = new ArrayList<>();
    if (!cases.single.isEmpty()) {
      attempts.add(() -> anyInterval(cases.single));
    }
    if (cases.twoSided.size() > 1) {
      attempts.add(() -> pairs(cases.twoSided, () -> bench.formulas.any(cases.twoSidedFormulas)));
    } else {
      cases.others.addAll(0, cases.twoSidedFormulas);
    }
    if (cases.others.size() > MOST_PARTS_TRIED_ALONE
        && cases.guardsOfOthers() instanceof List<PairCondition> guards
        && pairs(guards, () -> formula) instanceof Refuted refuted) {
      attempts.add(() -> refuted);
      cases.others.clear();
    }
    Set<Formula> sums = new HashSet<>(); // an aggregate may give the same sum for many members
    for (Formula conjunction : cases.others) {
      if (!isPlainSum(conjunction) || sums.add(conjunction)) {
        attempts.add(() -> conjunction(conjunction));
      }
    }
    return anyOf(attempts, formula);
  }

  private static boolean isPlainSum(Formula formula) {
    return formula instanceof Formula.Compare(_, Term.Sum sum, Term.Constant _)
        && sum.addends().stream().allMatch(Linearizer::isLinear);
  }

  /** The finding for a formula that is true exactly where one of the attempted cases is. */
  private Finding anyOf(List<Supplier<Finding>> attempts, Formula whole) {
    Set<Method> methods = EnumSet.noneOf(Method.class);
    Open open = null;
    int wasted = 0;
    for (Supplier<Finding> attempt : attempts) {
      if (bench.isSpent()) {
        return new Open(order, whole, "it has too many separate cases");
      }
      if (wasted > MOST_PASSES_WASTED) {
        return new Open(order, whole, open.obstacle());
      }
      int before = bench.spent();
      switch (attempt.get()) {
        case Witness witness -> {
          return witness;
        }
        case Refuted refuted -> methods.addAll(refuted.methods());
        case Open next -> {
          wasted += open == null ? 0 : bench.spent() - before;
          open = open == null ? next : new Open(order, whole, open.obstacle());
        }
      }
    }
    return open != null
        ? open
        : methods.isEmpty() ? Finding.refuted(Method.BOUNDS) : new Refuted(methods);
  }

  private Finding anyInterval(List<Formula> conditions) {
    Intervals intervals = new Intervals(order);
    conditions.forEach(intervals::add);
    return Finding.of(Method.LOCAL, intervals.earliestCut());
  }

  private Finding pairs(List<PairCondition> cases, Supplier<Formula> whole) {
    bench.spend(2);
    return switch (new PairSolver(order, bench.formulas).find(cases)) {
      case PairSolver.Found(int[] cut) -> Finding.witness(Method.PAIR, cut);
      case PairSolver.Absent.BY_CHAIN -> Finding.refuted(Method.CHAIN);
      case PairSolver.Absent.BY_SWEEP -> Finding.refuted(Method.PAIR);
      case PairSolver.Absent.NOT_KNOWN ->
          new Open(order, whole.get(), "it relates values of which too many can occur at once");
    };
  }

  private Finding conjunction(Formula formula) {
    if (formula instanceof Formula.Truth) {
      return find(formula);
    }
    ClassifiedConjuncts conjunction =
        new ClassifiedConjuncts(FormulaFactory.conjuncts(formula), order, bench.linears);
    int[] least = order.least();
    if (conjunction.hasLinearParts()) {
      bench.spend(1);
      Optional<int[]> cut = conjunction.leastCut();
      if (cut.isEmpty() || bench.isTrue(formula, cut.get())) {
        return Finding.of(Method.LINEAR, cut);
      }
      least = cut.get();
    }
    Optional<PairCondition> twoSided = PairCondition.of(formula, bench.formulas, bench.linears);
    if (twoSided.isPresent()) {
      return pairs(List.of(twoSided.get()), () -> formula);
    }
    if (conjunction.hasPostLinearParts()) {
      bench.spend(1);
      Optional<int[]> cut = conjunction.greatestCut();
      if (cut.isEmpty() || bench.isTrue(formula, cut.get())) {
        return Finding.of(Method.LINEAR, cut);
      }
    }
    return formula instanceof Formula.Compare comparison
        ? byPivot(formula, List.of(formula))
            .orElseGet(() -> new Comparisons(order, bench, this).find(comparison))
        : severalParts(formula, conjunction, least);
  }

  private Finding severalParts(Formula formula, ClassifiedConjuncts conjunction, int[] least) {
    List<Formula> parts = conjunction.irregularParts();
    Optional<Finding> settled = plain.byOnePart(formula, parts).or(() -> byPivot(formula, parts));
    if (settled.isPresent()) {
      return settled.get();
    }
    if (conjunction.hasRegularParts()) {
      bench.spend(Workbench.PASSES_PER_SLICE);
      EventOrder slice = conjunction.slice(least).orElseThrow();
      return new Possibly(slice, bench, false).find(bench.formulas.all(parts)).by(Method.SLICE);
    }
    int place = Cases.smallestDisjunction(parts);
    if (place < 0 || Cases.products(parts) > MOST_SPLIT_CASES) {
      return Blends.find(order, bench, parts)
          .orElse(
              new Open(
                  order, formula, "it joins several conditions that are not regular with \"and\""));
    }
    if (withinHull(formula, parts, place) instanceof Finding finding) {
      return finding;
    }
    List<Supplier<Finding>> attempts = new ArrayList<>();
    Cases.split(parts, place, bench.formulas).forEach(choice -> attempts.add(() -> find(choice)));
    return anyOf(attempts, formula);
  }

  /** Gives up at the first case that stays open, as the others are like it. */
  private Optional<Finding> byPivot(Formula formula, List<Formula> parts) {
    Pivot pivot =
        plain == this || passesOnPivots > MOST_PASSES_ON_PIVOTS
            ? null
            : Pivot.of(formula, parts, bench).orElse(null);
    if (pivot == null) {
      return Optional.empty();
    }
    Set<Method> methods = EnumSet.of(Method.PIVOT);
    for (int number = 0; number < pivot.cases(); number++) {
      int before = bench.spent();
      Formula near = pivot.inCase(number);
      Finding finding = plain.find(near);
      if (finding instanceof Witness && settles(finding, formula) == null) {
        finding = plain.find(bench.formulas.and(near, bench.formulas.all(pivot.aside())));
      }
      passesOnPivots += bench.spent() - before;
      if (!(finding instanceof Refuted refuted) || passesOnPivots > MOST_PASSES_ON_PIVOTS) {
        return Optional.of(finding.by(Method.PIVOT)).filter(Witness.class::isInstance);
      }
      methods.addAll(refuted.methods());
    }
    return Optional.of(new Refuted(methods));
  }

  /**
   * Before a wide disjunction is split, tries the other parts on the stretch of the run in which it
   * can be true: "once any process has..." then costs one slice, not one for each. May be null.
   */
  private Finding withinHull(Formula whole, List<Formula> parts, int place) {
    List<Formula> choices = FormulaFactory.disjuncts(parts.get(place));
    if (choices.size() < LEAST_CASES_FOR_HULL || !isUnionOfIntervals(parts.get(place))) {
      return null;
    }
    Intervals intervals = new Intervals(order);
    choices.forEach(intervals::add);
    bench.spend(Workbench.PASSES_PER_SLICE);
    Optional<EventOrder> hull = order.slice(intervals.hull());
    if (hull.isEmpty()) {
      return Finding.refuted(Method.LOCAL);
    }
    List<Formula> others = new ArrayList<>(parts);
    others.remove(place);
    return hull.get().openCount() == order.openCount()
        ? null
        : settles(
            new Possibly(hull.get(), bench, false)
                .find(bench.formulas.all(others))
                .by(Method.SLICE),
            whole);
  }

  /** A part that is never true refutes the whole, and a part's witness may do for the whole. */
  private Optional<Finding> byOnePart(Formula whole, List<Formula> parts) {
    List<Formula> weaker =
        new ArrayList<>(parts.subList(0, Math.min(parts.size(), MOST_PARTS_TRIED_ALONE)));
    List<Formula> intervals = weaker.stream().filter(Possibly::isUnionOfIntervals).toList();
    for (int i = 0; i < intervals.size() && FormulaFactory.conjuncts(whole).size() > 2; i++) {
      for (Formula other : intervals.subList(0, i)) {
        weaker.add(bench.formulas.and(other, intervals.get(i)));
      }
    }
    for (Formula part : weaker) {
      Finding finding = partsAlone.get(part);
      if (finding == null) {
        finding = find(part);
        partsAlone.put(part, finding);
      }
      if (settles(finding, whole) != null) {
        return Optional.of(finding);
      }
    }
    return Optional.empty();
  }

  private static boolean isUnionOfIntervals(Formula formula) {
    return FormulaFactory.disjuncts(formula).stream().allMatch(Intervals::canHold);
  }
}
