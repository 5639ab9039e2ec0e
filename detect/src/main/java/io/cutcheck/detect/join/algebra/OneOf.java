package io.cutcheck.detect.join.algebra;

import java.util.List;
import java.util.Optional;

/**
 * A condition that something has one of a few values, such as {@code m.kind in ["pay", "abort"]}.
 * Most tables begin with one, and it is cheap to test while the run's own arrays are scanned.
 */
public record OneOf(Scalar read, long[] values) {
  private static final int MOST_VALUES = 8;

  public static Optional<OneOf> of(Scalar condition) {
    List<Scalar> options = Scalars.operandsOf(ScalarOperator.OR, condition);
    if (options.isEmpty() || options.size() > MOST_VALUES) {
      return Optional.empty();
    }
    Scalar read = null;
    long[] values = new long[options.size()];
    for (int i = 0; i < values.length; i++) {
      if (!Scalars.isEquality(options.get(i))) {
        return Optional.empty();
      }
      List<Scalar> sides = options.get(i).operands();
      sides = sides.getFirst() instanceof Scalar.Literal ? sides.reversed() : sides;
      read = i == 0 ? sides.getFirst() : read;
      if (!read.equals(sides.getFirst()) || !(sides.getLast() instanceof Scalar.Literal literal)) {
        return Optional.empty();
      }
      values[i] = literal.value();
    }
    return Optional.of(new OneOf(read, values));
  }

  public boolean admits(long value) {
    boolean found = false;
    for (long option : values) {
      found |= option == value;
    }
    return found;
  }
}
