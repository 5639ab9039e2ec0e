package io.cutcheck.detect.search.boxes;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.search.space.SearchBox;
import io.cutcheck.detect.search.space.SearchSpace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Counts cuts without visiting them, as model counters do (Bayardo and Pehoushek 2000). Lanes that
 * no edge between open moves joins are independent, so their counts multiply; joined lanes are
 * split at such an edge, and their count is remembered. A box that takes too long this way is
 * handed back to be split. The space must have no cycles.
 */
public final class CutCounter implements BoxExaminer {
  private static final long STEPS_PER_TRY = 1 << 17;
  private static final int STEPS_PER_PART = 48;
  private static final int MAX_DEPTH = 256;
  private static final int WORDS_PER_ENTRY = 32;

  private final SearchSpace space;
  private final Edges needs;
  private final Edges neededBy;
  private final int[] leaders;
  private final int[] degrees;
  private final Map<IntArrayList, BigInteger> known = new HashMap<>();
  private BigInteger cuts = BigInteger.ZERO;
  private int knownWords;
  private long steps;
  private long stepLimit;

  public CutCounter(SearchSpace space) {
    this.space = space;
    this.needs = space.needs();
    this.neededBy = space.neededBy();
    this.leaders = new int[space.lanes()];
    this.degrees = new int[space.lanes()];
  }

  @Override
  public int examine(SearchBox box) {
    int[] lanes = IntStream.range(0, space.lanes()).toArray();
    stepLimit = steps + STEPS_PER_TRY;
    BigInteger count = count(box, lanes, 0);
    if (count == null) {
      join(box, lanes);
      return splitOf(box, busiest(lanes));
    }
    cuts = cuts.add(count);
    return COVERED;
  }

  @Override
  public long steps() {
    return steps;
  }

  @Override
  public BigInteger cuts() {
    return cuts;
  }

  /** The count for some lanes that are independent of all others, or null if time is up. */
  private BigInteger count(SearchBox box, int[] lanes, int depth) {
    join(box, lanes);
    int[] laneLeaders = new int[lanes.length];
    Arrays.setAll(laneLeaders, index -> leaderOf(lanes[index]));
    BigInteger product = BigInteger.ONE;
    IntArrayList splits = new IntArrayList();
    for (int lane : lanes) {
      if (degrees[lane] == 0) {
        product = product.multiply(BigInteger.valueOf(box.width(lane) + 1L));
      } else if (leaders[lane] == lane) {
        splits.add(lane);
        splits.add(splitOf(box, busiest(part(lanes, laneLeaders, lane))));
      }
    }
    for (int index = 0; index < splits.size(); index += 2) {
      int[] part = part(lanes, laneLeaders, splits.getInt(index));
      BigInteger count = countJoined(box, part, splits.getInt(index + 1), depth);
      if (count == null) {
        return null;
      }
      product = product.multiply(count);
    }
    return product;
  }

  private BigInteger countJoined(SearchBox box, int[] lanes, int split, int depth) {
    IntArrayList key = new IntArrayList(2 * lanes.length);
    for (int lane : lanes) {
      key.add(box.low(lane));
      key.add(box.high(lane));
    }
    BigInteger count = known.get(key);
    if (count != null || steps > stepLimit || depth > MAX_DEPTH) {
      return count;
    }
    count = BigInteger.ZERO;
    for (int side = 0; side < 2; side++) {
      long mark = box.mark();
      box.narrow(split, side == 1);
      BigInteger half = count(box, lanes, depth + 1);
      box.undo(mark);
      if (half == null) {
        return null;
      }
      count = count.add(half);
    }
    if ((knownWords += key.size() + WORDS_PER_ENTRY) > EngineLimits.CUT_COUNT_WORDS) {
      known.clear();
      knownWords = 0;
    }
    known.put(key, count);
    return count;
  }

  /** Unites the lanes that an edge between open moves joins, and counts each lane's edges. */
  private void join(SearchBox box, int[] lanes) {
    for (int lane : lanes) {
      leaders[lane] = lane;
      degrees[lane] = 0;
    }
    for (int lane : lanes) {
      int start = needs.first(box.low(lane));
      int end = needs.first(box.high(lane));
      for (int edge = start; edge < end; edge++) {
        int other = space.laneOf(needs.target(edge));
        if (other != lane && box.isOpen(needs.target(edge))) {
          degrees[lane]++;
          degrees[other]++;
          leaders[leaderOf(lane)] = leaderOf(other);
        }
      }
      steps += 4 + end - start;
    }
    steps += STEPS_PER_PART;
  }

  private int leaderOf(int lane) {
    while (leaders[lane] != lane) {
      leaders[lane] = leaders[leaders[lane]];
      lane = leaders[lane];
    }
    return lane;
  }

  private int[] part(int[] lanes, int[] laneLeaders, int leader) {
    IntArrayList part = new IntArrayList(lanes.length);
    for (int index = 0; index < lanes.length; index++) {
      if (laneLeaders[index] == leader) {
        part.add(lanes[index]);
      }
    }
    return part.toIntArray();
  }

  private int busiest(int[] lanes) {
    int busiest = lanes[0];
    for (int lane : lanes) {
      busiest = degrees[lane] > degrees[busiest] ? lane : busiest;
    }
    return busiest;
  }

  /** Of the lane's moves that have an edge to another lane's open move, the one most central. */
  private int splitOf(SearchBox box, int lane) {
    int middle = box.low(lane) + box.width(lane) / 2;
    for (int offset = 0; ; offset = offset < 0 ? -offset : -offset - 1) {
      int move = middle + offset;
      steps++;
      if (move >= box.low(lane)
          && move < box.high(lane)
          && (isJoined(box, needs, move) || isJoined(box, neededBy, move))) {
        return move;
      }
    }
  }

  private boolean isJoined(SearchBox box, Edges edges, int move) {
    for (int edge = edges.first(move); edge < edges.first(move + 1); edge++) {
      int other = edges.target(edge);
      if (space.laneOf(other) != space.laneOf(move) && box.isOpen(other)) {
        return true;
      }
    }
    return false;
  }
}
