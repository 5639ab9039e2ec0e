package io.cutcheck.verify.witness;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.TimestampRanks;
import io.cutcheck.verify.run.Run;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Optional;

/** Checks, straight from the definition, that a witness is a consistent cut. */
final class CutConsistency {
  private CutConsistency() {}

  static Optional<String> fault(Run run, ClockSkew skew, int[] cut, Meter meter) {
    if (cut.length != run.processes()) {
      return Optional.of(
          "the witness has %d processes, and the run has %d"
              .formatted(cut.length, run.processes()));
    }
    for (int process = 0; process < cut.length; process++) {
      if (cut[process] < 0 || cut[process] > run.length(process)) {
        return Optional.of(
            "the witness gives %s %d events, and it has %d"
                .formatted(run.names().get(process), cut[process], run.length(process)));
      }
    }
    return missingSend(run, cut, meter)
        .or(() -> skew.bound().flatMap(it -> beyondSkew(run, it, cut)));
  }

  /** Every message that is received in the cut is sent in it. */
  private static Optional<String> missingSend(Run run, int[] cut, Meter meter) {
    int[] sends = run.sendsReceived();
    boolean isFull = Arrays.equals(cut, run.fullCut());
    for (int process = 0; process < cut.length && !isFull; process++) {
      meter.poll(cut[process]);
      int end = run.firstReceipts()[run.first(process) + cut[process]];
      for (int slot = run.firstReceipts()[run.first(process)]; slot < end; slot++) {
        if (!run.isIn(sends[slot], cut)) {
          return Optional.of(
              "the witness is not consistent: it has %s without the send at %s"
                  .formatted(
                      run.describe(run.receive(run.received(slot))), run.describe(sends[slot])));
        }
      }
    }
    return Optional.empty();
  }

  /** The greatest timestamp inside is at most the least one outside, plus the skew. */
  private static Optional<String> beyondSkew(Run run, BigDecimal skew, int[] cut) {
    TimestampRanks ranks = run.timestampRanks();
    int inside = 0;
    int beforeOutside = ranks.count();
    for (int process = 0; process < cut.length; process++) {
      int edge = run.first(process) + cut[process];
      for (int event = run.first(process); event < edge; event++) {
        inside = Math.max(inside, ranks.of(event));
      }
      for (int event = edge, end = run.first(process + 1); event < end; event++) {
        // The rank 0, of an event without a timestamp, wraps around to the greatest.
        beforeOutside = Math.min(beforeOutside, ranks.of(event) - 1 & Integer.MAX_VALUE);
      }
    }
    int outside = beforeOutside + 1;
    return isEarlierByMore(run, outside, inside, skew)
        ? Optional.of(
            "the witness is not consistent: it has an event at ts %s without one at %s, which is earlier by more than the skew"
                .formatted(
                    run.timestamp(ranks.example(inside)), run.timestamp(ranks.example(outside))))
        : Optional.empty();
  }

  /** Compares two timestamps, given by their ranks. */
  static boolean isEarlierByMore(Run run, int earlier, int later, BigDecimal skew) {
    TimestampRanks ranks = run.timestampRanks();
    return earlier < later
        && run.timestamp(ranks.example(earlier))
                .add(skew)
                .compareTo(run.timestamp(ranks.example(later)))
            < 0;
  }
}
