package io.cutcheck.verify;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expectation;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Query;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.trace.Trace;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Verdicts as a forger would write them. */
final class Verdicts {
  static final Outcome NEVER_HELD = new Outcome.NeverHeld("test", "");
  static final Outcome AVOIDABLE = new Outcome.Avoidable("test", Optional.empty());

  private Verdicts() {}

  static Outcome held(Trace trace, int[] cut) {
    return new Outcome.Held("test", Outcome.Witness.of(trace.processNames(), cut));
  }

  static Outcome avoidable(Trace trace, Schedule schedule) {
    return new Outcome.Avoidable(
        "test", Optional.of(new Outcome.NamedSchedule(trace.processNames(), schedule)));
  }

  static Verdict of(Query query, Outcome outcome) {
    return new Verdict(
        "q",
        query.text(),
        Expectation.HELD,
        ClockSkew.UNBOUNDED,
        outcome,
        List.of(),
        Map.of(),
        Map.of());
  }

  static Verdict of(Query query, Outcome outcome, Proof proof) {
    return of(query, outcome).withDetail(Verifier.PROOF, proof);
  }
}
