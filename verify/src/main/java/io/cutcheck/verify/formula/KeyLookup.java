package io.cutcheck.verify.formula;

import io.cutcheck.verify.run.MapChanges;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Gives an integer, or the code of a text, the number that it has as a key of the map. */
public record KeyLookup(MapChanges map, boolean isText) implements LongUnaryOperator {
  @Override
  public long applyAsLong(long value) {
    return isText ? map.keyOfCode(value) : map.keyOfInteger(value);
  }

  /** All the values that are keys. */
  public LongStream support() {
    return IntStream.range(0, map.keyCount())
        .mapToLong(key -> isText ? map.keyCode(key) : map.keyInteger(key))
        .distinct();
  }
}
