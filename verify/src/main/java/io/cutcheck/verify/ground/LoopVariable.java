package io.cutcheck.verify.ground;

/** The member that a name stands for just now: a message, a key's number, or a packed state. */
final class LoopVariable {
  /** The number of the state at the cut. Each {@code prev} of that is one less. */
  static final int AT_CUT = -1;

  long member;

  static long state(int process, int number) {
    return (long) process << Integer.SIZE | Integer.toUnsignedLong(number);
  }

  static int processOf(long state) {
    return (int) (state >>> Integer.SIZE);
  }

  static int numberOf(long state) {
    return (int) state;
  }
}
