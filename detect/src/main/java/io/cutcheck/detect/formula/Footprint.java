package io.cutcheck.detect.formula;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds the local values that a formula reads, if it is small and reads no messages. */
public final class Footprint {
  private final List<StepFunction> leaves = new ArrayList<>();
  private int room;

  private Footprint(int room) {
    this.room = room;
  }

  /** Empty if the formula reads messages, or has more parts than the limit. May repeat a value. */
  public static Optional<List<StepFunction>> of(Formula formula, int mostParts) {
    Footprint footprint = new Footprint(mostParts);
    return footprint.add(formula) ? Optional.of(footprint.leaves) : Optional.empty();
  }

  private boolean add(Formula formula) {
    return --room >= 0
        && switch (formula) {
          case Formula.Truth _ -> true;
          case Formula.Local(StepFunction holds) -> add(holds);
          case Formula.Compare(_, Term left, Term right) -> add(left) && add(right);
          case Formula.All(List<Formula> parts) -> parts.stream().allMatch(this::add);
          case Formula.Any(List<Formula> parts) -> parts.stream().allMatch(this::add);
        };
  }

  private boolean add(Term term) {
    return --room >= 0
        && switch (term) {
          case Term.Constant _ -> true;
          case StepFunction steps -> leaves.add(steps);
          case InFlightSum _ -> false;
          case Term.Sum sum -> sum.addends().stream().allMatch(addend -> add(addend.term()));
          case Term.Product(Term left, Term right) -> add(left) && add(right);
          case Term.Quotient(Term dividend, _) -> add(dividend);
          case Term.Remainder(Term dividend, _) -> add(dividend);
          case Term.Choice(Formula condition, Term then, Term otherwise) ->
              add(condition) && add(then) && add(otherwise);
          case Term.Extreme(_, List<Term.Option> options) ->
              options.stream().allMatch(option -> add(option.guard()) && add(option.value()));
        };
  }
}
