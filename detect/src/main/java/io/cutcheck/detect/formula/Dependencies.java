package io.cutcheck.detect.formula;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Trace;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/** The processes on whose states some formulas depend. */
public final class Dependencies {
  private final Trace trace;
  private final BitSet processes = new BitSet();
  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>(4));
  private boolean readsMessages;
  private long work;

  private Dependencies(Trace trace) {
    this.trace = trace;
  }

  /** Of a formula or a term. */
  public static Dependencies of(Object whole, Trace trace, Meter meter) {
    Dependencies dependencies = new Dependencies(trace);
    dependencies.add(whole);
    meter.charge(dependencies.work);
    return dependencies;
  }

  /** In ascending order. */
  public int[] processes() {
    return processes.stream().toArray();
  }

  public boolean readsMessages() {
    return readsMessages;
  }

  private void add(Object part) {
    work += 10;
    switch (part) {
      case StepFunction function -> processes.set(function.process());
      case Formula.Local local -> processes.set(local.holds().process());
      case InFlightSum sum -> {
        readsMessages = true;
        processes.or(sum.endpoints(trace));
      }
      default -> {
        if (seen.add(part)) {
          Subformulas.of(part).forEach(this::add);
        }
      }
    }
  }
}
