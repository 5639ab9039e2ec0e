package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/** Works out the linear forms of one question's terms, each once. */
public final class LinearForms {
  private final Run run;
  private final Meter meter;
  private final Map<GroundTerm, LinearForm> forms = new IdentityHashMap<>();

  /** Equal weights are one object, so that comparing them later costs nothing. */
  private final Map<EventWeights, EventWeights> distinct = new HashMap<>();

  public LinearForms(Run run, Meter meter) {
    this.run = run;
    this.meter = meter;
  }

  public LinearForm of(GroundTerm term) {
    return forms.computeIfAbsent(term, this::compute);
  }

  /** The form of the threshold's left side, once it is written as "at least 0". */
  public LinearForm marginOf(Threshold threshold) {
    return of(threshold.term()).margin(threshold);
  }

  private LinearForm compute(GroundTerm term) {
    long low = 0;
    long high = 0;
    for (Part part : Inequality.partsOf(term)) {
      if (!part.isLinear()) {
        low = Math.addExact(low, part.min());
        high = Math.addExact(high, part.max());
      }
    }
    LinearForm form = EventWeightsBuilder.ofLinearParts(term, run, meter).toForm(low, high);
    return new LinearForm(
        distinct.computeIfAbsent(form.weights(), it -> it), form.unit(), form.low(), form.high());
  }
}
