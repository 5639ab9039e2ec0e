package io.cutcheck.verify;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Query;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.query.proof.Gate;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.verify.plain.Evaluator;
import io.cutcheck.verify.plain.Witness;
import io.cutcheck.verify.rules.GroundChecker;
import io.cutcheck.verify.rules.HappenedBefore;
import io.cutcheck.verify.rules.ScheduleCheck;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.Grounding;
import io.cutcheck.verify.term.Term;
import io.cutcheck.verify.term.TooLarge;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One attempt to confirm one outcome: which rule applies, and what its answer means. */
final class VerdictCheck {
  private final Run run;
  private final Query query;
  private final Expr predicate;
  private final Proof proof;
  private final Meter meter;
  private final GroundChecker rules;

  VerdictCheck(Run run, HappenedBefore order, Query query, Proof proof, Meter meter) {
    this.run = run;
    this.query = query;
    this.predicate = query.predicate();
    this.proof = proof;
    this.meter = meter;
    this.rules = new GroundChecker(order, proof.flows(), meter);
  }

  Finding of(Outcome outcome) {
    if (!isWellFormed()) {
      return Finding.refused("the proof has a negative amount, or an event that the run lacks");
    }
    boolean possibly = query.modality() == Modality.POSSIBLY;
    try {
      return switch (outcome) {
        case Outcome.Held held -> held(held.witness(), possibly);
        case Outcome.NeverHeld _ when possibly -> neverHeld();
        case Outcome.Avoidable it when !possibly ->
            it.schedule().map(this::replay).orElseGet(this::avoidable);
        case Outcome.NeverHeld _, Outcome.Avoidable _ ->
            Finding.refused("no such query has this status");
        default ->
            Finding.unconfirmed("it is " + outcome.status().word() + ", which claims nothing");
      };
    } catch (OutOfSteps _) {
      return unfinished(outcome, "the checker's steps ran out");
    } catch (TooLarge tooLarge) {
      return unfinished(outcome, tooLarge.getMessage());
    } catch (ArithmeticException _) {
      return unfinished(outcome, "the checker's arithmetic would pass 64 bits");
    }
  }

  private Finding unfinished(Outcome outcome, String why) {
    return switch (outcome) {
      case Outcome.Held _ when query.modality() == Modality.DEFINITELY ->
          Finding.inPart("taken on trust that every schedule passes a true cut: " + why);
      case Outcome.Avoidable it when it.schedule().isPresent() ->
          Finding.inPart("taken on trust that the predicate is false along the schedule: " + why);
      default -> Finding.unconfirmed(why);
    };
  }

  private Finding held(Outcome.Witness witness, boolean possibly) {
    if (!witness.processes().stream().sorted().toList().equals(run.names())) {
      return Finding.refused("the witness does not name exactly the processes of the run");
    }
    int[] cut = new int[run.processes()];
    for (int i = 0; i < cut.length; i++) {
      cut[run.named(witness.processes().get(i))] = witness.states().get(i);
    }
    Optional<String> fault;
    try {
      fault = Witness.fault(predicate, run, cut);
    } catch (ArithmeticException _) {
      fault = Optional.of("the predicate overflows at the witness");
    }
    return fault
        .map(Finding::refused)
        .orElseGet(() -> possibly ? Finding.inFull("by its witness") : unavoidable());
  }

  private Finding neverHeld() {
    Optional<int[]> cut = rules.trueCut(term());
    return cut.map(it -> disproved("the verdict is false: the predicate is true at ", it))
        .orElse(Finding.inFull("the predicate is false at every cut"));
  }

  private Finding unavoidable() {
    Optional<String> fault =
        proof.gates().stream().flatMap(gate -> rules.gateFault(gate).stream()).findFirst();
    if (fault.isPresent()) {
      return Finding.refused(fault.get());
    }
    return isTrueAtAnEnd() || rules.isUnavoidable(term(), proof.gates())
        ? Finding.inFull("every schedule passes a true cut")
        : Finding.refused("the verdict is false: a schedule avoids the predicate");
  }

  private Finding avoidable() {
    return isTrueAtAnEnd() || rules.isUnavoidable(term(), List.of())
        ? Finding.refused("the verdict is false: every schedule passes a true cut")
        : Finding.inFull("the checker found a schedule that avoids it");
  }

  private Finding replay(Outcome.NamedSchedule named) {
    int[] processes = named.processes().stream().mapToInt(run::named).toArray();
    if (IntStream.of(processes).anyMatch(process -> process < 0)) {
      return Finding.refused("the schedule names a process that the run lacks");
    }
    Schedule.Builder turns = new Schedule.Builder();
    for (int turn = 0; turn < named.turns().turns(); turn++) {
      turns.run(processes[named.turns().process(turn)], named.turns().length(turn));
    }
    Schedule schedule = turns.build();
    return ScheduleCheck.fault(run, schedule)
        .map(Finding::refused)
        .or(
            () ->
                ScheduleCheck.firstTrueCut(term(), run, schedule, meter)
                    .map(cut -> disproved("the schedule passes a true cut, ", cut)))
        .orElse(Finding.inFull("its schedule avoids the predicate"));
  }

  /** No verdict is called false on the word of the rewriting alone. */
  private Finding disproved(String words, int[] cut) {
    Optional<String> fault = Witness.fault(predicate, run, cut);
    if (fault.isPresent()) {
      throw new IllegalStateException("the checker disagrees with itself: " + fault.get());
    }
    return Finding.refused(words + run.describe(cut));
  }

  private boolean isTrueAtAnEnd() {
    return Evaluator.isTrue(predicate, run, new int[run.processes()])
        || Evaluator.isTrue(predicate, run, run.fullCut());
  }

  private Term term() {
    return Grounding.of(predicate, run, meter);
  }

  private boolean isWellFormed() {
    for (Flow flow : proof.flows()) {
      if (Arrays.stream(flow.amounts()).anyMatch(amount -> amount < 0)
          || !areEvents(IntStream.concat(IntStream.of(flow.from()), IntStream.of(flow.to())))) {
        return false;
      }
    }
    Stream<List<Integer>> sides =
        proof.gates().stream().flatMap((Gate it) -> Stream.of(it.after(), it.before()));
    return areEvents(sides.flatMap(List::stream).mapToInt(Integer::intValue));
  }

  private boolean areEvents(IntStream numbers) {
    int events = run.events();
    return numbers.allMatch(event -> event >= 0 && event < events);
  }
}
