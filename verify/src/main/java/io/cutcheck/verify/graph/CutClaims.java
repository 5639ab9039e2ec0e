package io.cutcheck.verify.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;

/**
 * Settles claims about a predicate on one order of events. An answer never depends on the steps,
 * only whether there is one before the meter runs out.
 */
public interface CutClaims {
  /** A consistent cut at which the predicate is true, or nothing if there is none. */
  Optional<int[]> trueCut(Expr predicate, Optional<Derivation> steps);

  /** The same among the cuts of a faultless schedule. */
  Optional<int[]> trueCutOn(Schedule schedule, Expr predicate);

  /** Whether every schedule passes a cut at which the predicate is true. */
  boolean isUnavoidable(Expr predicate, Derivation steps);
}
