package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.TermBuilder;
import io.cutcheck.verify.term.TermRewriter;

/** Simplifies a term for the states of one process in which a condition is true. */
final class LocalAssumption extends TermRewriter {
  private final Local condition;

  private LocalAssumption(Local condition, Meter meter) {
    super(meter);
    this.condition = condition;
  }

  /** The conjunction of the two. The condition is a local or a constant. */
  static GroundTerm and(GroundTerm condition, GroundTerm term, Meter meter) {
    GroundTerm simplified =
        condition instanceof Local local ? new LocalAssumption(local, meter).rewrite(term) : term;
    return new TermBuilder(meter).and(condition, simplified);
  }

  @Override
  protected GroundTerm replace(GroundTerm term) {
    if (!(term instanceof Local local) || local.process() != condition.process()) {
      return withRewrittenOperands(term);
    }
    long most = terms.choice(condition, local, new Constant(local.min())).max();
    long least = terms.choice(condition, local, new Constant(local.max())).min();
    return least == most ? new Constant(least) : local;
  }
}
