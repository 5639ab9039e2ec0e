package io.cutcheck.detect.rules.text;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.SymbolicGoal;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Knows the peaks on which a climb would spend most of its time in vain: counts over many processes
 * that no flow takes, and that have very many members, or several that are true at once. Elsewhere
 * joins and bounds do better than windows, and so does factoring on a count of all pairs. A sum of
 * conditional values is like a count.
 */
public final class WideCounts {
  private static final String OBSTACLE = "it is a count for the windows";
  private static final int SAMPLES = 3;
  private static final int SEVERAL = 2;
  private static final int ADDENDS_PER_PROCESS = 8;

  private WideCounts() {}

  /** The goal compares the value, which has been written out as the term, with a number. */
  static Optional<Conclusion> leftToWindows(
      SymbolicGoal goal, Expr value, Term term, PlanningContext context) {
    if (goal.climb() != SymbolicGoal.Climb.BEFORE_WINDOWS
        || !(goal.written() instanceof Expr.Comparison(var relation, _, var limit, _))
        || !(limit instanceof Expr.IntegerLiteral number)
        || !(value instanceof Expr.Aggregate count)
        || !(term instanceof Term.Sum sum)
        || !(count.fold() == Expr.Fold.COUNT || isConditional(sum, context))
        || isOfManyPairs(count, sum, context)
        || !(isLong(sum, context)
            || number.value() >= SEVERAL
            || hasSeveralAtOnce(sum, goal, context))
        || !Subformulas.isWide(sum, context.trace())) {
      return Optional.empty();
    }
    Formula passes = new Formula.Compare(relation, sum, new Term.Constant(number.value()));
    return Optional.of(Conclusion.open(goal.order(), passes, OBSTACLE));
  }

  /** The peak's expression as it has been written out, if it was left to the windows here. */
  public static Optional<Term> termOf(Conclusion conclusion) {
    return conclusion instanceof Conclusion.Open(_, Formula.Compare passes, String obstacle, _)
            && OBSTACLE.equals(obstacle)
        ? Optional.of(passes.left())
        : Optional.empty();
  }

  private static boolean isLong(Term.Sum sum, PlanningContext context) {
    return sum.addends().size() > ADDENDS_PER_PROCESS * context.trace().processNames().size();
  }

  private static boolean isConditional(Term.Sum sum, PlanningContext context) {
    return (isLong(sum, context)
            || Lists.any(sum.addends(), it -> it.term() instanceof Term.Choice))
        && !Lists.any(sum.addends(), it -> it.term() instanceof Term.Extreme);
  }

  private static boolean isOfManyPairs(
      Expr.Aggregate count, Term.Sum sum, PlanningContext context) {
    return isLong(sum, context)
        && Lists.all(
            count.clauses(),
            it ->
                it.domain() instanceof Expr.Domain.Processes
                    || it.domain() instanceof Expr.Domain.ProcessPairs);
  }

  private static boolean hasSeveralAtOnce(Term sum, SymbolicGoal goal, PlanningContext context) {
    long events = goal.order().openCount();
    return IntStream.rangeClosed(1, SAMPLES)
        .mapToObj(it -> goal.order().cutAt((int) (events * it / (SAMPLES + 1))))
        .anyMatch(cut -> new FormulaEvaluator(context.trace(), cut).valueOf(sum) >= SEVERAL);
  }
}
