package io.cutcheck.detect.search.levels;

import io.cutcheck.detect.search.ledger.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * One unit of work in the breadth-first search: the cuts of a frontier from one row up to, but not
 * including, another. The chunks hold them all, some more than once, and a few of the neighbouring
 * parts' too.
 */
record LevelPart(long[] from, long[] until, List<PackedCuts> chunks) {
  static LevelPart of(byte[] unit, int words) {
    ByteBuffer in = ByteBuffer.wrap(unit);
    return new LevelPart(row(in, words), row(in, words), PackedCuts.readAll(in, words));
  }

  /** Greater than any row, as words are compared without a sign. */
  static long[] beyondAll(int words) {
    long[] beyond = new long[words];
    beyond[0] = Long.MIN_VALUE;
    return beyond;
  }

  long bytes() {
    return chunks.stream().mapToLong(chunk -> chunk.bytes().length).sum();
  }

  byte[] toBytes() {
    WireWriter wire = new WireWriter();
    Arrays.stream(from).forEach(wire::put);
    Arrays.stream(until).forEach(wire::put);
    chunks.forEach(chunk -> wire.put(chunk.bytes()));
    return wire.toBytes();
  }

  /** Its own cuts, once each and in order. */
  CutRows cuts() {
    CutRows cuts = new CutRows(from.length);
    for (PackedCuts chunk : chunks) {
      chunk.forEach(
          row -> {
            if (Arrays.compareUnsigned(from, row) <= 0 && Arrays.compareUnsigned(row, until) < 0) {
              cuts.add(row);
            }
          });
    }
    cuts.sortAndDropRepeats();
    return cuts;
  }

  private static long[] row(ByteBuffer in, int words) {
    long[] row = new long[words];
    Arrays.setAll(row, _ -> in.getLong());
    return row;
  }
}
