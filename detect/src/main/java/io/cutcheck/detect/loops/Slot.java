package io.cutcheck.detect.loops;

import io.cutcheck.query.Expr;

/**
 * A bound name, with the member that it stands for just now. It links to those outside it; the
 * empty scope is null.
 */
final class Slot {
  final String name;
  final Expr.Domain domain;
  final Slot outer;

  /** A {@linkplain #state state}, a message, or a key: its integer, or the code of its text. */
  long member;

  Slot(String name, Expr.Domain domain, Slot outer) {
    this.name = name;
    this.domain = domain;
    this.outer = outer;
  }

  Slot find(String wanted) {
    return name.equals(wanted) ? this : outer.find(wanted);
  }

  static long state(int process, int number) {
    return (long) process << Integer.SIZE | number;
  }

  static int process(long state) {
    return (int) (state >>> Integer.SIZE);
  }

  static int number(long state) {
    return (int) state;
  }
}
