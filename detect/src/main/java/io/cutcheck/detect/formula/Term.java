package io.cutcheck.detect.formula;

import java.util.List;

/**
 * Something that has an integer value at each cut. No term overflows: a query whose magnitudes
 * could pass 64 bits is invalid and never gets here.
 */
public sealed interface Term
    permits StepFunction,
        InFlightSum,
        Term.Constant,
        Term.Sum,
        Term.Product,
        Term.Quotient,
        Term.Remainder,
        Term.Extreme,
        Term.Choice {

  record Constant(long value) implements Term {}

  /** Flat: no addend is a constant or a sum, and no two are steps of one process. */
  record Sum(long constant, List<Addend> addends) implements Term {}

  record Addend(long factor, Term term) {}

  record Product(Term left, Term right) implements Term {}

  /** Division by a positive number, rounding down. */
  record Quotient(Term dividend, long divisor) implements Term {}

  /** What a {@link Quotient} leaves: never negative. */
  record Remainder(Term dividend, long divisor) implements Term {}

  /** The greatest or least value among the options whose guard is true, or 0 if none is. */
  record Extreme(boolean greatest, List<Option> options) implements Term {}

  record Option(Formula guard, Term value) {}

  record Choice(Formula condition, Term then, Term otherwise) implements Term {}
}
