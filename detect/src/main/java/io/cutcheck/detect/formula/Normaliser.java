package io.cutcheck.detect.formula;

import io.cutcheck.detect.formula.Term.Addend;
import io.cutcheck.detect.range.Range;
import io.cutcheck.query.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Rewrites comparisons into simpler, equivalent forms. A count that can only mean "any" or "all"
 * becomes that; a comparison with {@code max}, {@code min}, {@code abs} or a conditional becomes a
 * disjunction or conjunction of comparisons without it. Every rewrite is an equivalence at every
 * cut.
 */
public final class Normaliser {
  /** What it costs to rewrite one part of a formula. */
  public static final int STEPS_PER_REWRITE = 1_000;

  private static final long WORK_PER_ADDEND = 50;
  private static final int MOST_LIFTED_ADDENDS = 4;
  private static final double MOST_LIFTED_SIZE = 1_200_000;

  private final FormulaFactory formulas;
  private final TermFactory terms;
  private final ComparisonRewriter rewriter;
  private final int mostLifted;

  public Normaliser(FormulaFactory formulas) {
    this(formulas, MOST_LIFTED_ADDENDS);
  }

  private Normaliser(FormulaFactory formulas, int mostLifted) {
    this.mostLifted = mostLifted;
    this.formulas = formulas;
    this.terms = formulas.terms();
    this.rewriter = new ComparisonRewriter(formulas, this::comparison);
  }

  public Formula normalise(Formula formula) {
    return rewriter.in(formula);
  }

  /** The same, but a sum of three or more maxima or conditionals is not multiplied out. */
  public Formula withFewCases(Formula formula) {
    return new Normaliser(formulas, 2).normalise(formula);
  }

  private Formula comparison(Formula.Compare compare) {
    if (!terms.areModest(compare.left(), compare.right())) {
      return sideBySide(compare);
    }
    long bound = compare.right() instanceof Term.Constant(long value) ? value : 0;
    Term term =
        compare.right() instanceof Term.Constant
            ? compare.left()
            : terms.minus(compare.left(), compare.right());
    return switch (compare.relation()) {
      case AT_LEAST -> reaches(1, term, bound);
      case GREATER -> reaches(1, term, bound + 1);
      case AT_MOST -> reaches(-1, term, bound);
      case LESS -> reaches(-1, term, bound - 1);
      case EQUAL -> equal(term, bound);
      case NOT_EQUAL -> formulas.or(reaches(1, term, bound + 1), reaches(-1, term, bound - 1));
    };
  }

  /**
   * For sides too large to take one from the other, such as a least deadline where "none" is the
   * greatest long. A side that only picks among values can still be taken apart.
   */
  private Formula sideBySide(Formula.Compare compare) {
    boolean onLeft = picks(compare.left());
    Term side = onLeft ? compare.left() : compare.right();
    Term other = onLeft ? compare.right() : compare.left();
    if (!picks(side)) {
      return compare;
    }
    BiFunction<Relation, Term, Formula> related =
        (relation, value) -> {
          formulas.meter().charge(WORK_PER_ADDEND);
          return normalise(
              formulas.compare(relation, onLeft ? value : other, onLeft ? other : value));
        };
    Relation relation = compare.relation();
    Function<Term, Formula> with = value -> related.apply(relation, value);
    if (!(side instanceof Term.Extreme(boolean greatest, List<Term.Option> options))) {
      return either((Term.Choice) side, with);
    }
    return switch (relation) {
      case GREATER, AT_LEAST -> overOptions(greatest != onLeft, options, with);
      case LESS, AT_MOST -> overOptions(greatest == onLeft, options, with);
      case EQUAL ->
          formulas.and(
              related.apply(Relation.AT_LEAST, side), related.apply(Relation.AT_MOST, side));
      case NOT_EQUAL ->
          formulas.or(related.apply(Relation.GREATER, side), related.apply(Relation.LESS, side));
    };
  }

  private static boolean picks(Term term) {
    return term instanceof Term.Extreme || term instanceof Term.Choice;
  }

  private Formula equal(Term term, long bound) {
    Formula plain = formulas.compare(Relation.EQUAL, term, bound);
    if (!(plain instanceof Formula.Compare)) {
      return plain;
    }
    Range range = terms.rangeOf(term);
    Addend lifted = liftable(term);
    if (lifted != null && lifted.term() instanceof Term.Choice choice) {
      return either(choice, branch -> equal(replaced(term, lifted, branch), bound));
    }
    return lifted != null || bound == range.least() || bound == range.greatest()
        ? formulas.and(reaches(1, term, bound), reaches(-1, term, bound))
        : plain;
  }

  /** The term is at least the bound if the sign is 1, and at most the bound if it is -1. */
  public Formula reaches(int sign, Term term, long bound) {
    formulas.meter().charge(WORK_PER_ADDEND * TermFactory.addends(term).size());
    Formula plain = formulas.compare(sign > 0 ? Relation.AT_LEAST : Relation.AT_MOST, term, bound);
    if (!(plain instanceof Formula.Compare)) {
      return plain;
    }
    Range range = terms.rangeOf(term).times(sign);
    List<Addend> addends = TermFactory.addends(term);
    long need = sign * bound - range.least();
    long slack = range.greatest() - sign * bound;
    if (addends.size() > 1 || addends.getFirst().term() instanceof InFlightSum) {
      if (allLeapBy(need, sign, addends)) {
        return formulas.any(each(addends, addend -> offWorst(sign, addend)));
      }
      if (allLeapBy(slack + 1, -sign, addends)) {
        return formulas.all(each(addends, addend -> atBest(sign, addend)));
      }
    }
    Addend lifted = liftable(term);
    return lifted == null ? plain : lift(sign, term, bound, lifted);
  }

  private boolean allLeapBy(long amount, int sign, List<Addend> addends) {
    for (Addend addend : addends) {
      if (!leapsBy(amount, sign, addend)) {
        return false;
      }
    }
    return true;
  }

  /** Whether the signed addend, whenever it is above its least value, is so by this much. */
  private boolean leapsBy(long amount, int sign, Addend addend) {
    long factor = sign * addend.factor();
    return switch (addend.term()) {
      case InFlightSum flight ->
          factor > 0 && flight.lightest() > 0 && factor * flight.lightest() >= amount;
      case StepFunction steps -> {
        long least = steps.range().times(factor).least();
        for (int step = 0; step < steps.size(); step++) {
          long excess = factor * steps.value(step) - least;
          if (excess > 0 && excess < amount) {
            yield false;
          }
        }
        yield true;
      }
      case Term.Choice(_, Term.Constant then, Term.Constant otherwise) ->
          Math.abs(factor * (then.value() - otherwise.value())) >= amount;
      default -> Math.abs(factor) >= amount;
    };
  }

  /** The signed addend is above its least value. */
  private Formula offWorst(int sign, Addend addend) {
    int direction = sign * Long.signum(addend.factor());
    Range range = terms.rangeOf(addend.term());
    return addend.term() instanceof InFlightSum
        ? formulas.compare(Relation.AT_LEAST, addend.term(), 1)
        : reaches(
            direction, addend.term(), direction > 0 ? range.least() + 1 : range.greatest() - 1);
  }

  private Formula atBest(int sign, Addend addend) {
    int direction = sign * Long.signum(addend.factor());
    Range range = terms.rangeOf(addend.term());
    return addend.term() instanceof InFlightSum
        ? formulas.compare(Relation.LESS, addend.term(), 1)
        : reaches(direction, addend.term(), direction > 0 ? range.greatest() : range.least());
  }

  /** An addend to take out next, if taking all such out leaves linear sums and not too many. */
  private Addend liftable(Term term) {
    List<Addend> addends = TermFactory.addends(term);
    List<Addend> nonlinear = new ArrayList<>(0);
    double size = addends.size();
    for (Addend addend : addends) {
      if (Linearizer.isLinear(addend)) {
        continue;
      }
      nonlinear.add(addend);
      size *=
          switch (addend.term()) {
            case Term.Extreme extreme -> extreme.options().size();
            case Term.Choice _ -> 2;
            case Term.Quotient _ when addends.size() == 1 -> 1;
            default -> Double.POSITIVE_INFINITY;
          };
    }
    return nonlinear.isEmpty() || nonlinear.size() > mostLifted || size > MOST_LIFTED_SIZE
        ? null
        : nonlinear.getFirst();
  }

  private Formula lift(int sign, Term term, long bound, Addend lifted) {
    Function<Term, Formula> with = value -> reaches(sign, replaced(term, lifted, value), bound);
    int direction = sign * Long.signum(lifted.factor());
    return switch (lifted.term()) {
      case Term.Choice choice -> either(choice, with);
      case Term.Extreme(boolean greatest, List<Term.Option> options) ->
          overOptions(greatest != direction > 0, options, with);
      case Term.Quotient(Term dividend, long divisor) -> {
        long rest = bound - TermFactory.constantOf(term);
        long edge =
            direction > 0
                ? Math.ceilDiv(rest, lifted.factor()) * divisor
                : Math.floorDiv(rest, lifted.factor()) * divisor + (divisor - 1);
        Relation relation = direction > 0 ? Relation.AT_LEAST : Relation.AT_MOST;
        yield normalise(formulas.compare(relation, dividend, edge));
      }
      default -> throw new IllegalArgumentException("can't lift " + lifted);
    };
  }

  /** The greatest is high if any option is, and low if all are; with no option it counts as 0. */
  private Formula overOptions(
      boolean all, List<Term.Option> options, Function<Term, Formula> with) {
    List<Formula> parts = new ArrayList<>();
    List<Formula> ifNone = new ArrayList<>();
    for (Term.Option option : options) {
      Formula present = normalise(option.guard());
      Formula absent = normalise(formulas.not(option.guard()));
      Formula value = with.apply(option.value());
      parts.add(all ? formulas.or(absent, value) : formulas.and(present, value));
      ifNone.add(all ? present : absent);
    }
    Formula emptiness = formulas.join(!all, ifNone);
    if (!FormulaFactory.truth(all).equals(emptiness)) {
      parts.add(formulas.join(!all, List.of(emptiness, with.apply(TermFactory.ZERO))));
    }
    return formulas.join(all, parts);
  }

  private Formula either(Term.Choice choice, Function<Term, Formula> with) {
    return formulas.or(
        formulas.and(normalise(choice.condition()), with.apply(choice.then())),
        formulas.and(normalise(formulas.not(choice.condition())), with.apply(choice.otherwise())));
  }

  private Term replaced(Term term, Addend old, Term value) {
    List<Addend> addends = new ArrayList<>(TermFactory.addends(term));
    int place = 0;
    while (addends.get(place).term() != old.term() || addends.get(place).factor() != old.factor()) {
      place++;
    }
    addends.set(place, new Addend(old.factor(), value));
    return terms.sum(TermFactory.constantOf(term), addends);
  }

  private static <T> List<Formula> each(List<T> items, Function<T, Formula> rewrite) {
    List<Formula> results = new ArrayList<>(items.size());
    items.forEach(item -> results.add(rewrite.apply(item)));
    return results;
  }
}
