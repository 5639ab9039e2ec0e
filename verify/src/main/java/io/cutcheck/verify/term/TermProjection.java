package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Bounds a term by one that depends on only some processes. What the others do is taken at its
 * worst.
 */
public final class TermProjection {
  private final BitSet kept = new BitSet();
  private final CutInterval whole;
  private final Meter meter;
  private final TermBuilder terms;
  private final Map<GroundTerm, GroundTerm> floors = new IdentityHashMap<>();
  private final Map<GroundTerm, GroundTerm> ceilings = new IdentityHashMap<>();

  private TermProjection(int[] processes, CutInterval whole, Meter meter) {
    IntStream.of(processes)
        .filter(process -> process >= 0 && process < whole.lower().length)
        .forEach(kept::set);
    this.whole = whole;
    this.meter = meter;
    this.terms = new TermBuilder(meter);
  }

  /** A condition on these processes that is true only where the given one is. */
  public static GroundTerm implying(
      GroundTerm condition, int[] processes, CutInterval whole, Meter meter) {
    return new TermProjection(processes, whole, meter).bound(condition, false);
  }

  private GroundTerm bound(GroundTerm term, boolean above) {
    meter.charge(10);
    Map<GroundTerm, GroundTerm> known = above ? ceilings : floors;
    if (!known.containsKey(term)) {
      known.put(term, compute(term, above));
    }
    return known.get(term);
  }

  private GroundTerm compute(GroundTerm term, boolean above) {
    return switch (term) {
      case Extreme it ->
          terms.extreme(
              it.greatest(), it.operands().stream().map(operand -> bound(operand, above)).toList());
      case Sum it ->
          terms.sum(
              it.constant(),
              it.parts().stream()
                  .map(
                      part ->
                          new Part(part.factor(), bound(part.term(), above == part.factor() > 0)))
                  .toList());
      case Threshold it -> {
        GroundTerm reached = terms.atLeast(bound(it.term(), above == it.reached()), it.bound());
        yield it.reached() ? reached : terms.not(reached);
      }
      default ->
          IntStream.of(new RelevantEvents(term, whole, meter).processes()).allMatch(kept::get)
              ? term
              : new Constant(above ? term.max() : term.min());
    };
  }
}
