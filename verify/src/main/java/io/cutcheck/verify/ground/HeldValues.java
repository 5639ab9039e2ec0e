package io.cutcheck.verify.ground;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.formula.KeyLookup;
import io.cutcheck.verify.term.GroundTerm.Local;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;

/**
 * The values of a local that can be keys of a map at some process. An inner loop asks about one
 * local for many processes in a row, so those values are then listed by their holders.
 */
final class HeldValues {
  private final StepTable table;
  private final KeyLookup lookup;
  private final Meter meter;

  // Of the last local that was asked about.
  private Local local;
  private long[] values;
  private long holders;
  private long tried;

  /** Null until trying all values has cost as much as making it does. */
  private Int2ObjectMap<LongArrayList> byProcess;

  HeldValues(StepTable table, KeyLookup lookup, Meter meter) {
    this.table = table;
    this.lookup = lookup;
    this.meter = meter;
  }

  /** Each once, ascending. */
  static long[] of(Local local) {
    return ascending(Arrays.copyOfRange(local.values(), local.first(), local.last() + 1));
  }

  static long[] ascending(long[] values) {
    long[] distinct = new LongOpenHashSet(values).toLongArray();
    Arrays.sort(distinct);
    return distinct;
  }

  /** Ascending, and among them all whose entries that process ever has. */
  long[] atProcess(Local selector, int process) {
    if (selector != local) {
      meter.charge(2L * selector.pieces());
      local = selector;
      values = of(selector);
      byProcess = null;
      tried = 0;
      return values;
    }
    if (tried == 0) {
      holders = Arrays.stream(values).map(it -> seriesAt(it, 1) - seriesAt(it, 0)).sum();
    }
    tried += values.length;
    if (byProcess == null && tried >= holders / 2) {
      byProcess = listedByProcess();
    }
    if (byProcess == null) {
      return values;
    }
    LongArrayList held = byProcess.get(process);
    return held == null ? LongArrays.EMPTY_ARRAY : held.toLongArray();
  }

  /** The first series of the value's key, or of the one so many further on. */
  private int seriesAt(long value, int further) {
    int key = (int) lookup.applyAsLong(value);
    return key < 0 ? 0 : table.firstSeries[key + further];
  }

  private Int2ObjectMap<LongArrayList> listedByProcess() {
    Int2ObjectMap<LongArrayList> lists = new Int2ObjectOpenHashMap<>();
    for (long value : values) {
      for (int series = seriesAt(value, 0), end = seriesAt(value, 1); series < end; series++) {
        lists.computeIfAbsent(table.processes[series], _ -> new LongArrayList()).add(value);
      }
    }
    meter.charge(2 * holders);
    return lists;
  }
}
