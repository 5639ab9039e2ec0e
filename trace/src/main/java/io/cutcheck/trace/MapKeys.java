package io.cutcheck.trace;

import java.util.BitSet;

/**
 * The keys of one map, numbered from 0, each with its string code and, if it is one, its integer.
 */
final class MapKeys {
  private final long[] codes;
  private final long[] integers;
  private final boolean allIntegers;
  private final LongIndex byCode;
  private final LongIndex byInteger;

  MapKeys(long[] codes, Strings strings) {
    this.codes = codes;
    this.integers = new long[codes.length];
    var isInteger = new BitSet();
    for (int key = 0; key < codes.length; key++) {
      if (strings.table.isInteger((int) codes[key])) {
        integers[key] = strings.table.integer((int) codes[key]);
        isInteger.set(key);
      }
    }
    allIntegers = isInteger.cardinality() == codes.length;
    byCode = new LongIndex(codes, _ -> true);
    byInteger = new LongIndex(integers, isInteger::get);
  }

  int count() {
    return codes.length;
  }

  boolean allIntegers() {
    return allIntegers;
  }

  long code(int key) {
    return codes[key];
  }

  long integer(int key) {
    return integers[key];
  }

  int ofCode(long code) {
    return byCode.positionOf(code);
  }

  int ofInteger(long integer) {
    return byInteger.positionOf(integer);
  }
}
