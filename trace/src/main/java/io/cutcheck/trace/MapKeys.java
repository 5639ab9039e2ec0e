package io.cutcheck.trace;

import java.util.BitSet;

/**
 * The keys of one map, numbered from 0, each with its string code and, if it is one, its integer.
 */
final class MapKeys {
  final long[] codes;
  final long[] integers;
  final BitSet notIntegers;

  // Made when first needed. An index is immutable, so threads that race only make it twice.
  private LongIndex byCode;
  private LongIndex byInteger;

  MapKeys(long[] codes, long[] integers, BitSet notIntegers) {
    this.codes = codes;
    this.integers = integers;
    this.notIntegers = notIntegers;
  }

  int ofCode(long code) {
    LongIndex index = byCode;
    if (index == null) {
      byCode = index = new LongIndex(codes, new BitSet());
    }
    return index.positionOf(code);
  }

  int ofInteger(long integer) {
    LongIndex index = byInteger;
    if (index == null) {
      byInteger = index = new LongIndex(integers, notIntegers);
    }
    return index.positionOf(integer);
  }
}
