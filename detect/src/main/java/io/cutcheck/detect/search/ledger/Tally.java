package io.cutcheck.detect.search.ledger;

import java.math.BigInteger;
import java.nio.ByteBuffer;

/**
 * What some units cost, and what they covered.
 *
 * @param dropped boxes ruled out by bounds
 * @param cuts cuts visited or counted
 */
public record Tally(long steps, long dropped, BigInteger cuts) {
  static final Tally NOTHING = new Tally(0, 0, BigInteger.ZERO);

  Tally plus(Tally other) {
    return new Tally(steps + other.steps, dropped + other.dropped, cuts.add(other.cuts));
  }

  void write(Wire wire) {
    wire.put(steps).put(dropped).put(cuts);
  }

  static Tally read(ByteBuffer in) {
    return new Tally(in.getLong(), in.getLong(), Wire.number(in));
  }
}
