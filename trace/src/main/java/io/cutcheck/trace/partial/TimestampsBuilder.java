package io.cutcheck.trace.partial;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.MemoryAccount;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.primitives.PackedLongs;
import io.cutcheck.trace.text.DecimalNumber;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/** The timestamps of a {@link PartialTrace}, by event. */
public final class TimestampsBuilder {
  private final PartialTrace part;
  private final ColumnBuilder floors;
  private final ColumnBuilder fractions;
  private final Map<Integer, BigDecimal> oversized = new HashMap<>();

  // The first event of each kind, or -1.
  private int beyond64Bits = -1;
  private int fractional = -1;
  private int incomparable = -1;

  TimestampsBuilder(PartialTrace part) {
    this.part = part;
    this.floors = new ColumnBuilder(part, "ts", ValueType.INTEGER);
    this.fractions = new ColumnBuilder(part, "fractions of ts", ValueType.INTEGER);
  }

  /** The fraction is in units of 1 / {@link Timestamps#ONE}. */
  void add(int event, long floor, long fraction) {
    floors.add(event, floor);
    if (fraction != 0) {
      part.memory.spend(MemoryAccount.VALUE);
      fractions.add(event, fraction);
      noteFractional(event);
    }
  }

  /** A block's two kinds of {@code ts} come one after the other, so this may be no later event. */
  private void noteFractional(int event) {
    fractional = fractional < 0 ? event : Math.min(event, fractional);
  }

  public void addAll(BlockColumn column, int eventOffset) {
    if (!column.hasFractions) {
      floors.addAll(column.owners, eventOffset, column.values, column.size);
      return;
    }
    for (int i = 0; i < column.size; i++) {
      add(eventOffset + column.owners[i], column.values[i], column.numbers[i]);
    }
  }

  public void add(int event, DecimalNumber number) {
    add(event, number.floor(), number.fraction());
    if (number.whole() != null) {
      part.memory.spend(MemoryAccount.OVERSIZED_TIMESTAMP + number.whole().precision());
      oversized.put(event, number.whole());
    } else if (!number.isSplitExactly() && incomparable < 0) {
      incomparable = event;
    }
    beyond64Bits = number.isBeyond64Bits() && beyond64Bits < 0 ? event : beyond64Bits;
    if (number.isFractional()) {
      noteFractional(event);
    }
  }

  /** The timestamps of the whole run. */
  public static Timestamps merge(List<TimestampsBuilder> pieces, Events events) {
    long[] own = new long[events.count() / Long.SIZE + 1];
    PackedLongs floors =
        new ColumnMerger(pieces.stream().map(it -> it.floors).toList(), events, null).byEvent(own);
    PackedLongs fractions =
        new ColumnMerger(pieces.stream().map(it -> it.fractions).toList(), events, null)
            .byEvent(null);
    var oversized = new HashMap<Integer, BigDecimal>();
    for (TimestampsBuilder piece : pieces) {
      piece.oversized.forEach((event, ts) -> oversized.put(piece.part.firstEvent + event, ts));
    }
    var oddities =
        new Timestamps.Oddities(
            firstOf(pieces, it -> it.beyond64Bits),
            firstOf(pieces, it -> it.fractional),
            firstOf(pieces, it -> it.incomparable));
    return new Timestamps(events, own, floors, fractions, oversized, oddities);
  }

  private static int firstOf(
      List<TimestampsBuilder> pieces, ToIntFunction<TimestampsBuilder> kind) {
    for (TimestampsBuilder piece : pieces) {
      if (kind.applyAsInt(piece) >= 0) {
        return piece.part.firstEvent + kind.applyAsInt(piece);
      }
    }
    return -1;
  }
}
