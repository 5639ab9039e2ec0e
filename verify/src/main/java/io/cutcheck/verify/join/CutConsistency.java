package io.cutcheck.verify.join;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.Ticks;
import java.util.Optional;

/** Checks, straight from the definition, that a witness is a consistent cut. */
final class CutConsistency {
  private CutConsistency() {}

  static Optional<String> fault(Run run, Optional<Ticks> ticks, int[] cut, Meter meter) {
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
    return missingSend(run, cut, meter).or(() -> ticks.flatMap(it -> beyondSkew(run, it, cut)));
  }

  private static Optional<String> missingSend(Run run, int[] cut, Meter meter) {
    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    for (int process = 0; process < cut.length; process++) {
      meter.poll(cut[process]);
      int event = run.first(process);
      for (int slot = firstReceipts[event], end = firstReceipts[event + cut[process]];
          slot < end;
          slot++) {
        if (!run.isIn(sends[slot], cut)) {
          while (firstReceipts[event + 1] <= slot) {
            event++;
          }
          return Optional.of(
              "the witness is not consistent: it has %s without the send at %s"
                  .formatted(run.describe(event), run.describe(sends[slot])));
        }
      }
    }
    return Optional.empty();
  }

  private static Optional<String> beyondSkew(Run run, Ticks ticks, int[] cut) {
    int latest = -1;
    int earliest = -1;
    for (int event = 0, events = run.events(); event < events; event++) {
      if (run.isIn(event, cut)) {
        latest = latest < 0 || ticks.lastBefore(event) > ticks.lastBefore(latest) ? event : latest;
      } else if (earliest < 0 || ticks.firstAfter(event) < ticks.firstAfter(earliest)) {
        earliest = event;
      }
    }
    return latest < 0 || earliest < 0 || ticks.lastBefore(latest) < ticks.firstAfter(earliest)
        ? Optional.empty()
        : Optional.of(
            "the witness is not consistent: it has %s without %s, which is earlier by more than the skew"
                .formatted(run.describe(latest), run.describe(earliest)));
  }
}
