package io.cutcheck.detect.search.ledger;

import java.nio.ByteBuffer;

/**
 * A unit of a search: some boxes to be searched for a number of steps. They are the box of the
 * path, and all that follow it within the box to which the path's first {@code floor} splits lead.
 *
 * @param serial the unit's place in the fixed order of its search
 * @param guess at the steps that all its boxes will take. It serves only to show progress
 */
public record SearchUnit(long serial, SplitPath path, int floor, long stepLimit, long guess) {
  public byte[] toBytes() {
    return new WireWriter()
        .put(serial)
        .put(path.splits())
        .put(floor)
        .put(stepLimit)
        .put(guess)
        .toBytes();
  }

  public static SearchUnit of(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    return new SearchUnit(
        in.getLong(),
        new SplitPath(WireWriter.ints(in)),
        (int) in.getLong(),
        in.getLong(),
        in.getLong());
  }

  SearchPosition start() {
    return SearchPosition.start(path);
  }

  SearchPosition end() {
    return SearchPosition.end(path, floor);
  }
}
