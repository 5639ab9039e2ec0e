package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.interval.NameCursor;

/** The members of one name's domain that its own conditions allow, as rows. */
abstract sealed class RowTable permits StateTable, MessageTable {
  final JoinContext context;
  final BoundName name;

  RowTable(JoinContext context, BoundName name) {
    this.context = context;
    this.name = name;
  }

  abstract int size();

  /** Whether the scalar has one value in each row, so that the rows can be hashed by it. */
  abstract boolean canIndex(Scalar scalar);

  /** Whether every row meets the condition throughout. */
  abstract boolean guarantees(Scalar condition);

  abstract void moveTo(int row, NameCursor cursor);

  /** Narrows the cut to those in which the row is in its domain. False if there is none. */
  abstract boolean assume(int row);

  /** The event that such a cut must have, or a negative number. */
  abstract int openingEvent(int row);

  /** The event that such a cut must lack, or a negative number. */
  abstract int closingEvent(int row);
}
