package io.cutcheck.verify.sums;

import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Works out the linear forms of one question's terms, each once. */
public final class LinearForms {
  private final Run run;
  private final Meter meter;
  private final Map<GroundTerm, LinearForm> forms = new IdentityHashMap<>();

  /** Equal weights are one object, so that comparing them later costs nothing. */
  private final Map<EventWeights, EventWeights> distinct = new HashMap<>();

  private final Map<ScaledLocal, ProcessWeights> scaled = new HashMap<>();

  final RunningCeilings ceilings;

  private record ScaledLocal(Part part, long unit) {}

  public LinearForms(Run run, Meter meter) {
    this.ceilings = new RunningCeilings(run, meter);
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
    LinearForm form =
        Lists.any(Inequality.partsOf(term), it -> it.term() instanceof Traffic)
            ? EventWeightsBuilder.ofLinearParts(term, run, meter).toForm(low, high)
            : ofLocals(term, low, high);
    return new LinearForm(
        distinct.computeIfAbsent(form.weights(), it -> it), form.unit(), form.low(), form.high());
  }

  /** Without messages, each process's weights are the changes of its one local. */
  private LinearForm ofLocals(GroundTerm term, long low, long high) {
    List<Part> parts = Lists.filter(Inequality.partsOf(term), Part::isLinear);
    meter.charge(10L * parts.size());
    long unit = parts.isEmpty() ? 1 : unitOf(parts);
    long constant = Inequality.constantOf(term);
    List<ProcessWeights> processes = new ArrayList<>();
    for (Part part : parts) {
      Local local = (Local) part.term();
      constant =
          Math.addExact(constant, Math.multiplyExact(part.factor(), local.values()[local.first()]));
      processes.add(
          scaled.computeIfAbsent(
              new ScaledLocal(part, unit),
              _ -> {
                meter.charge(2L * local.pieces());
                return ProcessWeights.of(part, unit, run);
              }));
    }
    return new LinearForm(
        new EventWeights(processes),
        unit,
        Math.addExact(constant, low),
        Math.addExact(constant, high));
  }

  /** The greatest common divisor of the locals' changes, with the sign of the first. */
  private long unitOf(List<Part> parts) {
    long unit = 0;
    int sign = 0;
    for (Part part : parts) {
      Local local = (Local) part.term();
      for (int piece = local.first(); piece < local.last() && unit != 1; piece++) {
        long change =
            Math.multiplyExact(
                part.factor(),
                Math.subtractExact(local.values()[piece + 1], local.values()[piece]));
        unit = EventWeightsBuilder.gcd(change, unit);
        sign = sign == 0 ? Long.signum(change) : sign;
      }
      meter.charge(unit == 1 ? 0 : local.pieces());
    }
    return sign * unit;
  }
}
