package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Staircase;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.TermBuilder;
import io.cutcheck.verify.term.TermRewriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/**
 * Weakens the inequalities of a condition that have non-linear parts. Only those under nothing but
 * "and" and "or" are changed, so the result is true wherever the condition is.
 */
public final class NonLinearRelaxation extends TermRewriter {
  private final BiFunction<Inequality, TermBuilder, GroundTerm> weaker;

  private NonLinearRelaxation(BiFunction<Inequality, TermBuilder, GroundTerm> weaker, Meter meter) {
    super(meter);
    this.weaker = weaker;
  }

  public static GroundTerm ofCounts(GroundTerm condition, Derivation.Weakening how, Meter meter) {
    return switch (how) {
      case LOCAL_PARTS -> ofParts(condition, NonLinearRelaxation::byOneOperand, meter);
      case SOME_PART ->
          new NonLinearRelaxation(NonLinearRelaxation::somePart, meter).rewrite(condition);
    };
  }

  public static GroundTerm ofStaircases(
      GroundTerm condition, List<Staircase> staircases, CutInterval cuts, Meter meter) {
    return ofParts(condition, new StaircaseCheck(staircases, cuts, meter)::raise, meter);
  }

  /** {@code raise} gives a part that is never smaller. */
  private static GroundTerm ofParts(GroundTerm condition, UnaryOperator<Part> raise, Meter meter) {
    return new NonLinearRelaxation(
            (inequality, terms) -> {
              List<Part> parts =
                  inequality.parts().stream()
                      .map(it -> it.isLinear() ? it : raise.apply(it))
                      .toList();
              return new Inequality(inequality.constant(), parts).toTerm(terms);
            },
            meter)
        .rewrite(condition);
  }

  @Override
  protected GroundTerm replace(GroundTerm term) {
    if (term instanceof Threshold threshold
        && !Inequality.partsOf(threshold.term()).stream().allMatch(Part::isLinear)) {
      return weaker.apply(Inequality.of(threshold), terms);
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

  private static GroundTerm somePart(Inequality inequality, TermBuilder terms) {
    long most = inequality.constant();
    List<GroundTerm> above = new ArrayList<>();
    for (Part part : inequality.parts()) {
      most = Math.addExact(most, part.isLinear() ? part.max() : part.min());
      if (!part.isLinear()) {
        above.add(terms.isAboveLeast(part));
      }
    }
    return most < 0 ? terms.extreme(true, above) : inequality.toTerm(terms);
  }
}
