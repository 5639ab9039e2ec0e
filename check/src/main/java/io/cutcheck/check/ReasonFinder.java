package io.cutcheck.check;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Query;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.TraceRun;
import io.cutcheck.verify.witness.CutEvaluator;
import java.util.ArrayList;
import java.util.List;

/** Makes the {@link Reason}s of one run's failures. Safe to share between threads. */
final class ReasonFinder {
  private static final long STEPS = 50_000_000;
  private static final long STEPS_PER_EVENT = 100;

  private final Trace trace;
  private final Run run;
  private final EventDescriptions descriptions;

  ReasonFinder(Trace trace) {
    this.trace = trace;
    this.run = new TraceRun(trace);
    this.descriptions = new EventDescriptions(trace);
  }

  Reason find(Query query, ClockSkew skew, int[] cut, SafePoint safePoint) {
    return find(query, skew, cut, safePoint, true);
  }

  /** The same without the closing sentence, which speaks of a verdict. */
  Reason factsAt(Query query, ClockSkew skew, int[] cut, SafePoint safePoint) {
    return find(query, skew, cut, safePoint, false);
  }

  private Reason find(
      Query query, ClockSkew skew, int[] cut, SafePoint safePoint, boolean isVerdict) {
    long size = (long) trace.events().count() + trace.messages().count();
    Meter meter = Meter.of(STEPS + STEPS_PER_EVENT * size, safePoint);
    var evaluator = new CutEvaluator(run, cut, skew, meter);
    var facts = new DecidingFacts(trace, cut, descriptions);
    List<String> sentences =
        new ArrayList<>(new PredicateWalk(query, evaluator, facts).sentences());
    if (isVerdict) {
      conclude(query, skew, facts.currentProcesses(), sentences);
    }
    var cause = new FailureSignature(trace, facts, descriptions);
    return new Reason(
        cause.key(), sentences, facts.bindings(), facts.values(), facts.messages(), cause.leadUp());
  }

  private static void conclude(
      Query query, ClockSkew skew, List<String> current, List<String> sentences) {
    if (query.modality() == Modality.DEFINITELY) {
      sentences.add("Every schedule passes a cut at which the predicate is true; this is one.");
    } else if (current.size() > 1) {
      sentences.add(
          "No message orders these states of %s: they could all be current at once, %s."
              .formatted(
                  AggregateSummary.inWords(current, current.size()),
                  skew.isBounded()
                      ? "even with a clock skew of at most " + skew
                      : "whatever the timestamps say"));
    }
    if (sentences.isEmpty()) {
      sentences.add(
          current.isEmpty()
              ? "The predicate is true whatever the processes do."
              : "The state of " + current.getFirst() + " alone makes it true.");
    }
  }
}
