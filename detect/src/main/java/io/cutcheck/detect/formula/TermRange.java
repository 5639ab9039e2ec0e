package io.cutcheck.detect.formula;

import io.cutcheck.query.Relation;

/** Bounds on a term's values, both included. */
public record TermRange(long least, long greatest) {
  static TermRange of(long value) {
    return new TermRange(value, value);
  }

  /** How far from 0 a value can be, as a number that can be added to others without wrapping. */
  public double magnitude() {
    return Math.max(-(double) least, greatest);
  }

  public TermRange times(long factor) {
    long one = least * factor;
    long other = greatest * factor;
    return new TermRange(Math.min(one, other), Math.max(one, other));
  }

  TermRange join(TermRange other) {
    return new TermRange(Math.min(least, other.least), Math.max(greatest, other.greatest));
  }

  /** Whether every value in this range is so related to every value in the other. */
  boolean always(Relation relation, TermRange other) {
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
