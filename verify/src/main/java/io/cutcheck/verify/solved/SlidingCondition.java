package io.cutcheck.verify.solved;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Binary;
import io.cutcheck.verify.term.GroundTerm.Choice;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.Operation.Basic;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * A condition on an interval of cuts, with bounds on all its parts in one window of that interval.
 * Moving the window visits only the parts that read the events which enter or leave it, and those
 * above them whose bounds change. Any order of windows is right; one that follows time is cheap.
 */
final class SlidingCondition {
  private static final int STEPS_PER_TERM = 12;
  private static final int STEPS_PER_VISIT = 2;

  /** A shared leaf with no more events is quicker to copy than to look up. */
  private static final int FEW_EVENTS = 8;

  final SlidingTerm root;

  private final CutInterval whole;
  private final Meter meter;
  private final List<SlidingLeaf> leaves = new ArrayList<>();
  private Map<GroundTerm, SlidingTerm> made = new IdentityHashMap<>();

  /** By process, the place of a state less that state. */
  private final int[] offsets;

  /** By the place of a state, where the readings of the event after it begin. */
  private final int[] firstReading;

  /** Each has a leaf's number in its high half, and that leaf's tag in the low. */
  private long[] readings;

  private CutInterval window;
  private final List<SlidingLeaf> stale = new ArrayList<>();

  SlidingCondition(GroundTerm condition, CutInterval whole, Meter meter) {
    this.whole = whole;
    this.meter = meter;
    window = new CutInterval(whole.order(), whole.lower(), whole.lower());
    root = slidingOf(condition);
    made = null;
    offsets = new int[whole.lower().length];
    int places = 0;
    for (int process = 0; process < offsets.length; process++) {
      offsets[process] = places - whole.lower()[process];
      places += whole.width(process);
    }
    firstReading = new int[places + 1];
    indexEvents();
  }

  private SlidingTerm slidingOf(GroundTerm term) {
    meter.charge(STEPS_PER_TERM);
    if (term instanceof Local it && it.pieces() <= FEW_EVENTS) {
      return listed(new SlidingLeaf.Pieces(it, whole));
    }
    SlidingTerm known = made.get(term);
    if (known == null) {
      known = fresh(term);
      made.put(term, known);
    }
    return known;
  }

  private SlidingTerm fresh(GroundTerm term) {
    return switch (term) {
      case Local it -> listed(new SlidingLeaf.Pieces(it, whole));
      case Extreme it -> extreme(it);
      case Threshold it -> new SlidingTerm.Compared(slidingOf(it.term()), it.bound(), it.reached());
      case Sum it -> total(it);
      case Traffic it -> listed(new SlidingLeaf.Flights(it, whole));
      case Choice it ->
          new SlidingTerm.Either(
              slidingOf(it.condition()), slidingOf(it.then()), slidingOf(it.otherwise()));
      case Binary it when it.operation() == Basic.MULTIPLY && it.right().isBoolean() ->
          guarded(it.right(), it.left());
      case Binary it when it.operation() == Basic.MULTIPLY && it.left().isBoolean() ->
          guarded(it.left(), it.right());
      case Binary it ->
          new SlidingTerm.Computed(it.operation(), slidingOf(it.left()), slidingOf(it.right()));
      case GroundTerm.Constant it -> new SlidingTerm.Fixed(it.value());
    };
  }

  private SlidingLeaf listed(SlidingLeaf leaf) {
    leaves.add(leaf);
    return leaf;
  }

  private SlidingTerm guarded(GroundTerm guard, GroundTerm value) {
    return new SlidingTerm.Either(slidingOf(guard), slidingOf(value), new SlidingTerm.Fixed(0));
  }

  private SlidingTerm extreme(Extreme extreme) {
    SlidingTerm[] operands = new SlidingTerm[extreme.operands().size()];
    boolean areConditions = true;
    for (int slot = 0; slot < operands.length; slot++) {
      GroundTerm operand = extreme.operands().get(slot);
      areConditions &= operand.isBoolean();
      operands[slot] = slidingOf(operand);
    }
    return areConditions
        ? new SlidingTerm.OfConditions(extreme.greatest(), operands)
        : new SlidingTerm.OfNumbers(extreme.greatest(), operands);
  }

  private SlidingTerm total(Sum sum) {
    SlidingTerm[] operands = new SlidingTerm[sum.parts().size()];
    long[] factors = new long[operands.length];
    for (int slot = 0; slot < operands.length; slot++) {
      Part part = sum.parts().get(slot);
      factors[slot] = part.factor();
      operands[slot] = slidingOf(part.term());
    }
    return new SlidingTerm.Total(sum.constant(), factors, operands);
  }

  /** A counting sort, which fills each event's readings from their end. */
  private void indexEvents() {
    SlidingLeaf.EventSink counter =
        (process, state, _) -> firstReading[offsets[process] + state - 1]++;
    leaves.forEach(it -> it.listEvents(whole, counter));
    for (int place = 1; place < firstReading.length; place++) {
      firstReading[place] = Math.addExact(firstReading[place], firstReading[place - 1]);
    }
    int count = firstReading[firstReading.length - 1];
    meter.charge(firstReading.length / 4 + 4L * count);
    readings = new long[count];
    for (int number = 0; number < leaves.size(); number++) {
      long high = (long) number << Integer.SIZE;
      leaves
          .get(number)
          .listEvents(
              whole,
              (process, state, tag) ->
                  readings[--firstReading[offsets[process] + state - 1]] = high | tag);
    }
  }

  /** The new window lies within the interval. */
  void moveTo(CutInterval next) {
    long visits = offsets.length;
    for (int process = 0; process < offsets.length; process++) {
      visits += move(process, window.lower()[process], next.lower()[process], false);
      visits += move(process, window.upper()[process], next.upper()[process], true);
    }
    window = next;
    meter.charge(STEPS_PER_VISIT * visits);
    for (int at = 0; at < stale.size(); at++) {
      stale.get(at).isStale = false;
      meter.charge(STEPS_PER_VISIT * stale.get(at).refresh());
    }
    stale.clear();
  }

  private int move(int process, int from, int to, boolean isUpper) {
    int start = firstReading[offsets[process] + Math.min(from, to)];
    int end = firstReading[offsets[process] + Math.max(from, to)];
    int direction = from < to ? 1 : -1;
    for (int at = start; at < end; at++) {
      SlidingLeaf leaf = leaves.get((int) (readings[at] >>> Integer.SIZE));
      leaf.pass((int) readings[at], isUpper, direction);
      if (!leaf.isStale) {
        leaf.isStale = true;
        stale.add(leaf);
      }
    }
    return end - start;
  }
}
