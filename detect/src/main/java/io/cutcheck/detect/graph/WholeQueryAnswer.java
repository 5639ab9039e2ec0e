package io.cutcheck.detect.graph;

import io.cutcheck.detect.Decision;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.query.proof.Derivation;
import java.util.List;
import java.util.Optional;

/**
 * The engine's answer to a query that judges schedules, before the checker has confirmed it.
 *
 * @param outcome with every schedule that it can have
 * @param binding of a {@code for}, the one that is avoidable
 * @param anomaly of a key that is not linearizable, why not
 */
public record WholeQueryAnswer(
    Outcome outcome,
    Optional<Derivation> derivation,
    List<String> warnings,
    List<Binding> binding,
    Optional<KeyFailure> anomaly) {
  WholeQueryAnswer(Outcome outcome, Optional<Derivation> derivation) {
    this(outcome, derivation, List.of(), List.of(), Optional.empty());
  }

  static WholeQueryAnswer of(Decision.Incomplete open) {
    return new WholeQueryAnswer(
        new Outcome.Incomplete(open.method(), open.coverage(), open.suggestedBudget()),
        Optional.empty());
  }
}
