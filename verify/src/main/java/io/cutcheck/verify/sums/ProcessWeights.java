package io.cutcheck.verify.sums;

import io.cutcheck.query.proof.SumId;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One process's part of some {@link EventWeights}. Sums that have a local in common can share it.
 */
final class ProcessWeights {
  /** The weight of the process's events in the cut. Each change of it is an event's weight. */
  final Local total;

  private final int firstEvent;
  private long id;

  private ProcessWeights(GroundTerm total, Run run) {
    this.total = (Local) total;
    this.firstEvent = run.first(this.total.process());
  }

  /** For a range of two lists. The events ascend on one process, and no weight is 0. */
  static ProcessWeights of(int[] events, long[] weights, int start, int end, Run run) {
    int process = run.processOf(events[start]);
    int[] states = new int[end - start + 1];
    long[] sums = new long[states.length];
    long sum = 0;
    for (int piece = 1, before = run.first(process) - 1; piece < states.length; piece++) {
      states[piece] = events[start + piece - 1] - before;
      sums[piece] = sum = Math.addExact(sum, weights[start + piece - 1]);
    }
    return new ProcessWeights(Local.of(process, states, sums, 0, end - start), run);
  }

  /** For a multiple of a local, in a unit that divides all its changes. */
  static ProcessWeights of(Part part, long unit, Run run) {
    Local local = (Local) part.term();
    long start = local.values()[local.first()];
    if (start == 0 && part.factor() == unit) {
      return new ProcessWeights(local, run);
    }
    long[] sums = new long[local.pieces()];
    for (int piece = 1; piece < sums.length; piece++) {
      long sum =
          Math.multiplyExact(
              part.factor(), Math.subtractExact(local.values()[local.first() + piece], start));
      sums[piece] = Math.abs(unit) == 1 ? Math.multiplyExact(sum, unit) : sum / unit;
    }
    int[] states =
        local.first() == 0
            ? local.states()
            : Arrays.copyOfRange(local.states(), local.first(), local.last() + 1);
    return new ProcessWeights(Local.of(local.process(), states, sums, 0, sums.length - 1), run);
  }

  /** Its part of the sum's id. */
  long id() {
    if (id == 0) {
      long[] sums = total.values();
      long hash = 0;
      for (int piece = total.first() + 1; piece <= total.last(); piece++) {
        hash +=
            SumId.ofEvent(firstEvent + total.states()[piece] - 1, sums[piece] - sums[piece - 1]);
      }
      id = hash;
    }
    return id;
  }

  LongStream weights() {
    return IntStream.range(total.first(), total.last())
        .mapToLong(it -> Math.subtractExact(total.values()[it + 1], total.values()[it]));
  }

  @Override
  public boolean equals(Object other) {
    return other == this || other instanceof ProcessWeights it && areAlike(total, it.total);
  }

  private static boolean areAlike(Local a, Local b) {
    return a.process() == b.process()
        && Arrays.equals(
            a.states(), a.first() + 1, a.last() + 1, b.states(), b.first() + 1, b.last() + 1)
        && Arrays.equals(a.values(), a.first(), a.last() + 1, b.values(), b.first(), b.last() + 1);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id());
  }
}
