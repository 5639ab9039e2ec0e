package io.cutcheck.detect.rules.text;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.plan.SymbolicGoal;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Renaming;
import io.cutcheck.query.Span;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * {@code possibly a or b} is {@code possibly a} or {@code possibly b}. Splitting before anything is
 * written out lets each operand have its own rule, such as a join. It costs one binding for each
 * operand, so a long list of them is left whole. So are operands with the same aggregates, such as
 * {@code a > b or a < b}.
 */
public final class AlternativesRule implements Rule<SymbolicGoal> {
  @Override
  public Optional<Conclusion> apply(SymbolicGoal goal, PlanningContext context) {
    if (goal.modality() != Modality.POSSIBLY
        || !(goal.predicate() instanceof Expr.Or)
        || !(goal.written() instanceof Expr.Or(List<Expr> operands, Span span))
        || operands.size() > EngineLimits.ALTERNATIVES
        || operands.stream()
                .map(it -> aggregatesIn(it).collect(Collectors.toSet()))
                .distinct()
                .count()
            == 1) {
      return Optional.empty();
    }
    List<Conclusion> conclusions = new ArrayList<>();
    List<Expr> undecided = new ArrayList<>();
    Conclusion rest = Conclusion.refuted(Derivation.BOUNDS);
    for (Expr operand : operands) {
      Conclusion conclusion = context.solve(goal.about(operand));
      if (conclusion instanceof Conclusion.Witness) {
        return Optional.of(conclusion);
      }
      conclusions.add(conclusion);
      if (!(conclusion instanceof Conclusion.Refuted)) {
        undecided.add(operand);
        rest = conclusion;
      }
    }
    if (conclusions.contains(new Conclusion.TooLarge())) {
      return Optional.of(new Conclusion.TooLarge());
    }
    if (undecided.size() > 1) {
      rest = WriteOutRule.forSearch(goal.about(new Expr.Or(undecided, span)), context, rest);
    }
    return Optional.of(rest.under(searched -> together(conclusions, searched)));
  }

  private static Derivation together(List<Conclusion> conclusions, Derivation searched) {
    return new Derivation.Alternatives(
        conclusions.stream()
            .map(it -> it instanceof Conclusion.Refuted refuted ? refuted.derivation() : searched)
            .toList());
  }

  private static Stream<Object> aggregatesIn(Expr expr) {
    return expr instanceof Expr.Aggregate
        ? Stream.of(Renaming.shape(expr))
        : expr.children().stream().flatMap(AlternativesRule::aggregatesIn);
  }
}
