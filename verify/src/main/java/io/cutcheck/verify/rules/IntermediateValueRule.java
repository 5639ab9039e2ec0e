package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.sums.LinearForm;
import io.cutcheck.verify.sums.LinearForms;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Threshold;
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
  static Optional<GroundTerm> goal(GroundTerm term, LinearForms forms, Meter meter) {
    List<GroundTerm> others =
        term.conjuncts().stream().filter(it -> !(it instanceof Local)).toList();
    if (term.conjuncts().size() == 2 && others.size() == 2) {
      return ofSum(others.getFirst(), others.getLast(), forms)
          .or(() -> ofSum(others.getLast(), others.getFirst(), forms));
    }
    if (others.size() == 1
        && term.conjuncts().size() > 1
        && others.getFirst().disjuncts().stream().allMatch(Local.class::isInstance)) {
      return ofExtreme(locals(term.conjuncts()), others.getFirst(), meter);
    }
    return Optional.empty();
  }

  /** The sum starts below the floor, and no event raises it by more than the band is wide. */
  private static Optional<GroundTerm> ofSum(
      GroundTerm floor, GroundTerm ceiling, LinearForms forms) {
    if (!(floor instanceof Threshold a && ceiling instanceof Threshold b)) {
      return Optional.empty();
    }
    LinearForm above = forms.marginOf(a);
    LinearForm below = forms.marginOf(b);
    long width = Math.incrementExact(Math.addExact(above.low(), below.low()));
    boolean isBand =
        above.isExact()
            && below.isExact()
            && above.weights().equals(below.weights())
            && above.unit() == -below.unit();
    return isBand && above.low() < 0 && above.weights().greatest(above.unit()) <= width
        ? Optional.of(floor)
        : Optional.empty();
  }

  /**
   * A minimum or maximum equals a value when all processes are on one side of it, and some process
   * is on the other side too. In small steps, a process enters and leaves the first side at that
   * value.
   */
  private static Optional<GroundTerm> ofExtreme(List<Local> all, GroundTerm some, Meter meter) {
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

  private static List<Local> locals(List<GroundTerm> terms) {
    return terms.stream().filter(Local.class::isInstance).map(Local.class::cast).toList();
  }
}
