package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.interval.IntervalNode;
import io.cutcheck.detect.join.interval.NameCursor;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;

/**
 * A table's rows in buckets, by a hash of their side of some equalities. Different values may share
 * a bucket, so the equalities are still tested afterwards. With no equalities, there is one bucket.
 */
final class HashIndex {
  static final int NO_BUCKET = -1;

  private final Long2IntOpenHashMap buckets = new Long2IntOpenHashMap();
  private final int[] starts;
  private final int[] rows;

  HashIndex(RowTable table, List<Scalar> sides) {
    NodeCompiler compiler = NodeCompiler.forRows(table.context, table.name);
    NameCursor cursor = compiler.cursorOf(table.name);
    IntervalNode[] values = compiler.compile(sides).toArray(IntervalNode[]::new);
    int cost = 8 + NodeCompiler.costOf(sides);
    buckets.defaultReturnValue(NO_BUCKET);
    int[] bucketOfRow = new int[table.size()];
    for (int row = 0; row < bucketOfRow.length; row++) {
      table.moveTo(row, cursor);
      // Over a range, interval arithmetic might not see that the value is constant.
      cursor.setRange(cursor.from(), cursor.from());
      for (IntervalNode value : values) {
        value.evaluate();
      }
      int known = buckets.putIfAbsent(hashOf(values), buckets.size());
      bucketOfRow[row] = known == NO_BUCKET ? buckets.size() - 1 : known;
      table.context.steps().charge(cost);
    }
    starts = new int[buckets.size() + 1];
    for (int bucket : bucketOfRow) {
      starts[bucket]++;
    }
    for (int bucket = 1; bucket < starts.length; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    rows = new int[bucketOfRow.length];
    for (int row = rows.length - 1; row >= 0; row--) {
      rows[--starts[bucketOfRow[row]]] = row;
    }
  }

  /** The bucket for the values that the nodes have just been evaluated to. */
  int bucketOf(IntervalNode[] values) {
    return buckets.get(hashOf(values));
  }

  int bucketCount() {
    return buckets.size();
  }

  /** The bucket's first slot; the bucket count gives the total. */
  int start(int bucket) {
    return starts[bucket];
  }

  int rowAt(int slot) {
    return rows[slot];
  }

  private static long hashOf(IntervalNode[] values) {
    long hash = 0;
    for (IntervalNode value : values) {
      hash = HashCommon.murmurHash3(hash) + value.min();
    }
    return hash;
  }
}
