package io.cutcheck.detect.search.ledger;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * Records which stretches of the depth-first order have been searched, and refuses any that
 * overlap. Neighbours are joined, so there is at most one more of them than there are gaps.
 */
final class CoverageCheck {
  private final TreeMap<SearchPosition, SearchPosition> ends = new TreeMap<>();

  /** Refuses a stretch that runs backwards or overlaps another. */
  void add(SearchPosition start, SearchPosition end) {
    if (start.equals(end)) {
      return;
    }
    Map.Entry<SearchPosition, SearchPosition> before = ends.lowerEntry(end);
    if (start.compareTo(end) > 0 || before != null && before.getValue().compareTo(start) > 0) {
      throw new IllegalStateException("two units of a search overlap");
    }
    SearchPosition after = ends.remove(end);
    boolean joins = before != null && before.getValue().equals(start);
    ends.put(joins ? before.getKey() : start, after == null ? end : after);
  }

  boolean isWhole() {
    return SearchPosition.ONE.equals(ends.get(SearchPosition.ZERO));
  }

  CoverageCheck copy() {
    CoverageCheck copy = new CoverageCheck();
    copy.ends.putAll(ends);
    return copy;
  }

  void write(WireWriter wire) {
    wire.put(ends.size());
    ends.forEach(
        (start, end) -> wire.put(start.bits().toByteArray()).put(end.bits().toByteArray()));
  }

  static CoverageCheck read(ByteBuffer in) {
    CoverageCheck tiling = new CoverageCheck();
    for (long left = in.getLong(); left > 0; left--) {
      SearchPosition start = new SearchPosition(BitSet.valueOf(WireWriter.bytes(in)));
      tiling.add(start, new SearchPosition(BitSet.valueOf(WireWriter.bytes(in))));
    }
    return tiling;
  }
}
