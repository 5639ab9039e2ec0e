package io.cutcheck.check;

import io.cutcheck.detect.Ascent;
import io.cutcheck.detect.Decision;
import io.cutcheck.detect.SkewAwareDetector;
import io.cutcheck.detect.search.Budget;
import io.cutcheck.query.Expectation;
import io.cutcheck.query.Fit;
import io.cutcheck.query.Json;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.verify.Verifier;
import io.cutcheck.verify.limits.CheckerLimitReached;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The work on one {@code highest} or {@code lowest}. All the questions of its {@link PeakSearch}
 * share one budget. Two of the answers then go to the independent checker, as any verdict does:
 * that the value is reached, and that it is never passed.
 */
final class PeakMeasurement implements PeakSearch.Engine {
  /** The climb may ask a hundred questions. Together they get the free steps of so many. */
  private static final int FREE_QUESTIONS = 3;

  /** A value is cheap if the checker's free steps would pay for so many. */
  private static final int CHEAP_SHARE = 48;

  private final Checker checker;
  private final SkewAwareDetector detector;
  private final Certifier certifier;
  private final Question question;
  private final Fit fit;
  private final CheckOptions options;
  private long stepsLeft;
  private long freeForPlanning;
  private long freeForValues;
  private long lastAsked;

  PeakMeasurement(
      Checker checker,
      SkewAwareDetector detector,
      Certifier certifier,
      Question question,
      Fit fit,
      CheckOptions options) {
    this.checker = checker;
    this.detector = detector;
    this.certifier = certifier;
    this.question = question;
    this.fit = fit;
    this.options = options;
    this.stepsLeft = question.budget().orElse(options.budget());
    this.freeForPlanning = FREE_QUESTIONS * Budget.freeSteps(certifier.trace());
    this.freeForValues = FREE_QUESTIONS * certifier.verifier().freeSteps();
  }

  @Override
  public Ascent passes(long value) {
    lastAsked = value;
    Budget budget = budget();
    Ascent ascent =
        detector.climb(
            fit.query().passing(value),
            question.skew(),
            budget,
            options.workers().spillingTo(options.spill()));
    stepsLeft = budget.remaining();
    freeForPlanning = Math.max(0, freeForPlanning - budget.planning().used());

    return ascent;
  }

  @Override
  public long valueAt(int[] cut) {
    Meter meter = certifier.meter(stepsLeft, options.safePoint());
    meter.allowOnly(freeForValues + Math.min(stepsLeft, Long.MAX_VALUE - freeForValues));
    long value = certifier.verifier().valueAt(question, cut, meter);
    freeForValues = Math.max(0, freeForValues - meter.used());
    stepsLeft = Math.min(stepsLeft, meter.remaining());
    return value;
  }

  @Override
  public OptionalLong valueIfCheap(int[] cut) {
    Meter meter =
        Meter.of(
            Math.min(freeForValues, certifier.verifier().freeSteps() / CHEAP_SHARE),
            options.safePoint());
    try {
      long value = certifier.verifier().valueAt(question, cut, meter);
      freeForValues -= meter.used();
      return OptionalLong.of(value);
    } catch (OutOfSteps _) {
      freeForValues = 0;
      return OptionalLong.empty();
    }
  }

  private Budget budget() {
    return new Budget(certifier.trace(), stepsLeft, freeForPlanning, options.safePoint());
  }

  private Optional<Decision.Incomplete> climb(PeakSearch search) {
    try {
      return search.climb(new int[certifier.trace().processNames().size()]);
    } catch (OutOfSteps | CheckerLimitReached _) {
      return Optional.of(new Decision.Incomplete("search", "a cut was too costly to evaluate", 0));
    }
  }

  /** The plan of the climb's last question: the proof of the peak, or the one left open. */
  List<String> explain() {
    PeakSearch search = new PeakSearch(this, question.query().modality());
    long value = climb(search).isEmpty() ? search.best().orElseThrow().value() : lastAsked;
    List<String> lines = new ArrayList<>();
    lines.add("peak: climbs from witness to witness, and then asks whether it passes " + value);
    lines.addAll(
        detector.explain(fit.query().passing(value), question.skew(), options.safePoint()));
    return lines;
  }

  Verdict verdict() {
    Query query = question.query();
    PeakSearch search = new PeakSearch(this, query.modality());
    Optional<Decision.Incomplete> open = climb(search);
    Optional<Verdict> neverPassed =
        search
            .limit()
            .map(it -> confirm(query.passing(it.value()), Expectation.NEVER_HELD, it.evidence()));
    // An incomplete peak claims only a bound. So does the witness of a peak that is never passed.
    boolean isBound =
        open.isPresent()
            || neverPassed
                .filter(it -> options.certify() && !Certification.isPartial(it))
                .isPresent();
    Optional<Verdict> reached =
        search
            .best()
            .map(
                it ->
                    confirm(
                        isBound ? query.reachingItsLimit(it.value()) : query.reaching(it.value()),
                        Expectation.HELD,
                        it.evidence()))
            .filter(it -> it.status().isDecided());
    if (open.isEmpty() && reached.isPresent()) {
      Verdict proof = neverPassed.orElseThrow();
      Outcome.Witness witness = ((Outcome.Held) reached.get().outcome()).witness();
      long value = search.best().orElseThrow().value();
      Map<String, Json> evidence = new LinkedHashMap<>(proof.details());
      evidence.keySet().retainAll(List.of(Certification.DETAIL, Verifier.PROOF));
      if (reached.get().details().get(Verifier.BINDINGS) instanceof Json bindings) {
        evidence.put(Verifier.BINDINGS, bindings);
      }
      return with(new Outcome.Measured(proof.outcome().method(), value, witness), evidence);
    }
    return incomplete(
        open.orElse(new Decision.Incomplete("search", "its witness was too costly to confirm", 0)),
        search.best().filter(_ -> reached.isPresent()).map(PeakSearch.Reached::value),
        search
            .limit()
            .filter(_ -> !Certification.isPartial(neverPassed.orElseThrow()))
            .map(PeakSearch.Limit::value));
  }

  private Verdict confirm(Query claim, Expectation expect, Decision evidence) {
    Question asked = question.withQuery(claim).withExpect(expect);
    return checker.publish(asked, evidence, List.of(), budget(), options);
  }

  private Verdict incomplete(
      Decision.Incomplete open, Optional<Long> reached, Optional<Long> limit) {
    long given = question.budget().orElse(options.budget());
    long more = Math.max(Budget.DEFAULT_STEPS, 4 * Math.min(given, Long.MAX_VALUE / 4));
    boolean highest = question.query().modality() == Modality.HIGHEST;
    Map<String, Json> bounds = new TreeMap<>();
    (highest ? reached : limit).ifPresent(it -> bounds.put("at_least", new Json.Raw("" + it)));
    (highest ? limit : reached).ifPresent(it -> bounds.put("at_most", new Json.Raw("" + it)));
    return with(
        new Outcome.Incomplete(
            open.method(), open.coverage(), Math.max(more, open.suggestedBudget())),
        bounds);
  }

  private Verdict with(Outcome outcome, Map<String, Json> details) {
    Verdict verdict = Verdict.of(question, outcome, fit.warnings());
    for (Map.Entry<String, Json> detail : details.entrySet()) {
      verdict = verdict.withDetail(detail.getKey(), detail.getValue());
    }
    return verdict;
  }
}
