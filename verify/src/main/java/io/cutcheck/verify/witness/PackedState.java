package io.cutcheck.verify.witness;

/** A state as one {@code long}: its process, and how many events that process has done. */
final class PackedState {
  private PackedState() {}

  static long of(int process, int number) {
    return (long) process << 32 | number;
  }

  static int process(long state) {
    return (int) (state >>> 32);
  }

  static int number(long state) {
    return (int) state;
  }
}
