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

  public TermRange times(TermRange other) {
    return times(other.least).join(times(other.greatest));
  }

  public TermRange plus(TermRange other) {
    return new TermRange(least + other.least, greatest + other.greatest);
  }

  /** The divisor is positive. Rounds down. */
  public TermRange dividedBy(long divisor) {
    return new TermRange(Math.floorDiv(least, divisor), Math.floorDiv(greatest, divisor));
  }

  public TermRange min(TermRange other) {
    return new TermRange(Math.min(least, other.least), Math.min(greatest, other.greatest));
  }

  public TermRange max(TermRange other) {
    return new TermRange(Math.max(least, other.least), Math.max(greatest, other.greatest));
  }

  /** The range of a comparison's truth, as 0 or 1. */
  public TermRange compared(Relation relation, TermRange other) {
    return new TermRange(
        always(relation, other) ? 1 : 0, always(relation.opposite(), other) ? 0 : 1);
  }

  public TermRange join(TermRange other) {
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
