package io.cutcheck.detect.pair;

import io.cutcheck.detect.formula.Flight;
import io.cutcheck.detect.formula.Steps;
import io.cutcheck.detect.order.Order;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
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
final class Thresholds implements Matcher {
  private record Key(Steps guard, Steps value, boolean high) {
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

  private final Sides sides;
  private final Map<Key, int[]> stateSides = new HashMap<>();
  private final Map<Flight, int[]> messageSides = new IdentityHashMap<>();
  private final List<IntArrayList> links = new ArrayList<>(); // 2 * partner + (1 if strict)
  private final LongArrayList scores = new LongArrayList();
  private final LongArrayList bestOfSide = new LongArrayList();
  private final LongArrayList bestOfPartners = new LongArrayList();

  private int[] bottoms;
  private int[] tops;
  private int[] stackedIntervals;

  private long[] stackedScores;

  Thresholds(Order order) {
    this.sides = new Sides(order);
  }

  /** The side for a guard and a value of one process. Either may be null. */
  int[] states(Steps guard, Steps value, boolean high) {
    Key key = new Key(guard, value, high);
    int[] known = stateSides.get(key);
    if (known == null) {
      int process = (guard != null ? guard : value).process();
      known =
          new int[] {sides.addStates(process, guard, value == null ? List.of() : List.of(value))};
      score(known[0], value, high);
      stateSides.put(key, known);
    }
    return known;
  }

  int[] messages(Flight flight) {
    return messageSides.computeIfAbsent(
        flight,
        _ -> {
          int[] added = sides.addMessages(flight);
          Arrays.stream(added).forEach(side -> score(side, null, true));
          return added;
        });
  }

  private void score(int side, Steps value, boolean high) {
    long best = Long.MIN_VALUE;
    for (int interval = sides.first(side), step = 0; interval < sides.first(side + 1); interval++) {
      while (value != null && value.end(step) <= sides.state(interval)) {
        step++;
      }
      long score = value == null ? 0 : high ? value.value(step) : ~value.value(step);
      scores.add(score);
      best = Math.max(best, score);
    }
    links.add(new IntArrayList());
    bestOfSide.add(best);
    bestOfPartners.add(Long.MIN_VALUE);
  }

  void link(int[] some, int[] others, boolean strict) {
    for (int side : some) {
      for (int other : others) {
        linkOneWay(side, other, strict);
        linkOneWay(other, side, strict);
      }
    }
  }

  private void linkOneWay(int side, int partner, boolean strict) {
    links.get(side).add(2 * partner + (strict ? 1 : 0));
    bestOfPartners.set(side, Math.max(bestOfPartners.getLong(side), bestOfSide.getLong(partner)));
  }

  @Override
  public Sides sides() {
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
  public int meet(int interval, Past past) {
    int side = sides.sideOf(interval);
    long score = scores.getLong(interval);
    if (bestOfPartners.getLong(side) < ~score) {
      return NO_MATCH;
    }
    if (past.covers(sides.process(side))) {
      push(side, interval, score); // first, as one message can be both halves of a case
    }
    int[] linked = links.get(side).elements();
    for (int i = links.get(side).size() - 1; i >= 0; i--) {
      int latest = latestScoring(linked[i] >> 1, ~score, (linked[i] & 1) != 0);
      if (latest != NO_MATCH && !past.hasEnded(latest)) {
        return latest;
      }
    }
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
