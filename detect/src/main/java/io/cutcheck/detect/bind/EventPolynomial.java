package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.trace.Events;
import java.util.Arrays;
import java.util.List;

/**
 * A small term as a polynomial of degree at most two, in variables that are 1 where an event is in
 * the cut. The product of two events of one process is the later one.
 */
final class EventPolynomial {
  /** Stands for a missing factor of a monomial. */
  static final int NO_EVENT = -1;

  private static final int MOST_MONOMIALS = 24;

  /** Keeps every product and sum of coefficients here far within 64 bits. */
  private static final double LARGEST_COEFFICIENT = 0x1p52;

  private final Events events;
  private long[] monomials = new long[4];
  private long[] coefficients = new long[4];
  private int size;
  private boolean failed;

  private EventPolynomial(Events events) {
    this.events = events;
  }

  /** Null if the term is too large, or multiplies the events of three processes. */
  static EventPolynomial of(Term term, Events events) {
    EventPolynomial result = new EventPolynomial(events).ofTerm(term, 0);
    return result.failed ? null : result;
  }

  /** The monomial of up to two events of different processes. */
  static long monomial(int one, int other) {
    return (long) (Math.min(one, other) + 1) << 32 | (Math.max(one, other) + 1);
  }

  /** {@link #NO_EVENT} unless the monomial has two events. */
  static int firstEvent(long monomial) {
    return (int) (monomial >>> 32) - 1;
  }

  /** {@link #NO_EVENT} for the constant. */
  static int secondEvent(long monomial) {
    return (int) monomial - 1;
  }

  int size() {
    return size;
  }

  long monomialAt(int index) {
    return monomials[index];
  }

  long coefficientAt(int index) {
    return coefficients[index];
  }

  /** The depth bounds the walk through terms that share their parts. */
  private EventPolynomial ofTerm(Term term, int depth) {
    EventPolynomial result = constant(0);
    switch (term) {
      case Term.Constant(long value) -> result.add(0, value, 1);
      case StepFunction steps when steps.size() <= MOST_MONOMIALS -> {
        result.add(0, steps.value(0), 1);
        for (int step = 1; step < steps.size(); step++) {
          long event = monomial(NO_EVENT, events.event(steps.process(), steps.start(step)));
          result.add(event, steps.value(step), 1);
          result.add(event, steps.value(step - 1), -1);
        }
      }
      case Term.Choice(Formula condition, Term then, Term otherwise) when depth < 3 -> {
        EventPolynomial fails = ofTerm(otherwise, depth + 1);
        EventPolynomial gain = ofTerm(then, depth + 1).plus(fails, -1);
        result = ofFormula(condition, depth + 1).times(gain).plus(fails, 1);
      }
      case Term.Product(Term left, Term right) when depth < 3 ->
          result = ofTerm(left, depth + 1).times(ofTerm(right, depth + 1));
      default -> result.failed = true;
    }
    return result;
  }

  private EventPolynomial ofFormula(Formula formula, int depth) {
    EventPolynomial result = constant(1);
    switch (formula) {
      case Formula.Local(StepFunction holds) -> result = ofTerm(holds, depth);
      case Formula.All(List<Formula> parts) when parts.size() == 2 && depth < 4 -> {
        for (Formula part : parts) {
          result = result.times(ofFormula(part, depth + 1));
        }
      }
      case Formula.Any(List<Formula> parts) when parts.size() == 2 && depth < 4 -> {
        for (Formula part : parts) {
          result = result.times(constant(1).plus(ofFormula(part, depth + 1), -1));
        }
        result = constant(1).plus(result, -1);
      }
      default -> result.failed = true;
    }
    return result;
  }

  private EventPolynomial constant(long value) {
    EventPolynomial result = new EventPolynomial(events);
    result.add(0, value, 1);
    return result;
  }

  /** Adds to this one. */
  private EventPolynomial plus(EventPolynomial other, long factor) {
    failed |= other.failed;
    for (int at = 0; at < other.size; at++) {
      add(other.monomials[at], other.coefficients[at], factor);
    }
    return this;
  }

  private EventPolynomial times(EventPolynomial other) {
    EventPolynomial result = constant(0);
    result.failed = failed || other.failed;
    for (int mine = 0; mine < size; mine++) {
      for (int theirs = 0; theirs < other.size && !result.failed; theirs++) {
        long product = result.withEvent(monomials[mine], firstEvent(other.monomials[theirs]));
        product = result.withEvent(product, secondEvent(other.monomials[theirs]));
        result.add(product, coefficients[mine], other.coefficients[theirs]);
      }
    }
    return result;
  }

  private long withEvent(long monomial, int event) {
    int first = firstEvent(monomial);
    int second = secondEvent(monomial);
    if (event == NO_EVENT) {
      return monomial;
    }
    if (second == NO_EVENT || events.processOf(second) == events.processOf(event)) {
      return monomial(first, Math.max(second, event));
    }
    failed |= first != NO_EVENT && events.processOf(first) != events.processOf(event);
    return monomial(Math.max(first, event), second);
  }

  private void add(long monomial, long value, long factor) {
    int at = 0;
    while (at < size && monomials[at] != monomial) {
      at++;
    }
    long known = at < size ? coefficients[at] : 0;
    failed |= Math.abs((double) value * factor) + Math.abs(known) > LARGEST_COEFFICIENT;
    failed |= at == MOST_MONOMIALS;
    if (failed || value == 0) {
      return;
    }
    if (at == monomials.length) {
      monomials = Arrays.copyOf(monomials, MOST_MONOMIALS);
      coefficients = Arrays.copyOf(coefficients, MOST_MONOMIALS);
    }
    size = Math.max(size, at + 1);
    monomials[at] = monomial;
    coefficients[at] = known + value * factor;
    if (coefficients[at] == 0) {
      monomials[at] = monomials[--size];
      coefficients[at] = coefficients[size];
    }
  }
}
