package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.CutBounds;

/**
 * Takes a batch of cases through the {@link ZoneMap}s of their buckets. Each case has a place of
 * its own in its tree, and each round tests one zone for every case and moves it on.
 */
final class ZoneScan {
  private final CutBounds bounds;
  private final Nest nest;
  private final Table table;
  private final HashIndex index;
  private final ZoneFilter filter;
  private final Pairing pairing;
  private final ZoneMap[] maps;

  private final ZoneTotals[] totals;

  private final Batch cases = new Batch();

  // By case.
  private final ZoneMap[] mapOfCase = new ZoneMap[Batch.CAPACITY];
  private final int[] nodeOfCase = new int[Batch.CAPACITY];
  private final int[] firstTicks = new int[Batch.CAPACITY];
  private final int[] lastTicks = new int[Batch.CAPACITY];
  private final int[] firstStates = new int[Batch.CAPACITY];
  private final int[] lastStates = new int[Batch.CAPACITY];
  private int[] rowOfCase;
  private int[] bucketOfCase;

  /** The cases that are on their way. */
  private final int[] active = new int[Batch.CAPACITY];

  private int activeCount;
  private final int[] scratch = new int[Batch.CAPACITY];

  ZoneScan(Scope scope, Nest nest, RowValues values, HashIndex index, Pairing pairing) {
    this.bounds = scope.context.bounds;
    this.nest = nest;
    this.table = values.table;
    this.index = index;
    this.filter = new ZoneFilter(scope, values, nest.overWholeZones().isPresent());
    this.pairing = pairing;
    this.maps = new ZoneMap[index.bucketCount()];
    this.totals = new ZoneTotals[maps.length];
  }

  void scan(Batch batch, int[] rows, int[] buckets, int count) {
    begin(batch, rows, buckets, count);
    while (skipByTime(batch)) {
      descend(batch, filter.admits(active, scratch, activeCount));
      if (nest.stopsEarly()) {
        pairing.flush(batch);
      }
    }
  }

  private void begin(Batch batch, int[] rows, int[] buckets, int count) {
    cases.copy(batch, rows, count);
    filter.load(cases);
    rowOfCase = rows;
    bucketOfCase = buckets;
    activeCount = count;
    for (int i = 0; i < count; i++) {
      if (maps[buckets[i]] == null) {
        maps[buckets[i]] = new ZoneMap(table, index, buckets[i], filter);
      }
      active[i] = i;
      mapOfCase[i] = maps[buckets[i]];
      nodeOfCase[i] = ZoneMap.ROOT;
      scratch[i] = maps[buckets[i]].busiestProcess();
    }
    if (table.scope.context.timeMatters) {
      bounds.statesAtCut(cases, scratch, firstStates, lastStates);
      bounds.findTicks(cases);
      System.arraycopy(bounds.firstTick, 0, firstTicks, 0, count);
      System.arraycopy(bounds.lastTick, 0, lastTicks, 0, count);
    }
  }

  /** Also drops the cases that have come to their end. False if none is left. */
  private boolean skipByTime(Batch batch) {
    for (int at = 0; at < activeCount && nest.stopsEarly(); at++) {
      int i = active[at];
      lastTicks[i] = nest.needsSureMember(batch, rowOfCase[i]) ? firstTicks[i] : lastTicks[i];
      nodeOfCase[i] = nest.isSettled(batch, rowOfCase[i]) ? ZoneMap.END : nodeOfCase[i];
    }
    int kept = 0;
    for (int at = 0; at < activeCount; at++) {
      int i = active[at];
      int node =
          mapOfCase[i].firstDuring(
              nodeOfCase[i], firstTicks[i], lastTicks[i], firstStates[i], lastStates[i]);
      nodeOfCase[i] = node;
      active[kept] = i;
      scratch[kept] = mapOfCase[i].zoneOf(node);
      kept += Integer.signum(node - ZoneMap.END);
    }
    activeCount = kept;
    return kept > 0;
  }

  /** Which way a case goes is hard to guess, so that takes no branch. */
  private void descend(Batch batch, long[] admitted) {
    boolean mayAddWhole = nest.overWholeZones().isPresent();
    for (int at = 0; at < activeCount; at++) {
      int i = active[at];
      ZoneMap map = mapOfCase[i];
      int node = nodeOfCase[i];
      int enters =
          mayAddWhole && filter.admitsAll(at) && addsWhole(batch, i) ? 0 : (int) -admitted[at];
      int isInner = node - map.leaves() >> 31;
      nodeOfCase[i] = 2 * node & enters & isInner | ZoneMap.skip(node) & ~(enters & isInner);
      if ((enters & ~isInner) != 0) {
        for (int place = map.firstPlace(node); place < map.firstPlace(node + 1); place++) {
          pairing.add(batch, rowOfCase[i], index.rows[place]);
        }
      }
    }
  }

  /** Whether the nest has taken the case's zone as one member. */
  private boolean addsWhole(Batch batch, int i) {
    int bucket = bucketOfCase[i];
    if (totals[bucket] == null
        && nest.overWholeZones().orElse(null) instanceof Scalar.Reduce reduce) {
      totals[bucket] = new ZoneTotals(maps[bucket], table, index.rows, reduce);
    }
    boolean whole =
        totals[bucket] != null
            && totals[bucket].isWhole(nodeOfCase[i], firstStates[i], firstTicks[i]);
    if (whole) {
      nest.addZone(batch, rowOfCase[i], totals[bucket].of(nodeOfCase[i]));
    }
    return whole;
  }
}
