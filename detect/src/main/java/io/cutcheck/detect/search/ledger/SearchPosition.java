package io.cutcheck.detect.search.ledger;

import java.util.BitSet;

/**
 * A place in the depth-first order, as an exact binary fraction from 0 to 1: the root's first half
 * ends at 1/2, and so on. Bit {@code i} is worth {@code 2^-i}.
 */
record SearchPosition(BitSet bits) implements Comparable<SearchPosition> {
  static final SearchPosition ZERO = start(SplitPath.ROOT);
  static final SearchPosition ONE = end(SplitPath.ROOT, 0);

  static SearchPosition start(SplitPath path) {
    return new SearchPosition(sides(path, path.depth()));
  }

  /** Where the box ends that the path's first splits lead to. */
  static SearchPosition end(SplitPath path, int depth) {
    BitSet bits = sides(path, depth);
    int carry = bits.previousClearBit(depth);
    bits.clear(carry, depth + 1);
    bits.set(carry);
    return new SearchPosition(bits);
  }

  private static BitSet sides(SplitPath path, int depth) {
    BitSet bits = new BitSet();
    for (int index = 0; index < depth; index++) {
      bits.set(index + 1, SplitPath.isWith(path.splitAt(index)));
    }
    return bits;
  }

  @Override
  public int compareTo(SearchPosition other) {
    BitSet difference = (BitSet) bits.clone();
    difference.xor(other.bits);
    return difference.isEmpty() ? 0 : bits.get(difference.nextSetBit(0)) ? 1 : -1;
  }
}
