package io.cutcheck.trace;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** The events' timestamps while they are read. */
final class TimestampsBuilder {
  private final MemoryAccount memory;
  private final BitSet own = new BitSet();
  private final LongBlockList floors = new LongBlockList();

  /** Events, each followed by its fraction. */
  private final LongBlockList fractions = new LongBlockList();

  private final Map<Integer, BigDecimal> oversized = new HashMap<>();
  private int beyond64Bits = -1;
  private int fractional = -1;
  private int incomparable = -1;

  TimestampsBuilder(MemoryAccount memory) {
    this.memory = memory;
  }

  void add(int event, long integer) {
    memory.spend(MemoryAccount.VALUE);
    own.set(event);
    floors.add(integer);
  }

  void add(int event, DecimalNumber number) {
    add(event, number.floor());
    if (number.fraction() != 0) {
      memory.spend(MemoryAccount.VALUE);
      fractions.add(event);
      fractions.add(number.fraction());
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

  Timestamps toTimestamps(Events events) {
    long[] read = floors.drain();
    long[] carried = new long[own.isEmpty() ? 0 : events.count()];
    for (int event = 0, next = 0; event < carried.length; event++) {
      next += own.get(event) ? 1 : 0;
      carried[event] = read[Math.max(0, next - 1)];
    }
    long[] pairs = fractions.drain();
    long[] byEvent = pairs.length == 0 ? null : new long[events.count()];
    for (int at = 0; at < pairs.length; at += 2) {
      byEvent[(int) pairs[at]] = pairs[at + 1];
    }
    var oddities = new Timestamps.Oddities(beyond64Bits, fractional, incomparable);
    PackedLongs packed = own.isEmpty() ? null : PackedLongs.of(carried);
    return new Timestamps(events, own, packed, byEvent, oversized, oddities);
  }
}
