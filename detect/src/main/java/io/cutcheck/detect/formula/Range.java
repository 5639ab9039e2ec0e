package io.cutcheck.detect.formula;

import io.cutcheck.query.Relation;

/** Bounds on a term's values, both included. */
public record Range(long least, long greatest) {
  static Range of(long value) {
    return new Range(value, value);
  }

  /** Whether no value is as far as 2^60 from 0, so that a few such can be added freely. */
  public boolean isModest() {
    return least > -(1L << 60) && greatest < 1L << 60;
  }

  public Range times(long factor) {
    return of(least * factor).join(of(greatest * factor));
  }

  Range join(Range other) {
    return new Range(Math.min(least, other.least), Math.max(greatest, other.greatest));
  }

  /** Whether every value in this range is so related to every value in the other. */
  boolean always(Relation relation, Range other) {
    return switch (relation) {
      case LESS -> greatest < other.least;
      case AT_MOST -> greatest <= other.least;
      case GREATER -> least > other.greatest;
      case AT_LEAST -> least >= other.greatest;
      case EQUAL -> least >= other.greatest && greatest <= other.least;
      case NOT_EQUAL -> greatest < other.least || least > other.greatest;
    };
  }
}
