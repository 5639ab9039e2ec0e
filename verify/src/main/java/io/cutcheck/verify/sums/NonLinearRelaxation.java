package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Staircase;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.TermRewriter;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Weakens the inequalities of a condition that have non-linear parts. Only those under nothing but
 * "and" and "or" are changed, so the result is true wherever the condition is.
 */
public final class NonLinearRelaxation extends TermRewriter {
  /** Gives a part that is never smaller. */
  private final UnaryOperator<Part> raise;

  private NonLinearRelaxation(UnaryOperator<Part> raise, Meter meter) {
    super(meter);
    this.raise = raise;
  }

  public static GroundTerm ofCounts(GroundTerm condition, Meter meter) {
    return new NonLinearRelaxation(NonLinearRelaxation::byOneOperand, meter).rewrite(condition);
  }

  public static GroundTerm ofStaircases(
      GroundTerm condition, List<Staircase> staircases, CutInterval cuts, Meter meter) {
    return new NonLinearRelaxation(new StaircaseCheck(staircases, cuts, meter)::raise, meter)
        .rewrite(condition);
  }

  @Override
  protected GroundTerm replace(GroundTerm term) {
    if (term instanceof Threshold threshold
        && !Inequality.partsOf(threshold.term()).stream().allMatch(Part::isLinear)) {
      Inequality inequality = Inequality.of(threshold);
      List<Part> parts =
          inequality.parts().stream().map(it -> it.isLinear() ? it : raise.apply(it)).toList();
      return new Inequality(inequality.constant(), parts).toTerm(terms);
    }
    return term instanceof Extreme ? withRewrittenOperands(term) : term;
  }

  /** A minimum is at most, and a maximum at least, any one of its operands. */
  private static Part byOneOperand(Part part) {
    if (!(part.term() instanceof Extreme extreme) || extreme.greatest() == part.factor() > 0) {
      return part;
    }
    GroundTerm first = extreme.operands().getFirst();
    if (part.factor() > 0
        && first instanceof Threshold(Traffic traffic, long bound, boolean reached)
        && reached
        && bound > 0
        && traffic.min() >= 0) {
      return new Part(part.factor(), traffic);
    }
    return new Part(part.factor(), first);
  }
}
