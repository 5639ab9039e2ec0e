package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.GroundTerm.Local;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.stream.IntStream;

/** An index of one local's pieces, which is made once the local has been tested for many values. */
final class PiecesByValue {
  private static final int FEW_TESTS = 8;

  private final Local local;
  private int tests;

  /** By value, and then by state. */
  private int[] pieces;

  PiecesByValue(Local local) {
    this.local = local;
  }

  /** Where the local has this value. Null for the first few tests. */
  GroundTerm equalTo(long value, Meter meter) {
    if (pieces == null && ++tests <= FEW_TESTS) {
      return null;
    }
    if (pieces == null) {
      meter.charge((long) FEW_TESTS * local.pieces());
      pieces = IntStream.rangeClosed(local.first(), local.last()).toArray();
      IntArrays.mergeSort(pieces, (a, b) -> Long.compare(local.values()[a], local.values()[b]));
    }
    int at = 0;
    for (int end = pieces.length; at < end; ) {
      int middle = (at + end) >>> 1;
      if (local.values()[pieces[middle]] < value) {
        at = middle + 1;
      } else {
        end = middle;
      }
    }
    var result = new StepFunctions();
    for (; at < pieces.length && local.values()[pieces[at]] == value; at++) {
      int piece = pieces[at];
      result.change(piece == local.first() ? 0 : local.states()[piece], 1);
      if (piece < local.last() && local.values()[piece + 1] != value) {
        result.add(local.end(piece), 0);
      }
    }
    return result.build(local.process());
  }
}
