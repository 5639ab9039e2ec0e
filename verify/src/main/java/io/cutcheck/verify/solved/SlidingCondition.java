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
import it.unimi.dsi.fastutil.objects.ObjectArrays;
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
  private static final int STEPS_PER_VISIT = 4;
  private static final int VISITS_PER_CHARGE = 4096;

  final SlidingTerm root;

  private final CutInterval whole;
  private final Meter meter;

  // These serve only while it is built.
  private List<SlidingLeaf> leaves = new ArrayList<>();
  private final SharedParts shared = new SharedParts();
  private Map<GroundTerm, SlidingTerm> made = new IdentityHashMap<>();

  /** By process, the place of a state less that state. */
  private final int[] offsets;

  /** By the place of a state, where the readings of the event after it begin. */
  private final int[] firstReading;

  // By reading: the leaf that reads the event, and its tag for it.
  private SlidingLeaf[] readers;
  private int[] tags;

  private CutInterval window;
  private SlidingLeaf[] stale = {};
  private int staleCount;

  SlidingCondition(GroundTerm condition, CutInterval whole, Meter meter) {
    this.whole = whole;
    this.meter = meter;
    window = new CutInterval(whole.order(), whole.lower(), whole.lower());
    root = slidingOf(condition, 0);
    made = null;
    offsets = new int[whole.lower().length];
    int places = 0;
    for (int process = 0; process < offsets.length; process++) {
      offsets[process] = places - whole.lower()[process];
      places += whole.width(process);
    }
    firstReading = new int[places + 1];
    indexEvents();
    leaves = null;
  }

  private SlidingTerm slidingOf(GroundTerm term, int depth) {
    meter.charge(STEPS_PER_TERM);
    if (!shared.isWorthRemembering(term, depth)) {
      return fresh(term, depth + 1);
    }
    SlidingTerm known = made.get(term);
    if (known == null) {
      known = fresh(term, depth + 1);
      made.put(term, known);
    }
    return known;
  }

  private SlidingTerm fresh(GroundTerm term, int depth) {
    return switch (term) {
      case Local it -> listed(new SlidingLeaf.Pieces(it, whole));
      case Extreme it -> extreme(it, depth);
      case Threshold it ->
          new SlidingTerm.Compared(slidingOf(it.term(), depth), it.bound(), it.reached());
      case Sum it -> total(it, depth);
      case Traffic it -> listed(new SlidingLeaf.Flights(it, whole));
      case Choice it ->
          new SlidingTerm.Either(
              slidingOf(it.condition(), depth),
              slidingOf(it.then(), depth),
              slidingOf(it.otherwise(), depth));
      case Binary it when it.operation() == Basic.MULTIPLY && it.right().isBoolean() ->
          guarded(it.right(), it.left(), depth);
      case Binary it when it.operation() == Basic.MULTIPLY && it.left().isBoolean() ->
          guarded(it.left(), it.right(), depth);
      case Binary it ->
          new SlidingTerm.Computed(
              it.operation(), slidingOf(it.left(), depth), slidingOf(it.right(), depth));
      case GroundTerm.Constant it -> new SlidingTerm.Fixed(it.value());
    };
  }

  private SlidingLeaf listed(SlidingLeaf leaf) {
    leaves.add(leaf);
    return leaf;
  }

  private SlidingTerm guarded(GroundTerm guard, GroundTerm value, int depth) {
    return new SlidingTerm.Either(
        slidingOf(guard, depth), slidingOf(value, depth), new SlidingTerm.Fixed(0));
  }

  private SlidingTerm extreme(Extreme extreme, int depth) {
    SlidingTerm[] operands = new SlidingTerm[extreme.operands().size()];
    boolean areConditions = true;
    for (int slot = 0; slot < operands.length; slot++) {
      GroundTerm operand = extreme.operands().get(slot);
      areConditions &= operand.isBoolean();
      operands[slot] = slidingOf(operand, depth);
    }
    return areConditions
        ? new SlidingTerm.OfConditions(extreme.greatest(), operands)
        : new SlidingTerm.OfNumbers(extreme.greatest(), operands);
  }

  private SlidingTerm total(Sum sum, int depth) {
    SlidingTerm[] operands = new SlidingTerm[sum.parts().size()];
    long[] factors = new long[operands.length];
    for (int slot = 0; slot < operands.length; slot++) {
      Part part = sum.parts().get(slot);
      factors[slot] = part.factor();
      operands[slot] = slidingOf(part.term(), depth);
    }
    return new SlidingTerm.Total(sum.constant(), factors, operands);
  }

  /** A counting sort, which fills each event's readings from their end. */
  private void indexEvents() {
    SlidingLeaf.EventSink counter =
        (_, process, state, _) -> firstReading[offsets[process] + state - 1]++;
    leaves.forEach(it -> it.listEvents(whole, counter));
    for (int place = 1; place < firstReading.length; place++) {
      firstReading[place] = Math.addExact(firstReading[place], firstReading[place - 1]);
    }
    int count = firstReading[firstReading.length - 1];
    meter.charge(firstReading.length / 4 + 4L * count);
    readers = new SlidingLeaf[count];
    tags = new int[count];
    SlidingLeaf.EventSink filler =
        (leaf, process, state, tag) -> {
          int reading = --firstReading[offsets[process] + state - 1];
          readers[reading] = leaf;
          tags[reading] = tag;
        };
    leaves.forEach(it -> it.listEvents(whole, filler));
  }

  /** The new window lies within the interval. */
  void moveTo(CutInterval next) {
    long visits = offsets.length;
    for (int process = 0; process < offsets.length; process++) {
      visits += move(process, window.lower()[process], next.lower()[process], false);
      visits += move(process, window.upper()[process], next.upper()[process], true);
    }
    window = next;
    for (int at = 0; at < staleCount; at++) {
      stale[at].isStale = false;
      visits += stale[at].refresh();
      if (visits > VISITS_PER_CHARGE) {
        meter.charge(STEPS_PER_VISIT * visits);
        visits = 0;
      }
    }
    staleCount = 0;
    meter.charge(STEPS_PER_VISIT * visits);
  }

  private int move(int process, int from, int to, boolean isUpper) {
    int start = firstReading[offsets[process] + Math.min(from, to)];
    int end = firstReading[offsets[process] + Math.max(from, to)];
    int direction = from < to ? 1 : -1;
    stale = ObjectArrays.grow(stale, staleCount + end - start);
    for (int at = start; at < end; at++) {
      SlidingLeaf leaf = readers[at];
      leaf.pass(tags[at], isUpper, direction);
      if (!leaf.isStale) {
        leaf.isStale = true;
        stale[staleCount++] = leaf;
      }
    }
    return end - start;
  }
}
