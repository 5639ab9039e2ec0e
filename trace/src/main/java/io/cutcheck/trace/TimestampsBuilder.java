package io.cutcheck.trace;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/** The timestamps of a {@link PartialTrace}, by event. */
final class TimestampsBuilder {
  private final MemoryAccount memory;
  private final EntryBuffer floors;
  private final EntryBuffer fractions;
  private final Map<Integer, BigDecimal> oversized = new HashMap<>();

  // The first event of each kind, or -1.
  private int beyond64Bits = -1;
  private int fractional = -1;
  private int incomparable = -1;

  TimestampsBuilder(MemoryAccount memory, SlabAllocator allocator) {
    this.memory = memory;
    this.floors = new EntryBuffer(allocator);
    this.fractions = new EntryBuffer(allocator);
  }

  void add(int event, long integer) {
    floors.add(event, integer);
  }

  void add(int event, DecimalNumber number) {
    add(event, number.floor());
    if (number.fraction() != 0) {
      memory.spend(MemoryAccount.VALUE);
      fractions.add(event, number.fraction());
    }
    if (number.whole() != null) {
      memory.spend(MemoryAccount.OVERSIZED_TIMESTAMP + number.whole().precision());
      oversized.put(event, number.whole());
    } else if (!number.isSplitExactly() && incomparable < 0) {
      incomparable = event;
    }
    beyond64Bits = number.isBeyond64Bits() && beyond64Bits < 0 ? event : beyond64Bits;
    fractional = number.isFractional() && fractional < 0 ? event : fractional;
  }

  /** The timestamps of the whole run. */
  static Timestamps merge(List<PartialTrace> parts, Events events) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    boolean hasFractions = false;
    for (PartialTrace part : parts) {
      least = Math.min(least, part.timestamps.floors.least());
      greatest = Math.max(greatest, part.timestamps.floors.greatest());
      hasFractions |= part.timestamps.fractions.size() > 0;
    }
    PackedLongs floors = least > greatest ? null : new PackedLongs(events.count(), least, greatest);
    long[] own = new long[events.count() / Long.SIZE + 1];
    long[] fractions = hasFractions ? new long[events.count()] : null;
    var oversized = new HashMap<Integer, BigDecimal>();
    for (PartialTrace part : parts) {
      int first = events.first(part.firstProcess);
      part.timestamps.copyFloors(floors, own, first, first + part.event());
      part.timestamps.copyFractions(fractions, first);
      part.timestamps.oversized.forEach((event, ts) -> oversized.put(first + event, ts));
    }
    var oddities =
        new Timestamps.Oddities(
            firstOf(parts, events, part -> part.beyond64Bits),
            firstOf(parts, events, part -> part.fractional),
            firstOf(parts, events, part -> part.incomparable));
    return new Timestamps(events, BitSet.valueOf(own), floors, fractions, oversized, oddities);
  }

  /** An event with no timestamp gets the one before it. */
  private void copyFloors(PackedLongs into, long[] own, int first, int end) {
    int next = end;
    long last = 0;
    for (var batch = floors.batches(); batch.next(); ) {
      for (int i = 0; i < batch.count; i++) {
        int event = first + batch.positions[i];
        for (; next < event; next++) {
          into.set(next, last);
        }
        last = batch.values[i];
        into.set(event, last);
        own[event >>> 6] |= 1L << event;
        next = event + 1;
      }
    }
    for (; next < end; next++) {
      into.set(next, last);
    }
  }

  private void copyFractions(long[] into, int first) {
    for (var batch = fractions.batches(); batch.next(); ) {
      for (int i = 0; i < batch.count; i++) {
        into[first + batch.positions[i]] = batch.values[i];
      }
    }
  }

  private static int firstOf(
      List<PartialTrace> parts, Events events, ToIntFunction<TimestampsBuilder> kind) {
    for (PartialTrace part : parts) {
      int event = kind.applyAsInt(part.timestamps);
      if (event >= 0) {
        return events.first(part.firstProcess) + event;
      }
    }
    return -1;
  }
}
