package io.cutcheck.verify.induction;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.Precedence;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.TermBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Checks the step {@code induction}: it finds out whether a sum is linear, which is to say that
 * each event changes it by one amount whatever the cut. For a conservation law all amounts are 0.
 *
 * <p>Each addend is expanded into a {@link Polynomial} as soon as it is made, and then dropped. The
 * sum is linear if all the products cancel.
 */
public final class Induction {
  private final Precedence order;
  private final TermBuilder terms;
  private final Meter meter;

  /** Null until an addend is not linear. */
  private AddendExpansion expansion;

  public Induction(HappenedBefore order, TermBuilder terms, Meter meter) {
    this.order = new Precedence(order, List.of(), meter);
    this.terms = terms;
    this.meter = meter;
  }

  /**
   * A term with the sum's value at every consistent cut: a linear one, unless the sum has only one
   * addend. Nothing, if the sum is not linear, or if that is too hard to show.
   *
   * @param listing passes the addends on
   */
  public Optional<GroundTerm> linearised(Consumer<Consumer<Part>> listing) {
    var sum = new PendingSum();
    try {
      listing.accept(sum::add);
      return sum.finish();
    } catch (CheckerLimitReached | ArithmeticException _) {
      return Optional.empty();
    }
  }

  /** A sum that is linear as it is written keeps its messages, which other steps look for. */
  private final class PendingSum {
    private final List<Part> linear = new ArrayList<>();
    private final Polynomial polynomial = new Polynomial(order, meter);
    private long constant;
    private int nonLinear;

    /** The first addend that is not linear. It waits, in case it is the only one. */
    private Part waiting;

    void add(Part addend) {
      if (addend.term() instanceof Constant) {
        constant = Math.addExact(constant, addend.min());
      } else if (addend.term() instanceof Sum sum) {
        add(new Part(addend.factor(), new Constant(sum.constant())));
        for (Part part : sum.parts()) {
          add(new Part(Math.multiplyExact(addend.factor(), part.factor()), part.term()));
        }
      } else if (addend.isLinear()) {
        linear.add(addend);
      } else if (nonLinear++ == 0) {
        waiting = addend;
      } else {
        expand(addend);
      }
    }

    private void expand(Part addend) {
      expansion = expansion == null ? new AddendExpansion(order, meter) : expansion;
      expansion.expand(addend, polynomial);
    }

    Optional<GroundTerm> finish() {
      if (nonLinear == 1 && linear.isEmpty()) {
        return Optional.of(terms.sum(constant, List.of(waiting)));
      }
      if (nonLinear == 0 && linear.stream().noneMatch(it -> it.term() instanceof Traffic)) {
        return Optional.of(terms.sum(constant, linear));
      }
      if (waiting != null) {
        expand(waiting);
      }
      if (!polynomial.isLinear()) {
        return Optional.empty();
      }
      polynomial.linear.addConstant(constant);
      linear.forEach(polynomial.linear::addIfLinear);
      GroundTerm total = polynomial.linear.toTerm(terms);
      return Optional.of(
          nonLinear > 0 || total instanceof Constant ? total : terms.sum(constant, linear));
    }
  }
}
