package io.cutcheck.verify.sums;

import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.TermBuilder;
import java.util.List;

/** A threshold in the one form that the rules use: the constant plus the parts is at least 0. */
public record Inequality(long constant, List<Part> parts) {
  public static Inequality of(Threshold threshold) {
    GroundTerm term = threshold.term();
    long constant = Math.subtractExact(constantOf(term), threshold.bound());
    return threshold.reached()
        ? new Inequality(constant, partsOf(term))
        : new Inequality(
            ~constant,
            partsOf(term).stream()
                .map(part -> new Part(Math.negateExact(part.factor()), part.term()))
                .toList());
  }

  /** Any term is a constant plus some parts. */
  static List<Part> partsOf(GroundTerm term) {
    return term instanceof Sum sum
        ? sum.parts()
        : term instanceof Constant ? List.of() : List.of(new Part(1, term));
  }

  static long constantOf(GroundTerm term) {
    return term instanceof Sum sum ? sum.constant() : term instanceof Constant ? term.min() : 0;
  }

  /** Whether the threshold spans more than a sweep of two processes can cover. */
  public static boolean isWide(Threshold threshold) {
    List<Part> parts = partsOf(threshold.term());
    return parts.size() > 2 || parts.stream().anyMatch(part -> part.term() instanceof Traffic);
  }

  /** By how much it is met when every part is at its greatest. */
  public long slack() {
    long slack = constant;
    for (Part part : parts) {
      slack = Math.addExact(slack, part.max());
    }
    return slack;
  }

  GroundTerm toTerm(TermBuilder terms) {
    return terms.atLeast(terms.sum(constant, parts), 0);
  }
}
