package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.RowBatch;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * For the zone that each row of a batch is paired with, what a formula about the table's names
 * comes to over all the zone's rows. It is worked out for all zones when it is first needed.
 */
final class Summary extends Evaluator {
  /** How the intervals of a zone's rows become one. */
  enum Rollup {
    /** One that contains them all. */
    HULL,
    MIN,
    MAX,
    /** In which a range of past states counts once for each. */
    SUM
  }

  private final CandidateTable table;
  private final ZoneTree tree;
  private final int zoneSlot;
  private final Supplier<Evaluator> ofRows;
  private final Rollup rollup;

  // Complementing two values, with a flip of -1, makes the less of them the greater.
  private final long lowFlip;
  private final long highFlip;

  /** By zone, its interval's two ends, side by side. */
  private long[] bounds = new long[0];

  Summary(
      BlockContext context,
      Supplier<Evaluator> ofRows,
      Rollup rollup,
      CandidateTable table,
      ZoneTree tree,
      int slot) {
    super(context);
    this.table = table;
    this.tree = tree;
    this.zoneSlot = slot;
    this.ofRows = Lazy.of(ofRows);
    this.rollup = rollup;
    this.lowFlip = rollup == Rollup.MAX ? 0 : -1;
    this.highFlip = rollup == Rollup.MIN ? -1 : 0;
  }

  @Override
  public void evaluate(RowBatch batch) {
    if (bounds.length != 2 * tree.zones()) {
      summarise();
    }
    int[] zones = batch.members(zoneSlot);
    for (int row = 0; row < batch.size; row++) {
      low[row] = bounds[2 * zones[row]];
      high[row] = bounds[2 * zones[row] + 1];
    }
    context.charge(batch.size);
  }

  /** Whether it has a single value in each zone. */
  boolean isExactInEachZone() {
    summarise();
    return IntStream.range(0, tree.zones())
        .allMatch(zone -> bounds[2 * zone] == bounds[2 * zone + 1]);
  }

  private void summarise() {
    bounds = new long[2 * tree.zones()];
    for (int zone = 0; zone < tree.zones() && rollup != Rollup.SUM; zone++) {
      bounds[2 * zone] = Long.MIN_VALUE ^ lowFlip;
      bounds[2 * zone + 1] = Long.MIN_VALUE ^ highFlip;
    }
    table.forEachBatch(this::addRows);
    for (int zone = tree.zones() - 1; zone >= 0 && tree.isRefined(); zone--) {
      for (int part = tree.first(zone); !tree.isLeaf(zone) && part < tree.end(zone); part++) {
        add(zone, bounds[2 * part], bounds[2 * part + 1], 1);
      }
    }
    // No row of such a zone has partners. Any bounds are then right, but operators need some.
    for (int end = 0; end < bounds.length && rollup == Rollup.HULL; end += 2) {
      if (bounds[end] > bounds[end + 1]) {
        bounds[end] = bounds[end + 1] = 0;
      }
    }
  }

  private void addRows(RowBatch batch, int firstRow) {
    Evaluator values = ofRows.get();
    values.evaluate(batch);
    int[] leaves = tree.leafOfRow();
    for (int row = 0; row < batch.size; row++) {
      long count = rollup == Rollup.SUM ? Totals.multiplicity(table.names, batch, row) : 1;
      add(leaves[firstRow + row], values.low[row], values.high[row], count);
    }
  }

  private void add(int zone, long least, long greatest, long count) {
    if (rollup == Rollup.SUM) {
      Totals.add(bounds, zone, least, greatest, count);
    } else {
      bounds[2 * zone] = Math.max(bounds[2 * zone] ^ lowFlip, least ^ lowFlip) ^ lowFlip;
      bounds[2 * zone + 1] =
          Math.max(bounds[2 * zone + 1] ^ highFlip, greatest ^ highFlip) ^ highFlip;
    }
  }
}
