package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.detect.join.interval.Splits;
import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Drops the rows in which some condition is false throughout. */
final class Filter {
  /** What a batch counts as beside its rows. */
  static final int STEPS_PER_BATCH = 16;

  private static final int ROWS_PER_DROPPED = 4;
  private static final int LONGEST_PAUSE = 16 * Batch.CAPACITY;

  private final List<Node> conditions;
  private final int[] costs;
  private final Meter meter;
  private final int[] kept = new int[Batch.CAPACITY];

  /** The conditions that some row has passed without being sure to meet them. */
  private final BitSet doubted = new BitSet();

  /** By row that is left: 1 if all conditions are true throughout, and otherwise 0. */
  final int[] sure = new int[Batch.CAPACITY];

  private boolean inVain;
  private int pause;
  private int rowsToSkip;

  Filter(Scope scope, List<Scalar> conditions) {
    this(scope, conditions, List.of());
  }

  /** The nodes are tested after the conditions that have no aggregates, and before the others. */
  Filter(Scope scope, List<Scalar> scalars, List<Node> nodes) {
    List<Scalar> cheap = Lists.filter(scalars, it -> !Scalars.hasAggregate(it));
    this.conditions = new ArrayList<>(scope.compile(cheap));
    this.costs = new int[scalars.size() + nodes.size()];
    Arrays.setAll(costs, at -> at < cheap.size() ? Scope.costOf(cheap.get(at)) : 2);
    conditions.addAll(nodes);
    for (Scalar dear : Lists.filter(scalars, Scalars::hasAggregate)) {
      costs[conditions.size()] = Scope.costOf(dear);
      conditions.add(scope.compile(dear));
    }
    this.meter = scope.context.meter;
  }

  /** Whether any row is left. */
  boolean apply(Batch batch) {
    Arrays.fill(sure, 0, batch.size(), 1);
    for (int i = 0; i < costs.length && batch.size() > 0; i++) {
      Node condition = charged(i, batch);
      condition.evaluate(batch);
      int count = 0;
      long doubts = 0;
      for (int row = 0; row < batch.size(); row++) {
        kept[count] = row;
        count += (int) condition.high[row];
        sure[row] &= (int) condition.low[row];
        doubts |= condition.high[row] - condition.low[row];
      }
      if (doubts != 0) {
        doubted.set(i);
      }
      keep(batch, kept, count);
    }
    return batch.size() > 0;
  }

  /**
   * For a test that a later stage repeats: it is made less and less often while it drops few rows.
   */
  boolean applyIfUseful(Batch batch) {
    int before = batch.size();
    rowsToSkip -= before;
    inVain = false;
    if (rowsToSkip < 0) {
      apply(batch);
      inVain = ROWS_PER_DROPPED * (before - batch.size()) < before;
      pause = inVain ? Math.min(2 * pause + before, LONGEST_PAUSE) : 0;
      rowsToSkip = pause - before;
    }
    return batch.size() > 0;
  }

  /** Whether that has just made its test, and dropped few rows. */
  boolean wasInVain() {
    return inVain;
  }

  /** Drops all but these rows, from {@link #sure} too. */
  void keep(Batch batch, int[] rows, int count) {
    if (count < batch.size()) {
      Batch.gather(sure, rows, count, sure);
      batch.keep(rows, count);
    }
  }

  Stage before(Stage next) {
    return costs.length == 0
        ? next
        : batch -> {
          if (apply(batch)) {
            next.push(batch);
          }
        };
  }

  /** Whether the condition at this place was true throughout every row that has passed so far. */
  boolean wasAlwaysSure(int condition) {
    return !doubted.get(condition);
  }

  /** Goes by the condition that the fewest splits would decide, as it may close a case soonest. */
  void proposeSplits(Batch batch, Splits best, Splits scratch) {
    for (int i = 0; i < costs.length; i++) {
      if (!conditions.get(i).isExact()) {
        scratch.reset(best.level());
        Node condition = charged(i, batch);
        condition.reevaluate(batch);
        condition.proposeSplits(batch, Batch.ALL_ROWS, batch.size(), scratch);
        for (int row = 0; row < batch.size(); row++) {
          best.preferFewer(row, scratch.of(row));
        }
      }
    }
  }

  private Node charged(int place, Batch batch) {
    meter.charge(STEPS_PER_BATCH + (long) costs[place] * batch.size());
    return conditions.get(place);
  }
}
