package io.cutcheck.detect.plan;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Term;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Counts the distinct parts of a formula. */
final class Size {
  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

  private Size() {}

  static int of(Formula formula) {
    Size size = new Size();
    size.visit(formula);
    return size.seen.size();
  }

  private void visit(Object part) {
    if (seen.add(part)) {
      partsOf(part).forEach(this::visit);
    }
  }

  private static List<?> partsOf(Object whole) {
    return switch (whole) {
      case Formula.Compare(_, Term left, Term right) -> List.of(left, right);
      case Formula.All all -> all.parts();
      case Formula.Any any -> any.parts();
      case Term.Sum sum -> sum.addends();
      case Term.Addend addend -> List.of(addend.term());
      case Term.Product(Term left, Term right) -> List.of(left, right);
      case Term.Quotient quotient -> List.of(quotient.dividend());
      case Term.Remainder remainder -> List.of(remainder.dividend());
      case Term.Extreme extreme -> extreme.options();
      case Term.Option(Formula guard, Term value) -> List.of(guard, value);
      case Term.Choice choice -> List.of(choice.condition(), choice.then(), choice.otherwise());
      default -> List.of();
    };
  }
}
