package io.cutcheck.verify.rules;

import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Implications between events, sorted by the event that they start from. Mirrored, the run is seen
 * from its end: each process's events are numbered backwards, and every arrow is turned round, as
 * "without the second there is no first".
 */
final class ImplicationIndex {
  /** Each has the event that it starts from in its high half, and the other in its low half. */
  private final long[] arrows;

  /** Arrow {@code i} says that a cut with {@code from(i)} has {@code to(i)}. */
  ImplicationIndex(
      Run run, boolean mirrored, int count, IntUnaryOperator from, IntUnaryOperator to) {
    arrows = new long[count];
    for (int i = 0; i < count; i++) {
      arrows[i] =
          mirrored
              ? pack(mirror(run, to.applyAsInt(i)), mirror(run, from.applyAsInt(i)))
              : pack(from.applyAsInt(i), to.applyAsInt(i));
    }
    Arrays.sort(arrows);
  }

  int size() {
    return arrows.length;
  }

  boolean has(int from, int to) {
    return Arrays.binarySearch(arrows, pack(from, to)) >= 0;
  }

  /** The first arrow from this event or a later one. */
  int firstFrom(int event) {
    // The key is no arrow, and lies just below all those of the event.
    return -Arrays.binarySearch(arrows, pack(event, 0) - 1) - 1;
  }

  boolean startsBefore(int arrow, int event) {
    return arrow < arrows.length && arrows[arrow] >>> 32 < event;
  }

  int target(int arrow) {
    return (int) arrows[arrow];
  }

  private static long pack(int from, int to) {
    return (long) from << 32 | to;
  }

  private static int mirror(Run run, int event) {
    int process = run.processOf(event);
    return run.first(process) + run.first(process + 1) - 1 - event;
  }
}
