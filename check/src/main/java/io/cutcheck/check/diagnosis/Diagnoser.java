package io.cutcheck.check.diagnosis;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.check.Reason;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.fit.LeastSkew;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.UnsetKeys;
import io.cutcheck.verify.join.JoinChecker;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.witness.CutEvaluator;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Makes the {@link Diagnosis} of a run's failed verdicts. Every finding is the answer to a further
 * question, about a looser predicate, one schedule or a tighter bound on skew, so it needs no
 * method of its own for any kind of query. For one thread at a time.
 */
public final class Diagnoser {
  /** Advice that nobody asked for by name must not keep a verdict waiting. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final String TOO_LONG = "Finding out more about it would take too long.";

  private static final long STEPS = 50_000_000;
  private static final long STEPS_PER_EVENT = 1_000;
  private static final long STEPS_AT_THE_END = 8 * STEPS;

  private final Trace trace;
  private final CheckOptions given;
  private final CheckOptions options;
  private Checker checker;
  private JoinChecker evaluator;
  private TimestampOrder timestampOrder;
  private volatile long startNanos;
  private volatile boolean patient;

  private static final class PatienceExhausted extends CancellationException {}

  public Diagnoser(Trace trace, Checker checker, CheckOptions options) {
    this.trace = trace;
    this.checker = checker;
    this.given = options;
    this.options =
        options.withSafePoint(
            () -> {
              options.safePoint().reach();
              if (!patient && System.nanoTime() - startNanos > PATIENCE.toNanos()) {
                throw new PatienceExhausted();
              }
            });
    this.evaluator = new JoinChecker(new Run(trace));
  }

  /** The report, with a diagnosis in each verdict that failed. The suite must be the report's. */
  public Report annotate(Report report, Suite suite, boolean withMargin) {
    List<Verdict> verdicts = new ArrayList<>();
    for (Verdict verdict : report.verdicts()) {
      Question question = suite.questions().get(verdicts.size());
      verdicts.add(
          verdict.isUnexpected()
              ? verdict.withDetail(Diagnosis.DETAIL, diagnose(question, verdict, withMargin))
              : verdict);
    }
    return report.withVerdicts(verdicts);
  }

  /** The margin takes about ten more checks of the question, and so is found only on request. */
  public Diagnosis diagnose(Question question, Status status, boolean withMargin) {
    return diagnose(question, status, Optional.empty(), withMargin);
  }

  /** With its witness, it can also say what to delay. */
  public Diagnosis diagnose(Question question, Verdict verdict, boolean withMargin) {
    return diagnose(question, verdict.status(), verdict.outcome().anyWitness(), withMargin);
  }

  private Diagnosis diagnose(
      Question question, Status status, Optional<Outcome.Witness> witness, boolean withMargin) {
    startNanos = System.nanoTime();
    patient = withMargin;
    try {
      Checker extended = checker.on(question, options.safePoint());
      if (!extended.equals(checker)) {
        return new Diagnoser(extended.trace(), extended, given)
            .diagnose(question, status, witness, withMargin);
      }
      return findOut(
          UnsetKeys.resolved(question.on(trace), new Run(trace)), status, witness, withMargin);
    } catch (PatienceExhausted _) {
      return Diagnosis.saying(List.of(TOO_LONG));
    } catch (CancellationException e) {
      throw e;
    } catch (RuntimeException | Error e) {
      // Advice must not cost a verdict. What was cached on the way may be half made.
      checker = checker.afresh();
      evaluator = new JoinChecker(new Run(trace));
      return Diagnosis.saying(
          List.of(
              "Finding out more about it has failed (" + Outcome.Failed.of(e).message() + ")."));
    }
  }

  private Diagnosis findOut(
      Question question, Status status, Optional<Outcome.Witness> witness, boolean withMargin) {
    if (status == Status.HELD && question.query().modality() == Modality.POSSIBLY) {
      return ofHeld(question, witness, withMargin);
    }
    // A near miss is looked for by joins and by loosening, and neither knows of generators.
    if (question.query().predicate().hasTabularForm()) {
      return Diagnosis.saying(List.of());
    }
    List<String> sentences = new ArrayList<>();
    Optional<Diagnosis.NearMiss> nearest =
        switch (status) {
          case NEVER_HELD -> amongAllCuts(question, sentences);
          case AVOIDABLE -> ofAvoidable(question, sentences);
          default -> Optional.empty();
        };
    return new Diagnosis(sentences, Optional.empty(), Optional.empty(), nearest);
  }

  private Diagnosis ofHeld(
      Question question, Optional<Outcome.Witness> witness, boolean withMargin) {
    Timestamps times = trace.timestamps();
    if (!times.any() || times.firstIncomparable() >= 0) {
      return Diagnosis.saying(
          withMargin ? List.of("The run has no usable timestamps, and so no margin.") : List.of());
    }
    Meter meter = meter();
    timestampOrder = timestampOrder == null ? TimestampOrder.of(trace) : timestampOrder;
    List<String> sentences = new ArrayList<>();
    Optional<Boolean> happened =
        question.query().predicate().hasTabularForm()
            ? byLeastSkew(question, sentences)
            : withinLimits(() -> happened(question, meter, sentences));
    if (sentences.isEmpty() && !withMargin && !question.query().predicate().hasTabularForm()) {
      sentences.add(TOO_LONG); // Its steps ran out sooner than the patience did.
    }
    if (happened.equals(Optional.of(false))
        && !question.query().judgesSchedules()
        && witness.isPresent()) {
      checker
          .holdsInWords(question, witness.get().cut(), options.safePoint())
          .ifPresent(sentences::add);
    }
    if (withMargin && BeforePolarity.mayMake(question.query().predicate(), true)) {
      sentences.add(
          "It has no margin: before(...) follows the bound on skew, so it may hold under a small"
              + " bound and not under a larger one.");
      return new Diagnosis(sentences, happened, Optional.empty(), Optional.empty());
    }
    Optional<BigDecimal> margin =
        withMargin
            ? SkewMargin.of(
                trace, skew -> ask(question.withSkew(skew), question.query(), options).status())
            : Optional.empty();
    if (withMargin) {
      sentences.add(
          margin
              .map(
                  skew ->
                      "Its margin is "
                          + skew.toPlainString()
                          + ": that is the least clock skew, in the unit of ts, that the run allows"
                          + " and under which it can hold.")
              .orElse("Its margin could not be found within the budget."));
    }
    return new Diagnosis(sentences, happened, margin, Optional.empty());
  }

  /** Every schedule that the clocks allow keeps to the least skew that the run does. */
  private Optional<Boolean> byLeastSkew(Question question, List<String> sentences) {
    Question tightest = question.withBudget(0).withSkew(ClockSkew.of(LeastSkew.of(trace).skew()));
    if (BeforePolarity.mayMake(question.query().predicate(), false)
        || ask(tightest, question.query(), options).status() != Status.NEVER_HELD) {
      return Optional.empty();
    }
    sentences.add(
        "By the timestamps it did not happen, but it could have: in their order it is never true.");
    return Optional.of(false);
  }

  /** Nothing, unless the answer is the same however equal timestamps are ordered. */
  private Optional<Boolean> happened(Question question, Meter meter, List<String> sentences) {
    Schedule schedule = timestampOrder.schedule();
    Optional<int[]> cut = trueCutOn(schedule, question, meter);
    boolean certain;
    if (cut.isPresent()) {
      int size = Arrays.stream(cut.get()).sum();
      var at = new CutEvaluator(new Run(trace), cut.get(), question.skew(), meter);
      certain =
          IntStream.of(
                  timestampOrder.certain().nextSetBit(size),
                  timestampOrder.certain().previousSetBit(size))
              .mapToObj(new ScheduleCuts(trace, schedule)::cutAt)
              .anyMatch(near -> at.at(near).isTrue(question.query().predicate()));
    } else {
      // Every schedule that the clocks allow keeps to the least skew that the run does.
      Question tightest = question.withBudget(0).withSkew(ClockSkew.of(LeastSkew.of(trace).skew()));
      certain =
          timestampOrder.isTheOnlyOne()
              || !BeforePolarity.mayMake(question.query().predicate(), false)
                  && ask(tightest, question.query(), options).status() == Status.NEVER_HELD;
    }
    sentences.add(
        !certain
            ? "It is %s true in one order that the timestamps allow, but they allow others too."
                .formatted(cut.isPresent() ? "at some point" : "never")
            : cut.isPresent()
                ? "By the timestamps it did happen: it is true at some point in their order."
                : "By the timestamps it did not happen, but it could have: in their order it is"
                    + " never true.");
    return Optional.of(cut.isPresent()).filter(_ -> certain);
  }

  /**
   * A law is dear to follow along a schedule, but one that is broken mostly stays so to the end.
   */
  private Optional<int[]> trueCutOn(Schedule schedule, Question question, Meter meter) {
    Expr predicate = question.query().predicate();
    try {
      return evaluator.trueCutOn(
          predicate, question.skew(), schedule, Meter.of(STEPS, options.safePoint()));
    } catch (OutOfSteps _) {
      int[] end = trace.events().fullCut();
      var atEnd =
          new CutEvaluator(
              new Run(trace),
              end,
              question.skew(),
              Meter.of(STEPS_AT_THE_END, options.safePoint()));
      return withinLimits(() -> Optional.of(end).filter(_ -> atEnd.isTrue(predicate)))
          .or(() -> evaluator.trueCutOn(predicate, question.skew(), schedule, meter));
    }
  }

  private Optional<Diagnosis.NearMiss> amongAllCuts(Question question, List<String> sentences) {
    return NearMissSearch.of(
            question.query().predicate(), predicate -> trueCut(question, predicate))
        .map(
            found ->
                describe(question, found, Optional.empty(), "The nearest miss found: ", sentences));
  }

  private Optional<Diagnosis.NearMiss> ofAvoidable(Question question, List<String> sentences) {
    CheckOptions quick = options.withCertify(false);
    Query possibly = question.query().asking(Modality.POSSIBLY, question.query().predicate());
    if (ask(question.withBudget(0), possibly, quick).status() == Status.NEVER_HELD) {
      sentences.add("It is true at no consistent cut at all.");
      return amongAllCuts(question, sentences);
    }
    long budget =
        Math.min(
            question.budget().orElse(options.budget().orElse(Long.MAX_VALUE)),
            CheckOptions.DEFAULT_BUDGET);
    return ask(question.withBudget(budget), question.query(), quick.withProofs(true))
            instanceof Outcome.Avoidable avoidable
        ? alongSchedule(question, avoidable.schedule().orElseThrow().turns(), sentences)
        : Optional.empty();
  }

  private Optional<Diagnosis.NearMiss> alongSchedule(
      Question question, Schedule schedule, List<String> sentences) {
    Meter meter = meter();

    return NearMissSearch.of(
            question.query().predicate(),
            predicate ->
                withinLimits(
                    () -> evaluator.trueCutOn(predicate, question.skew(), schedule, meter)))
        .map(
            found -> {
              Expr loosened = found.loosening().by(found.slack());
              var atMiss = new CutEvaluator(new Run(trace), found.cut(), question.skew(), meter);
              Optional<Integer> slip =
                  withinLimits(
                      () ->
                          new ScheduleCuts(trace, schedule)
                              .eventThatEnds(found.cut(), cut -> atMiss.at(cut).isTrue(loosened)));
              String opening = "Where a schedule that avoids it comes closest: ";
              Diagnosis.NearMiss miss = describe(question, found, slip, opening, sentences);
              miss.facts()
                  .culprit()
                  .map(Reason.DescribedEvent::place)
                  .ifPresent(
                      place ->
                          sentences.add(
                              "It slips past when %s takes its step at %s."
                                  .formatted(place.process(), place.inWords())));
              return miss;
            });
  }

  private Diagnosis.NearMiss describe(
      Question question,
      NearMissSearch.Found found,
      Optional<Integer> slip,
      String opening,
      List<String> sentences) {
    Loosening loosening = found.loosening();
    String part = question.query().quote(loosening.part().span());
    sentences.add(
        opening
            + part
            + " "
            + loosening.inWords(found.slack())
            + (loosening.leavesTheRestTrue() ? ", and all the rest is true." : "."));
    Query shortfall =
        question.query().asking(Modality.POSSIBLY, loosening.shortfall(found.slack()));
    return new Diagnosis.NearMiss(
        part,
        Outcome.Witness.of(trace.processNames(), found.cut()),
        checker
            .explainer(question.withQuery(shortfall), options.safePoint())
            .factsAt(found.cut(), slip));
  }

  /** Only the fast methods are used, and a question that they leave open counts as a no. */
  private Optional<int[]> trueCut(Question question, Expr predicate) {
    Query query = question.query().asking(Modality.POSSIBLY, predicate);
    return ask(question.withBudget(0), query, options.withCertify(false).withProofs(false))
            instanceof Outcome.Held held
        ? Optional.of(held.witness().cut())
        : Optional.empty();
  }

  private Outcome ask(Question settings, Query query, CheckOptions how) {
    return checker.decide(settings.withQuery(query), how).outcome();
  }

  private Meter meter() {
    return Meter.of(STEPS + STEPS_PER_EVENT * trace.events().count(), options.safePoint());
  }

  private static <T> Optional<T> withinLimits(Supplier<Optional<T>> work) {
    try {
      return work.get();
    } catch (OutOfSteps | CheckerLimitReached | ArithmeticException _) {
      return Optional.empty();
    }
  }
}
