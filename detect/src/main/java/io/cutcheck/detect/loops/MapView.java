package io.cutcheck.detect.loops;

import io.cutcheck.query.Expr;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * One map, as expressions read it. A key is its integer if the map has such keys, and else the code
 * of its text.
 */
interface MapView {
  /** Shows the test some keys, until it is true of one. */
  interface Keys {
    boolean anyMatch(long state, LongPredicate test);
  }

  /** The value at a key, or with {@code presence} whether it is there. */
  LongSupplier entry(
      Expr.StateRef of, LongSupplier state, LongSupplier key, boolean isText, boolean presence);

  LongUnaryOperator size(Expr.StateRef of);

  /** For one loop. */
  Keys keys(Expr.StateRef of);
}
