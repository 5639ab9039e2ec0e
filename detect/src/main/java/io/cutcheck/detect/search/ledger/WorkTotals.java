package io.cutcheck.detect.search.ledger;

import java.math.BigInteger;
import java.nio.ByteBuffer;

/**
 * What some units cost, and what they covered.
 *
 * @param dropped boxes ruled out by bounds
 * @param cuts cuts visited or counted
 */
public record WorkTotals(long steps, long dropped, BigInteger cuts) {
  static final WorkTotals NOTHING = new WorkTotals(0, 0, BigInteger.ZERO);

  WorkTotals plus(WorkTotals other) {
    return new WorkTotals(steps + other.steps, dropped + other.dropped, cuts.add(other.cuts));
  }

  void write(WireWriter wire) {
    wire.put(steps).put(dropped).put(cuts);
  }

  static WorkTotals read(ByteBuffer in) {
    return new WorkTotals(in.getLong(), in.getLong(), WireWriter.number(in));
  }
}
