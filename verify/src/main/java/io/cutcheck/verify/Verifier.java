package io.cutcheck.verify;

import io.cutcheck.query.Query;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.plain.Witness;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.TraceRun;
import java.util.Optional;

/** Checks evidence about one run. Queries must fit the run. Safe to share between threads. */
public final class Verifier {
  private final Run run;

  public Verifier(Trace trace) {
    this.run = new TraceRun(trace);
  }

  /** Why this is not a consistent cut at which the predicate is true, or nothing if it is one. */
  public Optional<String> witnessFault(Query query, int[] cut) {
    return Witness.fault(query.predicate(), run, cut);
  }
}
