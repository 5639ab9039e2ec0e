package io.cutcheck.verify.solved;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Writes a sliding term out for its window. It visits only what is open there. */
final class OpenPart {
  private static final int STEPS_PER_TERM = 10;

  private final Meter meter;
  private final TermBuilder terms;
  private final Map<SlidingTerm, GroundTerm> shared = new IdentityHashMap<>();

  private OpenPart(Meter meter) {
    this.meter = meter;
    terms = new TermBuilder(meter);
    terms.keepSumsWhole();
  }

  static GroundTerm of(SlidingTerm term, Meter meter) {
    return new OpenPart(meter).written(term);
  }

  private GroundTerm written(SlidingTerm term) {
    meter.charge(STEPS_PER_TERM);
    if (!term.isOpen()) {
      return new Constant(term.min);
    }
    GroundTerm result = term.isShared() ? shared.get(term) : null;
    if (result == null) {
      result = fresh(term);
      if (term.isShared()) {
        shared.put(term, result);
      }
    }
    return result;
  }

  private GroundTerm fresh(SlidingTerm term) {
    return switch (term) {
      case SlidingLeaf.Pieces it ->
          new GroundTerm.Local(it.process, it.states, it.values, it.first, it.last, it.min, it.max);
      case SlidingLeaf.Flights it -> traffic(it);
      case SlidingTerm.Total it -> sum(it);
      case SlidingTerm.Pick it -> extreme(it);
      case SlidingTerm.Compared it -> {
        GroundTerm reached = terms.atLeast(written(it.operands[0]), it.bound);
        yield it.reached ? reached : terms.not(reached);
      }
      case SlidingTerm.Either it ->
          terms.choice(written(it.operands[0]), written(it.operands[1]), written(it.operands[2]));
      case SlidingTerm.Computed it when it.operation == Basic.AT_LEAST ->
          terms.atLeast(written(it.operands[0]), written(it.operands[1]));
      case SlidingTerm.Computed it ->
          terms.binary(it.operation, written(it.operands[0]), written(it.operands[1]));
      case SlidingTerm.Fixed it -> new Constant(it.min);
    };
  }

  private GroundTerm traffic(SlidingLeaf.Flights flights) {
    var messages = new IntArrayList();
    var weights = new LongArrayList();
    for (int slot = flights.nextOpen(0); slot >= 0; slot = flights.nextOpen(slot + 1)) {
      messages.add(flights.messages[slot]);
      weights.add(flights.weights[slot]);
    }
    meter.charge(2L * messages.size() + flights.messages.length / Long.SIZE);
    GroundTerm open = GroundTerm.Traffic.of(messages.toIntArray(), weights.toLongArray());
    return terms.sum(Math.subtractExact(flights.min, open.min()), List.of(new Part(1, open)));
  }

  private GroundTerm sum(SlidingTerm.Total total) {
    meter.charge(total.operands.length / Long.SIZE);
    List<Part> parts = new ArrayList<>();
    long settled = total.min;
    for (int slot = total.nextOpen(0); slot >= 0; slot = total.nextOpen(slot + 1)) {
      SlidingTerm operand = total.operands[slot];
      long factor = total.factors[slot];
      long least = Math.multiplyExact(factor, factor > 0 ? operand.min : operand.max);
      settled = Math.subtractExact(settled, least);
      parts.add(new Part(factor, written(operand)));
    }
    return terms.sum(settled, parts);
  }

  /** The nearer bound stands for the settled operands, since none of them beats it. */
  private GroundTerm extreme(SlidingTerm.Pick pick) {
    meter.charge(pick.operands.length / Long.SIZE);
    List<GroundTerm> operands = new ArrayList<>();
    if (pick instanceof SlidingTerm.OfNumbers) {
      operands.add(new Constant(pick.greatest ? pick.min : pick.max));
    }
    for (int slot = pick.nextOpen(0); slot >= 0; slot = pick.nextOpen(slot + 1)) {
      operands.add(written(pick.operands[slot]));
    }
    return terms.extreme(pick.greatest, operands);
  }
}
