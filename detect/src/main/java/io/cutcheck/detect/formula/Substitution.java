package io.cutcheck.detect.formula;

import io.cutcheck.query.Relation;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Replaces some parts, such as terms by constants, and simplifies the result. Wherever they equal
 * their replacements, the result means the same as the original. Untouched parts keep their
 * identity.
 */
public final class Substitution {
  private static final int WORK_PER_PART = 20;

  private final FormulaFactory formulas;
  private final TermFactory terms;
  private final UnaryOperator<Object> replacementOf;
  private final Map<Object, Object> done = new IdentityHashMap<>();

  /**
   * The function gives a formula for a formula and a term for a term, or null for a part that
   * stays.
   */
  public Substitution(FormulaFactory formulas, UnaryOperator<Object> replacementOf) {
    this.formulas = formulas;
    this.terms = formulas.terms();
    this.replacementOf = replacementOf;
  }

  public Formula in(Formula formula) {
    return (Formula) rewritten(formula);
  }

  private Term in(Term term) {
    return (Term) rewritten(term);
  }

  private Object rewritten(Object part) {
    formulas.meter().charge(WORK_PER_PART);
    Object result = replacementOf.apply(part);
    List<?> parts = result == null ? Subformulas.of(part) : List.of();
    if (parts.isEmpty()) {
      return result == null ? part : result;
    }
    result = done.get(part);
    if (result == null) {
      result = parts.stream().allMatch(each -> rewritten(each) == each) ? part : rebuilt(part);
      done.put(part, result);
    }
    return result;
  }

  private Object rebuilt(Object part) {
    return switch (part) {
      case Formula.Local(StepFunction holds) -> FormulaFactory.of(in(holds));
      case Formula.Compare(Relation relation, Term left, Term right) ->
          formulas.compare(relation, in(left), in(right));
      case Formula.All(List<Formula> parts) -> formulas.all(parts.stream().map(this::in).toList());
      case Formula.Any(List<Formula> parts) -> formulas.any(parts.stream().map(this::in).toList());
      case Term.Sum(long constant, List<Term.Addend> addends) ->
          terms.sum(
              constant,
              addends.stream().map(old -> new Term.Addend(old.factor(), in(old.term()))).toList());
      case Term.Product(Term left, Term right) -> terms.product(in(left), in(right));
      case Term.Quotient(Term dividend, long divisor) -> terms.quotient(in(dividend), divisor);
      case Term.Remainder(Term dividend, long divisor) -> terms.remainder(in(dividend), divisor);
      case Term.Extreme(boolean greatest, List<Term.Option> options) ->
          terms.extreme(
              greatest,
              options.stream()
                  .map(old -> new Term.Option(in(old.guard()), in(old.value())))
                  .toList());
      case Term.Choice(Formula condition, Term then, Term otherwise) ->
          terms.choice(in(condition), in(then), in(otherwise));
      default -> throw new IllegalArgumentException("has no parts: " + part);
    };
  }
}
