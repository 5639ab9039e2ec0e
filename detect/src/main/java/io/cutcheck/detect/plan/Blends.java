package io.cutcheck.detect.plan;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.sum.SumSolver;
import io.cutcheck.query.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Several sums that must all reach their bounds, by Lagrangian relaxation. Any positive blend of
 * them must then reach the same blend of the bounds, and that is one flow. If it can't, the whole
 * is refuted; if its heaviest cut fails some of the sums, those weigh more in the next blend. The
 * problem is NP-hard, so near the edge this settles nothing.
 */
final class Blends {
  private static final int MOST_SUMS = 4;
  private static final int ROUNDS = 8;
  private static final double GREATEST_FACTOR = 1 << 12;
  private static final double GREATEST_MAGNITUDE = 0x1p44;

  private final EventOrder order;
  private final Workbench bench;
  private final List<LinearConstraint> sums;

  private Blends(EventOrder order, Workbench bench, List<LinearConstraint> sums) {
    this.order = order;
    this.bench = bench;
    this.sums = sums;
  }

  static Optional<Finding> find(EventOrder order, Workbench bench, List<Formula> parts) {
    if (parts.size() > MOST_SUMS) {
      return Optional.empty();
    }
    List<LinearConstraint> sums =
        parts.stream()
            .flatMap(part -> bench.linears.of(part).stream())
            .filter(sum -> !sum.exact() && magnitude(sum) < GREATEST_MAGNITUDE)
            .toList();
    return sums.size() == parts.size() ? new Blends(order, bench, sums).find() : Optional.empty();
  }

  private static double magnitude(LinearConstraint sum) {
    return sum.parts().stream().mapToDouble(part -> part.range().magnitude()).sum()
        + Math.abs((double) sum.bound());
  }

  private Optional<Finding> find() {
    double[] shares = sums.stream().mapToDouble(sum -> 1 / meanStep(sum)).toArray();
    boolean[] failedBefore = new boolean[shares.length];
    double boost = 4;
    for (int round = 0; round < ROUNDS && !bench.isSpent(); round++) {
      LinearConstraint blend = blend(shares);
      if (blend == null || !SumSolver.accepts(blend)) {
        break;
      }
      bench.spend(Workbench.PASSES_PER_FLOW);
      int[] cut = bench.sums.heaviestCut(order, blend);
      if (blend.sumAt(cut) < blend.bound()) {
        return Optional.of(Finding.refuted(Method.BLEND));
      }
      boolean[] failed = new boolean[shares.length];
      for (int i = 0; i < shares.length; i++) {
        failed[i] = sums.get(i).sumAt(cut) < sums.get(i).bound();
      }
      if (Arrays.equals(failed, new boolean[failed.length])) {
        return Optional.of(Finding.witness(Method.BLEND, cut));
      }
      boost =
          round == 0 || Arrays.equals(failed, failedBefore) && boost == 4
              ? boost
              : Math.sqrt(boost);
      for (int i = 0; i < shares.length; i++) {
        shares[i] *= failed[i] ? boost : 1;
      }
      failedBefore = failed;
    }
    return Optional.empty();
  }

  private static double meanStep(LinearConstraint sum) {
    return (1 + SumSolver.variation(sum))
        / (1 + sum.parts().stream().mapToLong(StepFunction::size).sum());
  }

  /** Null if the blend is the same at every cut, and enough. */
  private LinearConstraint blend(double[] shares) {
    double greatest = Arrays.stream(shares).max().orElseThrow();
    List<Term.Addend> addends = new ArrayList<>();
    long bound = 0;
    for (int i = 0; i < shares.length; i++) {
      long factor = (long) Math.ceil(GREATEST_FACTOR * shares[i] / greatest);
      sums.get(i).parts().forEach(part -> addends.add(new Term.Addend(factor, part)));
      bound += factor * sums.get(i).bound();
    }
    // A workbench of its own, so that the scaled parts are not kept from one round to the next.
    Workbench scratch = new Workbench(bench.trace, bench.sums, false, bench.formulas.meter());
    Term blend = scratch.formulas.terms().sum(0, addends);
    if (blend instanceof Term.Constant(long value)) {
      return value < bound ? new LinearConstraint(List.of(), 1, false) : null;
    }
    return scratch
        .linears
        .of(new Formula.Compare(Relation.AT_LEAST, blend, new Term.Constant(bound)))
        .orElseThrow();
  }
}
