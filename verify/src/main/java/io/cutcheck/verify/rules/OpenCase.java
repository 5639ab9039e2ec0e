package io.cutcheck.verify.rules;

import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.TermBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** A claim that is still to be shown: the term is false at every cut of the interval. */
record OpenCase(GroundTerm term, CutInterval cuts, Stage stage) {
  /** How far the case has been divided, which says what is still worth trying on it. */
  enum Stage {
    /** Not divided by time yet, so rules may make passes over the whole run. */
    WHOLE,
    /** A window of a chain. Rules may make passes over it. */
    WINDOW,
    /** One of the many cases of a search. */
    SEARCH
  }

  OpenCase with(GroundTerm other) {
    return new OpenCase(other, cuts, stage);
  }

  /** The conjunct with the fewest disjuncts, of those that have several. */
  Optional<GroundTerm> disjunction() {
    return term.conjuncts().stream()
        .filter(conjunct -> conjunct.disjuncts().size() > 1)
        .min(Comparator.comparingInt(conjunct -> conjunct.disjuncts().size()));
  }

  /** The case in which only some disjuncts of that conjunct are left. */
  OpenCase keeping(GroundTerm disjunction, List<GroundTerm> disjuncts, TermBuilder terms) {
    List<GroundTerm> conjuncts = new ArrayList<>(term.conjuncts());
    conjuncts.replaceAll(it -> it == disjunction ? terms.extreme(true, disjuncts) : it);
    return with(terms.extreme(false, conjuncts));
  }
}
