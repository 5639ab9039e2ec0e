package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.interval.NameCursor;
import io.cutcheck.detect.join.interval.ScalarNode;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * A table's rows in buckets, one for each combination of values that they have on their side of
 * some equalities. With no equalities, there is one bucket.
 */
final class HashIndex {
  static final int NO_BUCKET = -1;

  private final int width;

  /** The values of each bucket, one after another. */
  private final LongArrayList values = new LongArrayList();

  /** Open addressing: a bucket's number plus one, or 0 for a free place. Never half full. */
  private int[] places = new int[16];

  private int bucketCount;
  private final int[] bucketOfRow;
  private final int[] starts;
  private final int[] rows;
  private final StepAccount steps;
  private final long[] key;

  HashIndex(RowTable table, List<Scalar> sides) {
    this.width = sides.size();
    this.key = new long[width];
    this.steps = table.context.steps();
    this.bucketOfRow = new int[table.size()];
    if (width > 0) {
      assignBuckets(table, sides);
    } else {
      bucketCount = 1;
      places[0] = 1;
    }
    starts = new int[bucketCount + 1];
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
  int bucketOf(ScalarNode[] nodes) {
    for (int i = 0; i < width; i++) {
      key[i] = nodes[i].min();
    }
    return places[placeOfKey()] - 1;
  }

  int bucketOfRow(int row) {
    return bucketOfRow[row];
  }

  int bucketCount() {
    return bucketCount;
  }

  /** The bucket's first slot; the bucket count gives the total. */
  int start(int bucket) {
    return starts[bucket];
  }

  int rowAt(int slot) {
    return rows[slot];
  }

  private void assignBuckets(RowTable table, List<Scalar> sides) {
    ScalarCompiler compiler = ScalarCompiler.forRows(table.context, table.name);
    NameCursor cursor = compiler.cursorOf(table.name);
    ScalarNode[] nodes = compiler.compile(sides).toArray(ScalarNode[]::new);
    int cost = 8 + ScalarCompiler.costOf(sides);
    for (int row = 0; row < bucketOfRow.length; row++) {
      table.moveTo(row, cursor);
      // Over a range, interval arithmetic might not see that the value is constant.
      cursor.setRange(cursor.from(), cursor.from());
      for (ScalarNode node : nodes) {
        node.evaluate();
      }
      int bucket = bucketOf(nodes);
      bucketOfRow[row] = bucket == NO_BUCKET ? addBucket() : bucket;
      steps.charge(cost);
    }
  }

  private int addBucket() {
    values.addElements(values.size(), key);
    places[placeOfKey()] = ++bucketCount;
    if (2 * bucketCount > places.length) {
      places = new int[4 * places.length];
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        values.getElements(bucket * width, key, 0, width);
        places[placeOfKey()] = bucket + 1;
      }
    }
    return bucketCount - 1;
  }

  private int placeOfKey() {
    long hash = 0;
    for (long value : key) {
      hash = HashCommon.mix(hash + value);
    }
    int place = (int) hash & places.length - 1;
    while (places[place] != 0 && !hasKey(places[place] - 1)) {
      place = place + 1 & places.length - 1;
      steps.charge(1);
    }
    return place;
  }

  private boolean hasKey(int bucket) {
    for (int i = 0; i < width; i++) {
      if (values.getLong(bucket * width + i) != key[i]) {
        return false;
      }
    }
    return true;
  }
}
