package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The next step of a nest, where a table's rows alone say which rows they will meet in it: their
 * <em>partners</em>. A zone of the table can then summarise its partners too, and be dropped for a
 * condition on those. So two pairs, such as two calls with their answers, are compared without
 * listing every first pair with every second one.
 *
 * @param tests its conditions on the partner and on names from before the table
 */
record Lookahead(Table table, AccessPath partners, List<Scalar> tests) {
  static Optional<Lookahead> of(AccessPath path, AccessPath next) {
    Table table = path.table();
    List<BoundName> both = Lists.concat(path.binds(), next.binds());
    List<Scalar> tests =
        Lists.filter(next.zoneTests(), it -> !both.containsAll(Scalars.freeNames(it)));
    boolean applies =
        !tests.isEmpty()
            && !next.links().isEmpty()
            && isPlain(path)
            && isPlain(next)
            && Lists.all(next.links(), link -> table.determines(link.probe()));
    return applies ? Optional.of(new Lookahead(table, next, tests)) : Optional.empty();
  }

  private static boolean isPlain(AccessPath path) {
    return path.binds().equals(path.table().names())
        && path.fallback().isEmpty()
        && !path.table().hasOneRowEach();
  }

  /**
   * For a scalar of the partners' table, a node that bounds it over the partners of each row of
   * this one. Nothing, if a row may have several values to look up, or no row has a partner.
   */
  Optional<Function<Scalar, Node>> hulls() {
    List<Scalar> probes = Lists.map(partners.links(), AccessPath.Link::probe);
    if (partners.table().size() == 0 || !Lists.all(probes, table::hasSingleValues)) {
      return Optional.empty();
    }
    HashIndex index = new HashIndex(partners.table(), partners.hashedSides());
    return Optional.of(
        scalar -> new Hull(partners.table(), scalar, index, Lists.map(probes, table::compile)));
  }

  private static final class Hull extends Node {
    private static final int STEPS_PER_ROW = 6;

    private final HashIndex index;
    private final List<Node> keys;
    private final Meter meter;
    private final int[] buckets = new int[Batch.CAPACITY];

    // By bucket.
    private final long[] least;
    private final long[] greatest;

    /** Any bounds are right for a row without partners. Its neighbour's widen the zone least. */
    private int lastBucket;

    Hull(Table partners, Scalar scalar, HashIndex index, List<Node> keys) {
      super(false);
      this.index = index;
      this.keys = keys;
      this.meter = partners.scope.context.meter;
      this.least = new long[index.bucketCount()];
      this.greatest = new long[least.length];
      Arrays.fill(least, Long.MAX_VALUE);
      Arrays.fill(greatest, Long.MIN_VALUE);
      Node value = partners.compile(scalar);
      for (int start = 0; start < partners.size(); start += Batch.CAPACITY) {
        Batch rows = partners.rowsFrom(start);
        value.evaluate(rows);
        for (int row = 0; row < rows.size(); row++) {
          int bucket = index.bucketOf(start + row);
          least[bucket] = Math.min(least[bucket], value.low[row]);
          greatest[bucket] = Math.max(greatest[bucket], value.high[row]);
        }
      }
    }

    @Override
    public void evaluate(Batch batch) {
      meter.charge((long) STEPS_PER_ROW * batch.size());
      keys.forEach(key -> key.evaluate(batch));
      index.find(keys, Batch.ALL_ROWS, batch.size(), buckets);
      for (int row = 0; row < batch.size(); row++) {
        lastBucket = buckets[row] == TupleIndex.ABSENT ? lastBucket : buckets[row];
        low[row] = least[lastBucket];
        high[row] = greatest[lastBucket];
      }
    }
  }
}
