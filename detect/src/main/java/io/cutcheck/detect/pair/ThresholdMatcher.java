package io.cutcheck.detect.pair;

import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Matches cases in which one side's value must be at least, or above, the other's, and cases with
 * no values. Each interval has a score: the value on the high side and its complement on the low
 * side, so that more is better on both and nothing overflows. A side needs to remember only the
 * intervals that no later one beats, which makes a stack with falling scores and rising ends.
 */
final class ThresholdMatcher implements IntervalMatcher {
  private record Key(StepFunction guard, StepFunction value, boolean high) {
    // Written out because the generated ones are slow until the compiler has warmed up.
    @Override
    public int hashCode() {
      return (System.identityHashCode(guard) * 31 + System.identityHashCode(value)) * 2
          + (high ? 1 : 0);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key
          && guard == key.guard
          && value == key.value
          && high == key.high;
    }
  }

  /** One half of a case: sides with consecutive numbers. Messages have one for each receiver. */
  static final class Half {
    private final int from;
    private final int to;

    /** For each partner, its first side and then twice its last, plus 1 if the link is strict. */
    private final IntArrayList links = new IntArrayList();

    private long partnerSides;
    private long best = Long.MIN_VALUE;
    private long bestOfPartners = Long.MIN_VALUE;

    private Half(int from, int to) {
      this.from = from;
      this.to = to;
    }

    private void linkTo(Half partner, boolean strictly) {
      links.add(partner.from);
      links.add(2 * (partner.to - 1) + (strictly ? 1 : 0));
      partnerSides += partner.to - partner.from;
      bestOfPartners = Math.max(bestOfPartners, partner.best);
    }
  }

  private static final int PARTNERS_PER_STEP = 4;

  private final IntervalSets sides;
  private final Map<Key, Half> stateHalves = new HashMap<>();
  private final Map<InFlightSum, Half> messageHalves = new IdentityHashMap<>();
  private final List<Half> halfOfSide = new ArrayList<>();
  private final LongArrayList scores = new LongArrayList();

  private int[] bottoms;
  private int[] tops;
  private int[] stackedIntervals;
  private long[] stackedScores;
  private final Meter meter;

  ThresholdMatcher(EventOrder order, Meter meter) {
    this.meter = meter;
    this.sides = new IntervalSets(order);
  }

  /** The half for a guard and a value of one process. Either may be null. */
  Half states(StepFunction guard, StepFunction value, boolean high) {
    Key key = new Key(guard, value, high);
    Half known = stateHalves.get(key);
    if (known == null) {
      int process = (guard != null ? guard : value).process();
      sides.addStates(process, guard, value == null ? List.of() : List.of(value));
      known = newest(value, high);
      stateHalves.put(key, known);
    }
    return known;
  }

  Half messages(InFlightSum flight) {
    return messageHalves.computeIfAbsent(
        flight,
        _ -> {
          sides.addMessages(flight);
          return newest(null, true);
        });
  }

  /** Scores the sides that were just added. */
  private Half newest(StepFunction value, boolean high) {
    Half half = new Half(halfOfSide.size(), sides.count());
    halfOfSide.addAll(Collections.nCopies(half.to - half.from, half));
    int end = sides.first(half.to);
    for (int interval = sides.first(half.from), step = 0; interval < end; interval++) {
      while (value != null && value.end(step) <= sides.state(interval)) {
        step++;
      }
      long score = value == null ? 0 : high ? value.value(step) : ~value.value(step);
      scores.add(score);
      half.best = Math.max(half.best, score);
    }
    return half;
  }

  void link(Half one, Half other, boolean strict) {
    one.linkTo(other, strict);
    other.linkTo(one, strict);
  }

  @Override
  public IntervalSets sides() {
    return sides;
  }

  @Override
  public void restart() {
    bottoms = new int[sides.count()];
    Arrays.setAll(bottoms, sides::first);
    tops = bottoms.clone();
    stackedIntervals = new int[scores.size()];
    stackedScores = new long[scores.size()];
  }

  @Override
  public int meet(int interval, CausalPast past) {
    int side = sides.sideOf(interval);
    long score = scores.getLong(interval);
    Half half = halfOfSide.get(side);
    if (half.bestOfPartners < ~score) {
      return NO_MATCH;
    }
    if (past.covers(sides.process(side))) {
      push(side, interval, score); // first, as one message can be both halves of a case
    }
    int[] links = half.links.elements();
    for (int i = half.links.size() - 1; i > 0; i -= 2) {
      for (int other = links[i] >> 1; other >= links[i - 1]; other--) {
        int latest = latestScoring(other, ~score, (links[i] & 1) != 0);
        if (latest != NO_MATCH && !past.hasEnded(latest)) {
          return latest;
        }
      }
    }
    meter.charge(half.partnerSides / PARTNERS_PER_STEP);
    return NO_MATCH;
  }

  /** Of the side's intervals that score this much, or if strict more, the one that ends last. */
  private int latestScoring(int side, long needed, boolean strict) {
    int enough = bottoms[side] - 1;
    int tooLittle = tops[side];
    for (int probe = enough + 1; probe < tooLittle; probe = (enough + tooLittle + 1) >>> 1) {
      if (strict ? stackedScores[probe] > needed : stackedScores[probe] >= needed) {
        enough = probe;
      } else {
        tooLittle = probe;
      }
    }
    return enough < bottoms[side] ? NO_MATCH : stackedIntervals[enough];
  }

  private void push(int side, int interval, long score) {
    int endRank = sides.intervals.endRank(interval);
    int top = tops[side];
    if (top > bottoms[side] && sides.intervals.endRank(stackedIntervals[top - 1]) >= endRank) {
      return; // a message that overtakes another; they all score the same
    }
    while (top > bottoms[side] && stackedScores[top - 1] <= score) {
      top--;
    }
    stackedIntervals[top] = interval;

    stackedScores[top] = score;
    tops[side] = top + 1;
  }
}
