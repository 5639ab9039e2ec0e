package io.cutcheck.maxsat;

/** A clause, whose first two literals are watched, or with weights a linear constraint. */
final class Constraint {
  final int[] literals;

  /** Descending; null for a clause. */
  final long[] weights;

  /** By how much the literals that are not false exceed the bound. */
  long slack;

  /** Of a learnt clause: on how many levels its literals were set. */
  int glue;

  boolean isForgotten;

  Constraint(int[] literals, long[] weights) {
    this.literals = literals;
    this.weights = weights;
  }
}
