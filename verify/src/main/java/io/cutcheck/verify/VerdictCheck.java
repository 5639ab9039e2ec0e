package io.cutcheck.verify;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.verify.graph.CheckScope;
import io.cutcheck.verify.graph.CutClaims;
import io.cutcheck.verify.graph.GraphClaims;
import io.cutcheck.verify.join.JoinChecker;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.InvalidStep;
import io.cutcheck.verify.rules.GroundChecker;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.witness.CutEvaluator;
import java.util.List;
import java.util.Optional;

/** One attempt to confirm one outcome: what must be shown, and what the answer means. */
final class VerdictCheck {
  private final Run run;
  private final ScheduleReader schedules;
  private final Expr predicate;
  private final ClockSkew skew;
  private final boolean possibly;
  private final Optional<Derivation> derivation;
  private final Meter meter;
  private final CheckScope scope;
  private final CutClaims claims;
  private final WitnessCheck witnesses;

  VerdictCheck(
      Run run,
      JoinChecker joins,
      GroundChecker ground,
      Question question,
      Proof proof,
      List<Binding> hints,
      long usualSteps,
      Meter meter) {
    this.run = run;
    this.schedules = new ScheduleReader(run, ground, meter);
    this.witnesses = new WitnessCheck(joins, question.skew(), hints, meter);
    this.predicate = question.query().predicate();
    this.skew = question.skew();
    this.possibly = question.query().modality() == Modality.POSSIBLY;
    this.derivation = Optional.ofNullable(proof.derivation());
    this.meter = meter;
    this.scope = new CheckScope(joins, skew, meter);
    this.claims =
        new GraphClaims(
            new PlainClaims(new TrueCutSearch(joins, ground, skew, usualSteps, meter)),
            scope,
            hints);
  }

  Finding of(Outcome outcome) {
    try {
      var whole = new WholeQueryCheck(scope, claims, schedules, derivation);
      if (predicate instanceof Tabular.ForEach form) {
        return whole.ofEach(form, outcome, witnesses.hints());
      } else if (predicate instanceof Tabular.NotLinearizable form) {
        return whole.ofRegisters(form, possibly, outcome);
      }
      return switch (outcome) {
        case Outcome.Held held -> held(held.witness());
        case Outcome.NeverHeld _ when possibly -> neverHeld();
        case Outcome.Avoidable it when !possibly ->
            it.schedule().map(this::avoidedBy).orElseGet(this::avoidable);
        case Outcome.NeverHeld _, Outcome.Avoidable _ ->
            Finding.refused("no such query has this status");
        default ->
            Finding.unconfirmed("it is " + outcome.status().word() + ", which claims nothing");
      };
    } catch (InvalidStep invalid) {
      return Finding.refused(invalid.getMessage());
    } catch (OutOfSteps _) {
      return unfinished(outcome, "the checker's steps ran out");
    } catch (CheckerLimitReached tooLarge) {
      return unfinished(outcome, tooLarge.getMessage());
    } catch (ArithmeticException _) {
      return unfinished(outcome, "the checker's arithmetic would pass 64 bits");
    }
  }

  private Finding unfinished(Outcome outcome, String why) {
    return switch (outcome) {
      case Outcome.NeverHeld _, Outcome.Avoidable _
          when predicate instanceof Tabular.NotLinearizable ->
          Finding.unconfirmed("taken on trust that each key is linearizable: " + why);
      case Outcome.Held _ when !possibly ->
          Finding.inPart("taken on trust that every schedule passes a true cut: " + why);
      case Outcome.Avoidable it when it.schedule().isPresent() ->
          Finding.inPart("taken on trust that the predicate is false along the schedule: " + why);
      case Outcome.Held _ ->
          Finding.undecided(
              why + "; verify a report that was made with --proofs, or raise --budget");
      default ->
          Finding.unconfirmed("taken on trust that the predicate is false at every cut: " + why);
    };
  }

  /**
   * @throws InvalidStep if it does not name exactly the processes of the run
   */
  static int[] cutOf(Outcome.Witness witness, Run run) {
    if (!witness.processes().stream().sorted().toList().equals(run.names())) {
      throw new InvalidStep("the witness does not name exactly the processes of the run");
    }
    int[] cut = new int[run.processes()];
    for (int i = 0; i < cut.length; i++) {
      cut[run.named(witness.processes().get(i))] = witness.states().get(i);
    }
    return cut;
  }

  private Finding held(Outcome.Witness witness) {
    int[] cut = cutOf(witness, run);
    Optional<String> fault;
    try {
      fault = witnesses.fault(predicate, cut);
    } catch (ArithmeticException _) {
      fault = Optional.of("the predicate overflows at the witness");
    }
    fault = fault.or(() -> witness.schedule().flatMap(it -> schedules.replayFault(it, cut)));
    if (fault.isPresent() || possibly) {
      return fault.map(Finding::refused).orElse(Finding.inFull("by its witness"));
    }
    return run.isAnEnd(cut)
            || claims.isUnavoidable(predicate, derivation.orElse(Derivation.END_OF_RUN))
        ? Finding.inFull("every schedule passes a true cut")
        : Finding.refused("the verdict is false: a schedule avoids the predicate");
  }

  private Finding neverHeld() {
    return claims
        .trueCut(predicate, derivation)
        .map(cut -> disproved("the verdict is false: the predicate is true at ", cut))
        .orElse(Finding.inFull("the predicate is false at every cut"));
  }

  /** Without a schedule, a derivation can only show that the predicate is never true. */
  private Finding avoidable() {
    if (derivation.isPresent() && claims.trueCut(predicate, derivation).isEmpty()) {
      return Finding.inFull("the predicate is false at every cut");
    }
    return claims.isUnavoidable(predicate, Derivation.END_OF_RUN)
        ? Finding.refused("the verdict is false: every schedule passes a true cut")
        : Finding.inFull("the checker found a schedule that avoids it");
  }

  private Finding avoidedBy(Outcome.NamedSchedule named) {
    Schedule schedule = schedules.faultless(named);
    boolean neverTrue = derivation.isPresent() && claims.trueCut(predicate, derivation).isEmpty();
    return (neverTrue ? Optional.<int[]>empty() : claims.trueCutOn(schedule, predicate))
        .map(cut -> disproved("the schedule passes a true cut, ", cut))
        .orElse(Finding.inFull("its schedule avoids the predicate"));
  }

  private CutEvaluator at(int[] cut) {
    return new CutEvaluator(run, cut, skew, meter);
  }

  /** No verdict is called false on the word of the rewriting alone. */
  private Finding disproved(String words, int[] cut) {
    Optional<String> fault = at(cut).witnessFault(predicate);
    if (fault.isPresent()) {
      throw new IllegalStateException("the checker disagrees with itself: " + fault.get());
    }
    return Finding.refused(words + run.describe(cut));
  }
}
