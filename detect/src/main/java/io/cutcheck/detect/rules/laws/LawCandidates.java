package io.cutcheck.detect.rules.laws;

import io.cutcheck.detect.formula.ComparisonRewriter;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Relation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Picks the sums of a formula on which induction is worth trying: the difference of a comparison's
 * sides, or a sum inside a comparison that has nothing else, as in {@code abs(sum) > 0}. It goes by
 * their values at three cuts, so that most thresholds cost next to nothing. A sum is tried if it
 * has one value at all three, if the least change would turn its comparison, as in a law that is
 * broken, or if it has many products. Any choice is sound.
 */
final class LawCandidates {

  /**
   * @param place the comparison whose sides differ by the sum, or else the sum as it was found
   * @param sum has no messages in flight among its addends
   * @param first its value at the empty cut
   * @param wantsLinearForm it has a product for each of many keys, so that a linear form would help
   *     even if it is no constant
   */
  record Candidate(Object place, Term sum, long first, boolean wantsLinearForm) {}

  private static final int LEAST_PRODUCTS = 32;
  private static final int WORK_PER_PART = 4;

  private final PlanningContext context;
  private final FormulaEvaluator atStart;
  private final List<FormulaEvaluator> later = new ArrayList<>(2);
  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<Candidate> found = new ArrayList<>();
  private long charged;

  private LawCandidates(PlanningContext context) {
    EventOrder order = context.wholeRun();
    this.context = context;
    this.atStart = new FormulaEvaluator(context.trace(), order.least());
  }

  /** Finding the middle of the run takes a search in each process, which most formulas spare. */
  private List<FormulaEvaluator> later() {
    if (later.isEmpty()) {
      EventOrder order = context.wholeRun();
      later.add(new FormulaEvaluator(context.trace(), order.cutAt(order.openCount() / 2)));
      later.add(new FormulaEvaluator(context.trace(), order.greatest()));
    }
    return later;
  }

  /** None if an end of the run settles the question. */
  static List<Candidate> in(Formula formula, Modality modality, PlanningContext context) {
    LawCandidates candidates = new LawCandidates(context);
    candidates.search(formula, false);
    boolean settled =
        candidates.found.isEmpty()
            || candidates.atStart.isTrue(formula)
            || modality == Modality.DEFINITELY && candidates.later().getLast().isTrue(formula);
    candidates.chargeEvaluations();
    return settled ? List.of() : candidates.found;
  }

  /** {@code onEdge}: the part is inside a comparison that the least change may turn. */
  private void search(Object part, boolean onEdge) {
    context.meter().charge(WORK_PER_PART);
    // There may be one comparison for each pair of processes, and most are not worth remembering.
    if (isOfLocals(part) || !visited.add(part)) {
      return;
    }
    switch (part) {
      case Formula.Compare compare -> searchComparison(compare, onEdge);
      case Term.Sum sum when sum.addends().size() > 1 ->
          consider(sum, sum, TermFactory.ZERO, onEdge);
      default -> Subformulas.of(part).forEach(inner -> search(inner, onEdge));
    }
  }

  private static boolean isOfLocals(Object part) {
    return switch (part) {
      case StepFunction _, Term.Constant _ -> true;
      case Term.Product(Term left, Term right) ->
          left instanceof StepFunction && right instanceof StepFunction;
      case Formula.Compare(_, Term left, Term.Constant _) -> isOfLocals(left);
      case Formula formula -> ComparisonRewriter.isPlain(formula);
      default -> false;
    };
  }

  private void searchComparison(Formula.Compare compare, boolean onEdge) {
    List<Term> varying = varyingAddends(compare.left(), compare.right());
    if (varying.size() > 1) {
      boolean twoLocals = varying.size() == 2 && areLocal(varying);
      if (!twoLocals) {
        consider(compare, compare.left(), compare.right(), onEdge || isOnEdge(compare));
      }
    } else if (!varying.isEmpty() && !Linearizer.isLinear(varying.getFirst())) {
      search(varying.getFirst(), onEdge || isOnEdge(compare));
    }
  }

  private boolean isOnEdge(Formula.Compare compare) {
    double gap = (double) atStart.valueOf(compare.left()) - atStart.valueOf(compare.right());
    boolean onEdge =
        gap == 0 && compare.relation() == Relation.NOT_EQUAL
            || Math.abs(gap) <= 1
                && Lists.any(later(), cut -> cut.isTrue(compare) != atStart.isTrue(compare));
    chargeEvaluations();
    return onEdge;
  }

  private void consider(Object place, Term left, Term right, boolean onEdge) {
    List<Term> addends = varyingAddends(left, right);
    // Functions of different processes can't cancel, so such a sum is of use only for a witness.
    if (!onEdge && areLocal(addends)
        || Lists.any(addends, LawCandidates::isWideExtreme)
        || !context.terms().areModest(left, right)) {
      return;
    }
    long first = atStart.valueOf(left) - atStart.valueOf(right);
    boolean many = hasManyProducts(addends, place);
    boolean promising =
        many
            || onEdge
            || Lists.all(later(), cut -> cut.valueOf(left) - cut.valueOf(right) == first);
    chargeEvaluations();
    if (promising) {
      Term sum = context.linearizer().withoutMessages(context.terms().minus(left, right));
      if (onEdge
          || sum instanceof Term.Constant
          || !areLocal(varyingAddends(sum, TermFactory.ZERO))) {
        found.add(new Candidate(place, sum, first, many));
      }
    }
  }

  /** A product for each process is left to the rules that split into cases. */
  private boolean hasManyProducts(List<Term> addends, Object place) {
    long products =
        addends.stream()
            .filter(addend -> addend instanceof Term.Choice || addend instanceof Term.Product)
            .count();
    return products > LEAST_PRODUCTS
        && (products > context.trace().processNames().size()
            || products > context.processesOf(place).length);
  }

  /** What an event does to it depends on too many others. */
  private static boolean isWideExtreme(Term addend) {
    return addend instanceof Term.Extreme it
        && it.options().size() > EngineLimits.STAIRCASE_PROCESSES;
  }

  private static boolean areLocal(List<Term> addends) {
    return Lists.all(addends, StepFunction.class::isInstance);
  }

  private static List<Term> varyingAddends(Term left, Term right) {
    List<Term> varying = new ArrayList<>();
    for (Term side : List.of(left, right)) {
      if (!(side instanceof Term.Constant)) {
        TermFactory.addends(side).forEach(addend -> varying.add(addend.term()));
      }
    }
    return varying;
  }

  private void chargeEvaluations() {
    long work = atStart.work() + later.stream().mapToLong(FormulaEvaluator::work).sum();
    context.meter().charge(WORK_PER_PART * (work - charged));
    charged = work;
  }
}
