package io.cutcheck.verify.order;

import io.cutcheck.verify.run.Run;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Where a vector clock keeps the states of the processes that it follows: several to a long, in
 * fields that are wide enough for the longest log and a spare top bit. One subtraction then
 * compares all the fields of two longs, since none borrows from the next.
 */
final class ClockLayout {
  private static final int UNFOLLOWED = -1;

  /** By process, the number of its field's lowest bit in the clock. */
  private final int[] offsets;

  private final int spareBit;
  private final long field;
  private final long spareBits;
  private final int longs;

  ClockLayout(Run run, IntPredicate followed) {
    int longest =
        IntStream.range(0, run.processes()).filter(followed).map(run::length).max().orElse(0);
    spareBit = Long.SIZE - Long.numberOfLeadingZeros(longest);
    field = ~(-1L << spareBit);
    offsets = new int[run.processes()];
    long spare = 0;
    int next = 0;
    for (int process = 0; process < offsets.length; process++) {
      if (followed.test(process)) {
        boolean fits = next % Long.SIZE + spareBit < Long.SIZE;
        offsets[process] = fits ? next : Math.ceilDiv(next, Long.SIZE) * Long.SIZE;
        spare |= 1L << offsets[process] % Long.SIZE + spareBit;
        next = offsets[process] + spareBit + 1;
      } else {
        offsets[process] = UNFOLLOWED;
      }
    }
    spareBits = spare;
    longs = Math.ceilDiv(next, Long.SIZE);
  }

  int longs() {
    return longs;
  }

  /** The process's state in the clock, or 0 if it is not followed. */
  int state(long[] clock, int process) {
    int offset = offsets[process];
    return offset == UNFOLLOWED ? 0 : (int) (clock[offset >> 6] >>> (offset & 63) & field);
  }

  void setState(long[] clock, int process, int state) {
    int offset = offsets[process];
    if (offset != UNFOLLOWED) {
      clock[offset >> 6] ^= (long) (state(clock, process) ^ state) << (offset & 63);
    }
  }

  /** Gives each process the later of its states in the two. */
  void raise(long[] clock, long[] other) {
    long spare = spareBits;
    int shift = spareBit;
    for (int at = 0, end = longs; at < end; at++) {
      long old = clock[at];
      long offered = other[at];
      long notLower = (offered | spare) - old & spare;
      clock[at] = old ^ (old ^ offered) & notLower - (notLower >>> shift);
    }
  }
}
