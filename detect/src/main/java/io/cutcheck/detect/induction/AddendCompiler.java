package io.cutcheck.detect.induction;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.Operation;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.range.Range;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns one addend at a time into a tree of {@link ChangeNode}s. A step function that is only
 * compared with a number, if need be through maxima and choices, keeps just the steps that cross
 * that number. So a record of a log sees two steps of the watermark that passes it, not thousands.
 */
final class AddendCompiler {
  /** An addend has too many parts or cases, or too many products fail to cancel. */
  static final class TooHard extends RuntimeException {
    TooHard() {
      super(null, null, false, false);
    }
  }

  final List<ChangeNode> cells = new ArrayList<>();

  /** Each comes after its operands. */
  final List<ChangeNode> operators = new ArrayList<>();

  private final Linearizer linearizer;
  private final Crossings crossings;

  AddendCompiler(Linearizer linearizer, Crossings crossings) {
    this.linearizer = linearizer;
    this.crossings = crossings;
  }

  /** Forgets the addend before, and returns the root of this one times the others. */
  ChangeNode compile(Term addend, List<Term> multipliers) {
    cells.clear();
    operators.clear();
    ChangeNode root = term(addend, null);
    for (Term multiplier : multipliers) {
      root = add(Operation.PRODUCT, term(multiplier, null), root);
    }
    return root;
  }

  /** Unless the threshold is null, the node need only be on the same side of it as the term. */
  private ChangeNode term(Term term, Term.Constant threshold) {
    return switch (term) {
      case StepFunction steps -> {
        cells.add(
            new ChangeNode(threshold == null ? steps : crossings.of(steps, threshold.value())));
        yield cells.getLast();
      }
      case Term.Constant(long value) -> ChangeNode.of(value);
      case Term.Choice(Formula condition, Term then, Term otherwise) ->
          choice(formula(condition), term(then, threshold), term(otherwise, threshold));
      case Term.Extreme extreme -> extreme(extreme, threshold);
      case Term.Sum sum -> sum(sum, threshold);
      case InFlightSum flight -> term(linearizer.withoutMessages(flight), threshold);
      case Term.Product(Term left, Term right) ->
          add(Operation.PRODUCT, term(left, null), term(right, null));
      case Term.Quotient(Term dividend, long divisor) ->
          add(Operation.QUOTIENT, term(dividend, null), ChangeNode.of(divisor));
      case Term.Remainder(Term dividend, long divisor) ->
          add(Operation.REMAINDER, term(dividend, null), ChangeNode.of(divisor));
    };
  }

  private ChangeNode formula(Formula formula) {
    return switch (formula) {
      case Formula.Local(StepFunction holds) -> term(holds, null);
      case Formula.Compare compare -> compare(compare);
      case Formula.All(List<Formula> parts) -> fold(Operation.LEAST, parts);
      case Formula.Any(List<Formula> parts) -> fold(Operation.GREATEST, parts);
      case Formula.Truth(boolean value) -> ChangeNode.of(value ? 1 : 0);
    };
  }

  private ChangeNode fold(Operation operator, List<Formula> parts) {
    ChangeNode result = formula(parts.getFirst());
    for (int part = 1; part < parts.size(); part++) {
      result = add(operator, result, formula(parts.get(part)));
    }
    return result;
  }

  private ChangeNode compare(Formula.Compare compare) {
    ChangeNode left = term(compare.left(), compare.right() instanceof Term.Constant it ? it : null);
    ChangeNode right =
        term(compare.right(), compare.left() instanceof Term.Constant it ? it : null);
    Operation test = Operation.of(compare.relation());
    return test.putsGreaterFirst() ? add(test.exchanged(), right, left) : add(test, left, right);
  }

  private ChangeNode sum(Term.Sum sum, Term.Constant threshold) {
    // For "7 - x > 2", the threshold of x is 5.
    long sign = sum.addends().getFirst().factor();
    Range moved =
        threshold == null || sum.addends().size() > 1 || Math.abs(sign) != 1
            ? Range.ALL
            : Range.of(threshold.value()).minus(Range.of(sum.constant())).times(sign);
    ChangeNode total = ChangeNode.of(sum.constant());
    for (Term.Addend addend : sum.addends()) {
      ChangeNode node =
          term(addend.term(), moved.isSingle() ? new Term.Constant(moved.least()) : null);
      if (addend.factor() != 1) {
        node = add(Operation.PRODUCT, node, ChangeNode.of(addend.factor()));
      }
      total = add(Operation.SUM, total, node);
    }
    return total;
  }

  private ChangeNode extreme(Term.Extreme extreme, Term.Constant threshold) {
    Operation operator = extreme.greatest() ? Operation.GREATEST : Operation.LEAST;
    ChangeNode best = null;
    boolean mayBeEmpty = true;
    for (Term.Option option : extreme.options()) {
      ChangeNode value = term(option.value(), threshold);
      if (option.guard() instanceof Formula.Truth(boolean holds) && holds) {
        mayBeEmpty = false;
      } else {
        ChangeNode worst = ChangeNode.of(extreme.greatest() ? Long.MIN_VALUE : Long.MAX_VALUE);
        value = choice(formula(option.guard()), value, worst);
      }
      best = best == null ? value : add(operator, best, value);
    }
    if (best == null || !mayBeEmpty) {
      return best == null ? ChangeNode.of(0) : best;
    }
    List<Formula> guards = extreme.options().stream().map(Term.Option::guard).toList();
    return choice(fold(Operation.GREATEST, guards), best, ChangeNode.of(0));
  }

  private ChangeNode choice(ChangeNode condition, ChangeNode then, ChangeNode otherwise) {
    return add(new ChangeNode(Operation.CHOICE, condition, then, otherwise));
  }

  private ChangeNode add(Operation operator, ChangeNode left, ChangeNode right) {
    return add(new ChangeNode(operator, null, left, right));
  }

  private ChangeNode add(ChangeNode operator) {
    if (operators.size() == EngineLimits.ADDEND_OPERATORS) {
      throw new TooHard();
    }
    operators.add(operator);
    return operator;
  }
}
