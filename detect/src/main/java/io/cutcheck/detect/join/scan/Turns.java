package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Divides each bucket of rows that come and go, such as the holders of a lock, into <em>turns</em>:
 * every row of one has left before any row of the next has entered. Rows of different turns then
 * share no cut. The order is asked only about neighbouring turns, whose events are close, and
 * transitivity does the rest.
 */
final class Turns {
  private static final int LARGEST_TURN = 12;

  /**
   * It stops once more than one in so many rows, and a few more, have overlapped the turn before.
   */
  private static final int ROWS_PER_OVERLAP = 16;

  private static final int FEW_OVERLAPS = 256;
  private static final int STEPS_PER_ROW = 12;
  private static final int STEPS_PER_PAIR = 8;

  /** Each bucket's first turn has the bucket's number. */
  final int[] ofRow;

  private final JoinContext context;
  private final Table table;
  private final int[] rows;

  /** The first place of each turn of the present bucket. */
  private final IntArrayList starts = new IntArrayList();

  private int count;
  private long overlaps;

  /** Only the wanted buckets are divided. */
  Turns(Table table, HashIndex index, IntPredicate isWanted) {
    this.context = table.scope.context;
    this.table = table;
    context.meter.charge((long) STEPS_PER_ROW * table.size());
    long[] ranks = new long[table.size()];
    Arrays.setAll(ranks, table::openingEvent);
    Arrays.setAll(ranks, row -> ranks[row] < 0 ? -1 : context.ranks[(int) ranks[row]]);
    this.rows = SortedBuckets.sorted(index, ranks);
    this.ofRow = new int[table.size()];
    Arrays.setAll(ofRow, index::bucketOf);
    this.count = index.bucketCount();
    for (int bucket = 0;
        bucket < index.bucketCount()
            && overlaps <= FEW_OVERLAPS + index.start(bucket) / ROWS_PER_OVERLAP;
        bucket++) {
      if (isWanted.test(bucket) && divide(index.start(bucket), index.start(bucket + 1))) {
        number(index.start(bucket + 1));
      }
    }
  }

  /** Whether a match needs one cut to lie within a row of each of the two tables. */
  static boolean applyTo(Table one, Table other) {
    JoinContext context = one.scope.context;
    return context.timeMatters
        && context.fixedMessages.isEmpty()
        && comesAndGoes(one.member())
        && comesAndGoes(other.member());
  }

  private static boolean comesAndGoes(BoundName name) {
    return name != null
        && (name.sort() == BoundName.Sort.CURRENT_STATE
            || name.sort() == BoundName.Sort.IN_FLIGHT_MESSAGE);
  }

  int count() {
    return count;
  }

  /** Each row starts a turn, which swallows those before it until it follows one. */
  private boolean divide(int start, int end) {
    starts.clear();
    for (int place = start; place < end; place++) {
      int first = place;
      while (!starts.isEmpty() && !haveLeft(starts.topInt(), first, rows[place])) {
        first = starts.popInt();
        overlaps++;
      }
      if (place - first >= LARGEST_TURN) {
        return false;
      }
      starts.push(first);
    }
    return true;
  }

  private boolean haveLeft(int start, int end, int entering) {
    Events events = context.order.events();
    int opening = table.openingEvent(entering);
    for (int place = end - 1; place >= start; place--) {
      int closing = table.closingEvent(rows[place]);
      context.meter.charge(STEPS_PER_PAIR);
      if (closing < 0
          || opening < 0
          || closing != opening
              && !context.reachability.isBefore(
                  events.processOf(closing),
                  events.numberOf(closing),
                  events.processOf(opening),
                  events.numberOf(opening))) {
        return false;
      }
    }
    return true;
  }

  private void number(int end) {
    for (int turn = 1; turn < starts.size(); turn++, count++) {
      int stop = turn + 1 < starts.size() ? starts.getInt(turn + 1) : end;
      for (int place = starts.getInt(turn); place < stop; place++) {
        ofRow[rows[place]] = count;
      }
    }
  }
}
