package io.cutcheck.verify;

import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.verify.graph.CheckScope;
import io.cutcheck.verify.graph.CutClaims;
import io.cutcheck.verify.graph.EachBindingCheck;
import io.cutcheck.verify.graph.HistoryCheck;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * What must be shown for each outcome of a query that {@linkplain Query#judgesSchedules judges
 * schedules}.
 */
record WholeQueryCheck(
    CheckScope scope, CutClaims claims, ScheduleReader schedules, Optional<Derivation> derivation) {
  private static final String NO_SUCH_STATUS = "no such query has this status";

  Finding ofEach(Tabular.ForEach form, Outcome outcome, List<Binding> named) {
    return switch (outcome) {
      case Outcome.Held it when it.anyWitness().isPresent() ->
          Finding.refused("a \"for\" has no witness");
      case Outcome.Held _ ->
          new EachBindingCheck(form, claims, scope).holdsForAll(derivation)
              ? Finding.inFull("for each binding, every schedule passes a true cut")
              : Finding.refused(
                  "the verdict is false: a schedule avoids the predicate for some binding");
      case Outcome.Avoidable it ->
          new EachBindingCheck(form, claims, scope)
                  .isAvoided(named, derivation, it.schedule().map(schedules::faultless))
              ? Finding.inFull("a schedule avoids the predicate for one binding")
              : Finding.refused(
                  "its evidence does not show that a schedule avoids the predicate for its"
                      + " binding");
      default -> Finding.refused(NO_SUCH_STATUS);
    };
  }

  Finding ofRegisters(Tabular.NotLinearizable form, boolean possibly, Outcome outcome) {
    HistoryCheck registers = new HistoryCheck(form, scope);
    if (!registers.isValid()) {
      return Finding.refused(
          "the query is invalid: an operation is not called before it is answered, the zero is"
              + " enqueued, or values repeat though no write has an answer");
    }
    return switch (outcome) {
      case Outcome.Held it -> fails(registers, possibly, it.witness());
      case Outcome.NeverHeld _ when possibly ->
          registers.passesInEverySchedule(derivation)
              ? Finding.inFull("each key is linearizable in every schedule")
              : Finding.refused("the verdict is false: a key fails in some schedule");
      case Outcome.Avoidable it when !possibly && it.schedule().isEmpty() ->
          shown(
              registers.isShownToPassInSome(derivation),
              "each key is linearizable in some schedule");
      default -> Finding.refused(NO_SUCH_STATUS);
    };
  }

  private Finding fails(HistoryCheck registers, boolean possibly, Outcome.Witness witness) {
    Run run = schedules.run();
    if (witness.key().isEmpty()
        || !Arrays.equals(VerdictCheck.cutOf(witness, run), run.fullCut())) {
      return Finding.refused("the witness is not the full cut with a key");
    }
    GraphNode key = witness.key().get();
    Optional<Schedule> schedule = witness.schedule().map(schedules::faultless);
    if (!possibly) {
      return shown(
          registers.isShownToFailInAll(key, derivation), "its key fails in every schedule");
    }
    return registers.failsInSome(key, schedule, derivation)
        ? Finding.inFull("its key fails in some schedule")
        : Finding.refused(
            "the key %s is linearizable in %s schedule"
                .formatted(key.inWords(), schedule.isPresent() ? "the witness's" : "every"));
  }

  /** The checker does not look for this evidence itself. */
  private Finding shown(boolean isShown, String claim) {
    return isShown
        ? Finding.inFull(claim)
        : derivation.isPresent()
            ? Finding.refused("its proof does not show that " + claim)
            : Finding.unconfirmed(
                "taken on trust that " + claim + "; verify a report that was made with --proofs");
  }
}
