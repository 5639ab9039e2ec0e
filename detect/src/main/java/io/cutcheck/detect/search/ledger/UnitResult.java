package io.cutcheck.detect.search.ledger;

import java.nio.ByteBuffer;

/** The result of running one unit, which depends only on the question and the unit. */
public record UnitResult(long serial, WorkTotals tally, End end) {
  public sealed interface End {}

  /** None of the unit's cuts is a witness. */
  public record Covered() implements End {}

  /** The step limit was reached. All before the path's box is covered, and the rest is not. */
  public record Stopped(SplitPath path) implements End {}

  /** The lanes' positions at a true cut. */
  public record Found(int[] positions) implements End {}

  public byte[] toBytes() {
    WireWriter wire = new WireWriter().put(serial);
    tally.write(wire);
    return switch (end) {
      case Covered _ -> wire.put('c').toBytes();
      case Stopped stopped -> wire.put('s').put(stopped.path().splits()).toBytes();
      case Found found -> wire.put('f').put(found.positions()).toBytes();
    };
  }

  public static UnitResult of(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    return new UnitResult(
        in.getLong(),
        WorkTotals.read(in),
        switch ((int) in.getLong()) {
          case 'c' -> new Covered();
          case 's' -> new Stopped(new SplitPath(WireWriter.ints(in)));
          case 'f' -> new Found(WireWriter.ints(in));
          default -> throw new IllegalArgumentException("not the outcome of a unit");
        });
  }
}
