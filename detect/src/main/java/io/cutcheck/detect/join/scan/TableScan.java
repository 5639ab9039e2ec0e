package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.interval.KeyHistory;
import io.cutcheck.detect.join.interval.NameCursor;
import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.detect.order.CutBounds;
import io.cutcheck.trace.MapVariable;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Binds a name to each row of its table that could match: those in one bucket of a {@link
 * HashIndex}, or, if they are fewer, the processes that ever have a key that the conditions need.
 */
final class TableScan implements Stage {
  private static final int LARGE_BUCKET = 24;
  private static final int SCANS_BEFORE_ZONES = 3;
  private static final int ROW_COST = 4;

  /** An {@link AccessPath.NeededEntry}, compiled. An earlier stage evaluates its key. */
  record NeededKey(
      EntrySelection selection, KeyHistory history, ScalarNode value, ScalarNode unless) {
    boolean isNeeded() {
      unless.evaluate();
      return unless.isFalse();
    }
  }

  private final ScalarCompiler scope;
  private final JoinContext context;
  private final RowTable table;
  private final NameCursor cursor;
  private final AccessPath.Rows path;
  private final ScalarNode[] probes;
  private final NeededKey neededKey;
  private final ZoneFilter zoneFilter;
  private final Stage next;
  private final IntPredicate visitor = this::visit;
  private HashIndex index;
  private byte[] scans;
  private final Int2ObjectMap<ZoneMap> zoneMaps = new Int2ObjectOpenHashMap<>();

  /** An earlier stage evaluates the probes and the needed key, which may be null. */
  TableScan(
      ScalarCompiler scope,
      AccessPath.Rows path,
      List<ScalarNode> probes,
      NeededKey neededKey,
      ZoneFilter zoneFilter,
      Stage next) {
    this.scope = scope;
    this.context = scope.context();
    this.table = path.table();
    this.cursor = scope.cursorOf(table.name);
    this.path = path;
    this.probes = probes.toArray(ScalarNode[]::new);
    this.neededKey = neededKey;
    this.zoneFilter = zoneFilter;
    this.next = next;
  }

  @Override
  public boolean run() {
    if (index == null) {
      index = new HashIndex(table, path.links().stream().map(AccessPath.Link::own).toList());
      scans = new byte[index.bucketCount()];
    }
    context.steps().charge(2L * ROW_COST);
    int bucket = index.bucketOf(probes);
    if (bucket == HashIndex.NO_BUCKET) {
      return false;
    }
    int start = index.start(bucket);
    int end = index.start(bucket + 1);
    if (neededKey != null && neededKey.isNeeded()) {
      MapVariable map = neededKey.history().map();
      int key = neededKey.history().keyOf(neededKey.value().min());
      if (key < 0 || isRare(map, key, end - start)) {
        return key >= 0 && scanProcessesWith(map, key, bucket);
      }
    }
    if (end - start > LARGE_BUCKET
        && (scans[bucket] == SCANS_BEFORE_ZONES || ++scans[bucket] == SCANS_BEFORE_ZONES)) {
      return scanZones(bucket, start, end);
    }
    for (int slot = start; slot < end; slot++) {
      if (visit(index.rowAt(slot))) {
        return true;
      }
    }
    return false;
  }

  /** Whether the key has few changes for so many rows, or else few processes. */
  private boolean isRare(MapVariable map, int key, int rows) {
    return map.firstOfKey(key + 1) - map.firstOfKey(key) < 2 * rows
        || rows > LARGE_BUCKET && neededKey.selection().processesWith(key) < rows / 2;
  }

  private boolean scanProcessesWith(MapVariable map, int key, int bucket) {
    int end = map.firstOfKey(key + 1);
    EntrySelection selection = neededKey.selection();

    for (int slot = selection.next(map.firstOfKey(key), end); slot < end; ) {
      int process = map.process(map.changeAt(slot));
      int row = ((StateTable) table).rowOf(process);
      context.steps().charge(3L * ROW_COST);
      if (row >= 0 && index.bucketOfRow(row) == bucket && visit(row)) {
        return true;
      }
      slot =
          selection.next(
              KeyHistory.firstSlotFrom(map, slot + 1, end, map.first(process + 1), slot + 1), end);
    }
    return false;
  }

  private boolean scanZones(int bucket, int start, int end) {
    ZoneMap zones = zoneMaps.get(bucket);
    if (zones == null) {
      zones =
          new ZoneMap(table, IntStream.range(start, end).map(index::rowAt).toArray(), zoneFilter);
      zoneMaps.put(bucket, zones);
    }
    if (!scope.isOutermost()) {
      return zones.scan(visitor);
    }
    int mark = context.bounds().mark();
    boolean stop = !zones.excludesAll() && context.bounds().propagate() && zones.scan(visitor);
    context.bounds().undoTo(mark);
    return stop;
  }

  private boolean visit(int row) {
    context.steps().charge(ROW_COST);
    table.moveTo(row, cursor);
    CutBounds bounds = context.bounds();
    if (!scope.isOutermost()) {
      if (table.name.sort() == BoundName.Sort.CURRENT_STATE) {
        bounds.narrowByTicks(cursor.member());
      }
      return next.run();
    }
    int mark = bounds.mark();
    boolean stop = table.assume(row) && next.run();
    bounds.undoTo(mark);
    return stop;
  }
}
