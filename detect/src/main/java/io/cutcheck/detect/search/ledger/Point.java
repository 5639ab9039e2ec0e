package io.cutcheck.detect.search.ledger;

import java.util.BitSet;

/**
 * A place in the depth-first order, as an exact binary fraction from 0 to 1: the root's first half
 * ends at 1/2, and so on. Bit {@code i} is worth {@code 2^-i}.
 */
record Point(BitSet bits) implements Comparable<Point> {
  static final Point ZERO = start(Path.ROOT);
  static final Point ONE = end(Path.ROOT, 0);

  static Point start(Path path) {
    return new Point(sides(path, path.depth()));
  }

  /** Where the box ends that the path's first splits lead to. */
  static Point end(Path path, int depth) {
    BitSet bits = sides(path, depth);
    int carry = bits.previousClearBit(depth);
    bits.clear(carry, depth + 1);
    bits.set(carry);
    return new Point(bits);
  }

  private static BitSet sides(Path path, int depth) {
    BitSet bits = new BitSet();
    for (int index = 0; index < depth; index++) {
      bits.set(index + 1, Path.isWith(path.splitAt(index)));
    }
    return bits;
  }

  @Override
  public int compareTo(Point other) {
    BitSet difference = (BitSet) bits.clone();
    difference.xor(other.bits);
    return difference.isEmpty() ? 0 : bits.get(difference.nextSetBit(0)) ? 1 : -1;
  }
}
