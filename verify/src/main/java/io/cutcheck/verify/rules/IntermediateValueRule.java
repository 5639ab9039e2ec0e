package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.Term;
import io.cutcheck.verify.term.Term.Local;
import io.cutcheck.verify.term.Term.Threshold;
import io.cutcheck.verify.term.TermBuilder;
import java.util.List;
import java.util.Optional;

/**
 * The intermediate value rule (Mittal and Garg 2001). A quantity that moves in small steps can't
 * get as far as a band without entering it, so "in the band" may be weakened to "as far as the
 * band".
 */
final class IntermediateValueRule {
  private IntermediateValueRule() {}

  /** A weaker term, such that the given one is true wherever a schedule first meets that. */
  static Optional<Term> goal(Term term, Run run, Meter meter) {
    List<Term> others = term.conjuncts().stream().filter(it -> !(it instanceof Local)).toList();
    if (term.conjuncts().size() == 2 && others.size() == 2) {
      return ofSum(others.getFirst(), others.getLast(), run, meter)
          .or(() -> ofSum(others.getLast(), others.getFirst(), run, meter));
    }
    if (others.size() == 1
        && term.conjuncts().size() > 1
        && others.getFirst().disjuncts().stream().allMatch(Local.class::isInstance)) {
      return ofExtreme(locals(term.conjuncts()), others.getFirst(), meter);
    }
    return Optional.empty();
  }

  /** The sum starts below the floor, and no event raises it by more than the band is wide. */
  private static Optional<Term> ofSum(Term floor, Term ceiling, Run run, Meter meter) {
    if (!(floor instanceof Threshold a && Inequality.of(a).isLinear())
        || !(ceiling instanceof Threshold b && Inequality.of(b).isLinear())) {
      return Optional.empty();
    }
    Inequality.Weights above = Inequality.of(a).weigh(run, meter);
    Inequality.Weights below = Inequality.of(b).weigh(run, meter);
    long width = Math.incrementExact(Math.addExact(above.base(), below.base()));
    for (int event = 0; event < above.ofEvent().length; event++) {
      long step = above.ofEvent()[event];
      if (step > width || step != Math.negateExact(below.ofEvent()[event])) {
        return Optional.empty();
      }
    }
    return above.base() < 0 ? Optional.of(floor) : Optional.empty();
  }

  /**
   * A minimum or maximum equals a value when all processes are on one side of it, and some process
   * is on the other side too. In small steps, a process enters and leaves the first side at that
   * value.
   */
  private static Optional<Term> ofExtreme(List<Local> all, Term some, Meter meter) {
    boolean startsInside = all.stream().allMatch(side -> side.isTrueAt(0));
    List<Local> otherSides = locals(some.disjuncts());
    for (Local side : all) {
      meter.charge(otherSides.size() + 10L * (side.last() - side.first()));
      Optional<Local> other =
          otherSides.stream().filter(it -> it.process() == side.process()).findAny();
      for (int piece = side.first() + 1; piece <= side.last(); piece++) {
        // The state just before it leaves, or just after it enters.
        int edge = side.states()[piece] - (startsInside ? 1 : 0);
        if (side.isTrueAt(edge) && other.filter(it -> it.isTrueAt(edge)).isEmpty()) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(
        startsInside ? some : new TermBuilder(meter).extreme(false, List.copyOf(all)));
  }

  private static List<Local> locals(List<Term> terms) {
    return terms.stream().filter(Local.class::isInstance).map(Local.class::cast).toList();
  }
}
