package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.TermRewriter;

/**
 * Writes what is in flight as what has been sent less what has been received, which are locals. A
 * term's value at one cut then takes no pass over its messages.
 */
public final class MessageEliminator extends TermRewriter {
  private final Run run;

  public MessageEliminator(Run run, Meter meter) {
    super(meter);
    this.run = run;
  }

  @Override
  protected GroundTerm replace(GroundTerm term) {
    return term instanceof Traffic
        ? EventWeightsBuilder.ofLinearParts(term, run, meter).toTerm(terms)
        : withRewrittenOperands(term);
  }
}
