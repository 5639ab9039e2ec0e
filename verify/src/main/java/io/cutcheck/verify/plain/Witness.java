package io.cutcheck.verify.plain;

import io.cutcheck.query.Expr;
import io.cutcheck.verify.run.Run;
import java.util.Optional;

/** Checks that a cut is consistent and that a predicate is true at it. */
public final class Witness {
  private Witness() {}

  /** Why the cut is no witness, if it is none. */
  public static Optional<String> fault(Expr predicate, Run run, int[] cut) {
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
    for (int message = 0; message < run.messages(); message++) {
      if (!run.isIn(run.send(message), cut) && run.isReceived(message, cut)) {
        return Optional.of(
            "the witness is not consistent: it has %s without the send at %s"
                .formatted(run.describe(run.receive(message)), run.describe(run.send(message))));
      }
    }
    return Evaluator.isTrue(predicate, run, cut)
        ? Optional.empty()
        : Optional.of("the predicate is false at the witness");
  }
}
