package io.cutcheck.check;

import io.cutcheck.check.WitnessMinimizer.Witness;
import io.cutcheck.detect.normal.NormalForm;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.JoinedValues;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.witness.CutEvaluator;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Minimizes one query's witness and gives its {@link Reason}. Both take at most a number of steps
 * that is in proportion to the run's size, so they are the same on every machine.
 *
 * @param ordered the trace, with the ticks of the bound on skew if there is one
 * @param hints the members that made a join true, which the evaluator tries first
 */
public record WitnessExplainer(
    Trace trace,
    Run run,
    JoinedValues joined,
    Trace ordered,
    Query query,
    ClockSkew skew,
    List<Binding> hints,
    SafePoint safePoint) {
  private static final long STEPS = 10_000_000;
  private static final long STEPS_PER_EVENT = 25;

  /** The facts take a few evaluations of parts of the predicate, and matter more than the rest. */
  private static final int MORE_FOR_FACTS = 5;

  /** The {@code held} verdict with a minimal witness and, if it is unexpected, with its reason. */
  Verdict complete(Verdict verdict, Question question, Certifier certifier) {
    var held = (Outcome.Held) verdict.outcome();
    int[] found = held.witness().cut();
    Witness witness = minimal(found);
    try {
      if (!Arrays.equals(witness.cut(), found)) {
        Meter meter = certifier.meter(0, safePoint);
        Optional<String> fault =
            certifier.verifier().witnessFault(question, witness.cut(), hints, meter);
        if (fault.isPresent()) {
          throw new Unconfirmed(question, "minimizing the witness", fault.get());
        }
      }
    } catch (OutOfSteps | CheckerLimitReached _) {
      witness = new Witness(found, List.of());
    }
    Verdict minimized =
        verdict.withOutcome(
            new Outcome.Held(
                held.method(), Outcome.Witness.of(trace.processNames(), witness.cut())));
    return verdict.isUnexpected()
        ? minimized.withDetail(Reason.DETAIL, new ReasonFinder(this, witness).ofVerdict())
        : minimized;
  }

  /** For a run that {@linkplain Holds#suit suits} them, and a witness of the predicate. */
  Holds holdsFor(int[] cut) {
    CutEvaluator evaluator = evaluator(cut, Meter.of(steps(), safePoint));
    return Holds.of(trace, cut, other -> evaluator.at(other).isTrue(query.predicate()));
  }

  /** The reason at just this cut, which need not be minimal. */
  Reason reasonAt(int[] cut) {
    Witness least = minimal(cut);
    return new ReasonFinder(
            this, Arrays.equals(least.cut(), cut) ? least : new Witness(cut, List.of()))
        .ofVerdict();
  }

  /** The facts at a cut that is no verdict's witness, led by this event if there is one. */
  public Reason factsAt(int[] cut, Optional<Integer> culprit) {
    return new ReasonFinder(this, new Witness(cut, List.of())).ofNearMiss(culprit);
  }

  /**
   * A question about the end has hundreds of last events, each of which makes its first part false.
   * The evaluator compiles all that it is given, so it gets one part at a time.
   */
  private Witness minimal(int[] cut) {
    Expr predicate =
        query.predicate().hasTabularForm() ? query.predicate() : NormalForm.preparedFor(query);
    List<Expr> parts = predicate instanceof Expr.And and ? and.operands() : List.of(predicate);
    if (query.modality() != Modality.POSSIBLY) {
      return new Witness(cut, List.of());
    }
    Meter meter = Meter.of(steps(), safePoint);
    CutEvaluator evaluator = evaluator(cut, meter);
    List<Predicate<int[]>> tests =
        Lists.map(
            parts,
            part ->
                JoinedValues.hasPairs(part)
                    ? at -> joined.isTrue(at, part, hints, meter)
                    : at -> evaluator.at(at).isTrue(part));
    return new WitnessMinimizer(ordered, at -> Lists.all(tests, it -> it.test(at)), meter)
        .minimize(cut);
  }

  Witness minimize(int[] cut, Predicate<CutEvaluator> test) {
    Meter meter = Meter.of(steps(), safePoint);
    var evaluator = evaluator(cut, meter);
    return new WitnessMinimizer(ordered, it -> test.test(evaluator.at(it)), meter).minimize(cut);
  }

  WitnessValues valuesOfFacts(int[] cut) {
    Meter meter = Meter.of(MORE_FOR_FACTS * steps(), safePoint);
    return new WitnessValues(evaluator(cut, meter), joined, cut, meter);
  }

  private CutEvaluator evaluator(int[] cut, Meter meter) {
    return new CutEvaluator(run, cut, skew, meter).trying(hints);
  }

  private long steps() {
    return STEPS + STEPS_PER_EVENT * trace.events().count();
  }
}
