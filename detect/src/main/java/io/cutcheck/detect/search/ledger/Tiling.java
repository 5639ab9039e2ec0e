package io.cutcheck.detect.search.ledger;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * Stretches of the depth-first order that do not overlap. Neighbours are joined, so there is at
 * most one more of them than there are gaps.
 */
final class Tiling {
  private final TreeMap<Point, Point> ends = new TreeMap<>();

  /** Refuses a stretch that runs backwards or overlaps another. */
  void add(Point start, Point end) {
    if (start.equals(end)) {
      return;
    }
    Map.Entry<Point, Point> before = ends.lowerEntry(end);
    if (start.compareTo(end) > 0 || before != null && before.getValue().compareTo(start) > 0) {
      throw new IllegalStateException("two units of a search overlap");
    }
    Point after = ends.remove(end);
    boolean joins = before != null && before.getValue().equals(start);
    ends.put(joins ? before.getKey() : start, after == null ? end : after);
  }

  boolean isWhole() {
    return Point.ONE.equals(ends.get(Point.ZERO));
  }

  Tiling copy() {
    Tiling copy = new Tiling();
    copy.ends.putAll(ends);
    return copy;
  }

  void write(Wire wire) {
    wire.put(ends.size());
    ends.forEach(
        (start, end) -> wire.put(start.bits().toByteArray()).put(end.bits().toByteArray()));
  }

  static Tiling read(ByteBuffer in) {
    Tiling tiling = new Tiling();
    for (long left = in.getLong(); left > 0; left--) {
      Point start = new Point(BitSet.valueOf(Wire.bytes(in)));
      tiling.add(start, new Point(BitSet.valueOf(Wire.bytes(in))));
    }
    return tiling;
  }
}
