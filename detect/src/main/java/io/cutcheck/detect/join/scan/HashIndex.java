package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import java.util.List;

/**
 * A table's rows in buckets, one for each combination of values that they have on their side of
 * some equalities. With no equalities, there is one bucket.
 */
final class HashIndex {
  private static final int STEPS_PER_ROW = 6;

  private final TupleIndex tuples;
  private final int[] bucketOfRow;
  private final int[] starts;

  /** The rows, bucket by bucket. A {@link ZoneMap} may reorder those of one bucket. */
  final int[] rows;

  HashIndex(Table table, List<Scalar> sides) {
    List<Node> nodes = sides.stream().map(table::compile).toList();
    tuples =
        new TupleIndex(
            nodes,
            table.expectedValues(sides),
            table.expectedValues(sides.subList(0, Math.min(1, sides.size()))));
    bucketOfRow = new int[table.size()];
    int[] found = new int[Batch.CAPACITY];
    for (int start = 0; start < table.size(); start += Batch.CAPACITY) {
      Batch batch = table.rowsFrom(start);
      nodes.forEach(node -> node.evaluate(batch));
      tuples.add(Batch.ALL_ROWS, batch.size(), found);
      System.arraycopy(found, 0, bucketOfRow, start, batch.size());
      table.scope.context.meter.charge((long) STEPS_PER_ROW * nodes.size() * batch.size());
    }
    starts = new int[tuples.size() + 2];
    for (int bucket : bucketOfRow) {
      starts[bucket + 2]++;
    }
    for (int bucket = 2; bucket < starts.length; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    rows = new int[bucketOfRow.length];
    for (int row = 0; row < rows.length; row++) {
      rows[starts[bucketOfRow[row] + 1]++] = row;
    }
    if (table.hasOneRowEach()) {
      mergeRowsOfEachProcess(table);
    }
  }

  /** A value that comes back would otherwise make an aggregate count its process twice. */
  private void mergeRowsOfEachProcess(Table table) {
    int kept = 0;
    for (int bucket = 0, place = 0; bucket < bucketCount(); bucket++) {
      int end = starts[bucket + 1];
      starts[bucket] = kept;
      for (; place < end; place++) {
        if (kept == starts[bucket] || !table.absorbs(rows[kept - 1], rows[place])) {
          rows[kept++] = rows[place];
        }
      }
    }
    starts[bucketCount()] = kept;
  }

  /** The bucket for each of some rows, by what the nodes have just been evaluated to. */
  void find(List<Node> keys, int[] selected, int count, int[] buckets) {
    tuples.find(keys, selected, count, buckets);
  }

  /** Gives a new filter a zone for each bucket, with the bucket's number. */
  void summarise(ZoneFilter filter) {
    filter.summariseAll(bucketOfRow, bucketCount());
  }

  int bucketOf(int row) {
    return bucketOfRow[row];
  }

  int bucketCount() {
    return tuples.size();
  }

  /** The bucket's first place in {@link #rows}; the bucket count gives the total. */
  int start(int bucket) {
    return starts[bucket];
  }

  int sizeOf(int bucket) {
    return starts[bucket + 1] - starts[bucket];
  }
}
