package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.query.Relation;
import java.util.List;

/**
 * Comparisons of the magnitude of a difference with a number. Over pairs of processes there are
 * very many, so they are put in the form that costs least: one process's value against another's,
 * each worked out once.
 */
final class AbsoluteComparisons {
  private AbsoluteComparisons() {}

  /** Whether {@code abs(term)} is so related to the bound, which is not negative. */
  static Formula ofMagnitude(FormulaFactory formulas, Relation relation, Term term, long bound) {
    Relation mirrored =
        switch (relation) {
          case LESS -> Relation.GREATER;
          case AT_MOST -> Relation.AT_LEAST;
          case GREATER -> Relation.LESS;
          case AT_LEAST -> Relation.AT_MOST;
          case EQUAL, NOT_EQUAL -> relation;
        };
    return formulas.join(
        relation == Relation.LESS || relation == Relation.AT_MOST || relation == Relation.NOT_EQUAL,
        List.of(of(formulas, relation, term, bound), of(formulas, mirrored, term, -bound)));
  }

  private static Formula of(FormulaFactory formulas, Relation relation, Term term, long bound) {
    TermFactory terms = formulas.terms();
    if (term instanceof Term.Sum(long constant, List<Term.Addend> addends)
        && addends.size() == 2
        && addends.getFirst().term() instanceof StepFunction first
        && addends.getLast().term() instanceof StepFunction second
        && terms.areModest(term, new Term.Constant(bound))) {
      return formulas.compare(relation, first, terms.subtractedFrom(bound - constant, second));
    }
    return formulas.compare(relation, term, bound);
  }
}
