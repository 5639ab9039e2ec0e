package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.query.Lists;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Pairs each case with the rows of a table that could match it: a hash join. Once pairing has
 * proved costly, a case first meets the summary of its whole bucket, and then tries a {@link
 * BandScan}. A large bucket that is still met often gets a {@link ZoneMap}.
 */
final class Probe implements Stage {
  private static final int LARGE_BUCKET = 16;
  private static final int PROBES_BEFORE_ZONES = 3;
  private static final int MEETINGS_BEFORE_SORTING = 2;

  /** Summaries are made once the pairs are more than one in so many of the table's rows. */
  private static final int ROWS_PER_PAIR = 8;

  private final Scope scope;
  private final Nest nest;
  private final AccessPath path;
  private final Optional<Lookahead> lookahead;
  private final Table table;
  private final List<Node> keys;
  private final int cost;
  private final Pairing pairing;
  private Halving keySplitting;

  /** All made when first needed. Each bucket's summary is the zone with its number. */
  private HashIndex index;

  private ZoneFilter summaries;
  private RowValues rowValues;
  private ZoneScan zones;
  private byte[] probesOfBucket;
  private long pairs;

  /** Null before it has been tried, and where it is of no use. */
  private BandScan bands;

  private BandScan pieces;
  private long pairsBeforePieces;
  private boolean triedBands;
  private long rowsMet;

  private final Batch found = new Batch();
  private final int[] selected = new int[Batch.CAPACITY];
  private final int[] buckets = new int[Batch.CAPACITY];

  Probe(Scope scope, Nest nest, AccessPath path, Optional<Lookahead> lookahead, Stage next) {
    this.lookahead = lookahead;
    this.scope = scope;
    this.nest = nest;
    this.path = path;
    this.table = path.table();
    List<Scalar> probes = Lists.map(path.links(), AccessPath.Link::probe);
    this.keys = scope.compile(probes);
    this.cost = 2 + probes.stream().mapToInt(Scope::costOf).sum();
    this.pairing = new Pairing(scope, path, next);
    this.pairsBeforePieces = PieceFilter.cost(scope, path);
  }

  /** Lets it split a case until the values to look up are single. The conditions drop parts. */
  void splitKeys(Stage narrowing, List<Scalar> conditions) {
    if (!Lists.all(keys, Node::isExact)) {
      Filter filter = new Filter(scope, conditions);
      keySplitting =
          new Halving(
              scope, new Halving.Goal(narrowing, filter, false, keys, Halving.PARTS), this::lookUp);
    }
  }

  @Override
  public void push(Batch batch) {
    if (table.size() == 0) {
      return;
    }
    keys.forEach(key -> key.evaluate(batch));
    if (keySplitting != null && select(Batch.ALL_ROWS, batch.size(), false) > 0) {
      keySplitting.push(batch);
    } else {
      lookUp(batch, Batch.ALL_ROWS, batch.size());
    }
  }

  /**
   * Before a self-join: whether a row of the first table can match any row of its bucket. Testing
   * each bucket's summary against itself costs less than looking all those rows up. Large buckets
   * are first divided into {@link Turns}.
   */
  IntPredicate rowsThatMayMatch(Table first) {
    makeIndex();
    summaries = new ZoneFilter(scope, path);
    Node test = summaries.testWithin(first);
    index.summarise(summaries);
    boolean[] admitted = summaries.admitted(test);
    long meetings = 0;
    for (int bucket = 0; bucket < admitted.length; bucket++) {
      meetings += admitted[bucket] ? (long) index.sizeOf(bucket) * (index.sizeOf(bucket) - 1) : 0;
    }
    if (meetings <= (long) MEETINGS_BEFORE_SORTING * table.size() || !Turns.applyTo(first, table)) {
      return row -> admitted[index.bucketOf(row)];
    }
    Turns turns = new Turns(table, index, bucket -> admitted[bucket]);
    var ofTurns = new ZoneFilter(scope, path);
    Node testOfTurns = ofTurns.testWithin(first);
    ofTurns.summariseAll(turns.ofRow, turns.count());
    boolean[] turnsAdmitted = ofTurns.admitted(testOfTurns);
    return row -> turnsAdmitted[turns.ofRow[row]];
  }

  private void makeIndex() {
    if (index == null) {
      index = new HashIndex(table, path.hashedSides());
      probesOfBucket = new byte[index.bucketCount()];
    }
  }

  /** Selects those of the rows whose keys are all single, or else the others. */
  private int select(int[] rows, int count, boolean single) {
    Arrays.fill(buckets, 0, count, 1);
    for (Node key : keys) {
      for (int i = 0; i < count && !key.isExact(); i++) {
        buckets[i] &= key.low[rows[i]] == key.high[rows[i]] ? 1 : 0;
      }
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      selected[kept] = rows[i];
      kept += single ? buckets[i] : 1 - buckets[i];
    }
    return kept;
  }

  private void lookUp(Batch batch, int[] rows, int rowCount) {
    scope.context.meter.charge(Filter.STEPS_PER_BATCH + (long) cost * rowCount);
    int count = select(rows, rowCount, true);
    if (count < rowCount) {
      nest.giveUp(batch, selected, select(rows, rowCount, false), keys);
      select(rows, rowCount, true);
    }
    makeIndex();
    index.find(keys, selected, count, buckets);
    count = dropAbsent(count);
    if (count > 0 && isWorthSummaries(batch)) {
      count = dropBySummaries(batch, count);
    }
    pair(batch, pairByBands(batch, dropByPieces(batch, count)));
  }

  private int dropAbsent(int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (buckets[i] != TupleIndex.ABSENT) {
        pairs += index.sizeOf(buckets[i]);
        selected[kept] = selected[i];
        buckets[kept++] = buckets[i];
      }
    }
    return kept;
  }

  /** Not for a first scan, which has one case, nor if most buckets have one row anyway. */
  private boolean isWorthSummaries(Batch batch) {
    if (summaries == null
        && !path.zoneTests().isEmpty()
        && 2L * table.size() > 3L * index.bucketCount()
        && pairs * ROWS_PER_PAIR > table.size()
        && (batch.size() > 1 || pairs > table.size())) {
      summaries = new ZoneFilter(scope, path);
      index.summarise(summaries);
    }
    return summaries != null;
  }

  private int dropBySummaries(Batch batch, int count) {
    found.copy(batch, selected, count);
    summaries.load(found);
    long[] admitted = summaries.admits(Batch.ALL_ROWS, buckets, count);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      selected[kept] = selected[i];
      buckets[kept] = buckets[i];
      kept += (int) admitted[i];
    }
    return kept;
  }

  private int dropByPieces(Batch batch, int count) {
    if (pairing.made() > pairsBeforePieces) {
      pairsBeforePieces = Long.MAX_VALUE;
      pieces = PieceFilter.of(scope, path).orElse(null);
    }
    pieces = pieces != null && pieces.isUseful() ? pieces : null;
    return pieces == null || count == 0 ? count : pieces.scan(batch, selected, buckets, count);
  }

  private boolean pairWithRows(Batch batch, int row, IntList rows) {
    for (int i = 0; i < rows.size(); i++) {
      if (pairing.add(batch, row, rows.getInt(i)) && nest.isSettled(batch, row)) {
        break;
      }
    }
    return true;
  }

  /** Returns how many cases are left. Sorting pays once the rows have been met a few times each. */
  private int pairByBands(Batch batch, int count) {
    for (int i = 0; i < count; i++) {
      rowsMet += index.sizeOf(buckets[i]) - 1;
    }
    if (!triedBands && rowsMet > (long) MEETINGS_BEFORE_SORTING * table.size()) {
      triedBands = true;
      bands = BandScan.of(scope, path, rowValues(), index, this::pairWithRows).orElse(null);
    }
    bands = bands != null && bands.isUseful() ? bands : null;
    return bands == null || count == 0 ? count : bands.scan(batch, selected, buckets, count);
  }

  private void pair(Batch batch, int count) {
    int hot = 0;
    for (int i = 0; i < count; i++) {
      int bucket = buckets[i];
      if (index.sizeOf(bucket) > LARGE_BUCKET && isProbedOften(bucket)) {
        selected[hot] = selected[i];
        buckets[hot++] = bucket;
      } else {
        pairWithBucket(batch, selected[i], bucket);
      }
    }
    if (hot > 0) {
      zones = zones != null ? zones : new ZoneScan(scope, nest, rowValues(), index, pairing);
      zones.scan(batch, selected, buckets, hot);
    }
    pairing.flush(batch);
  }

  private RowValues rowValues() {
    if (rowValues == null) {
      rowValues = new RowValues(path, lookahead);
    }
    return rowValues;
  }

  private boolean isProbedOften(int bucket) {
    return probesOfBucket[bucket] == PROBES_BEFORE_ZONES
        || ++probesOfBucket[bucket] == PROBES_BEFORE_ZONES;
  }

  private void pairWithBucket(Batch batch, int row, int bucket) {
    int end = index.start(bucket + 1);
    for (int place = index.start(bucket); place < end; place++) {
      if (pairing.add(batch, row, index.rows[place]) && nest.isSettled(batch, row)) {
        return;
      }
    }
  }
}
