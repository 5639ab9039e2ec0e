package io.cutcheck.verify;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.DeclaredAbsences;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Json;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Model;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnsetType;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.query.proof.Bindings;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Gap;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.formula.MailAudit;
import io.cutcheck.verify.graph.CheckScope;
import io.cutcheck.verify.graph.HistoryCheck;
import io.cutcheck.verify.graph.OperationRows;
import io.cutcheck.verify.graph.PublishedBinding;
import io.cutcheck.verify.graph.TimestampCheck;
import io.cutcheck.verify.join.JoinChecker;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.limits.MeteredCache;
import io.cutcheck.verify.rules.GroundChecker;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.RunDigest;
import io.cutcheck.verify.witness.CutEvaluator;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The independent checker, for one run. Its questions share their work. Safe to share between
 * threads.
 */
public final class Verifier {
  /** The key of a verdict's proof. */
  public static final String PROOF = "proof";

  /** The key of a witness's {@link Bindings}. */
  public static final String BINDINGS = "bindings";

  /** The steps that verifying one published verdict may take, beyond the free ones. */
  public static final long STEPS = CheckerLimits.STEPS;

  /** A proof without a gap gets this much more later, when the checker may be a newer one. */
  private static final int MARGIN = 2;

  /** A verdict without a proof gets this much less, since more rarely helps. */
  private static final int UNAIDED_SHARE = 4;

  private final Run run;
  private final JoinChecker joins;
  private final MeteredCache<ClockSkew, GroundChecker> bySkew = new MeteredCache<>(2);
  private final MeteredCache<Tabular.NotLinearizable, OperationRows> operations =
      new MeteredCache<>(1);
  private final long steps;
  private final long freeSteps;
  private final Optional<DerivedRuns> derived;

  /** What the checker found before publishing, and the proof with any gap written into it. */
  public record Certificate(Finding finding, Proof proof) {}

  public Verifier(Trace trace) {
    this(Run.audited(trace), STEPS);
  }

  Verifier(Run run, long steps) {
    this(run, steps, false);
  }

  /**
   * @param isExtended whether the run has the columns that its questions add
   */
  Verifier(Run run, long steps, boolean isExtended) {
    this.run = run;
    this.joins = new JoinChecker(run);
    this.steps = Math.min(steps, Long.MAX_VALUE / 8);
    this.derived = isExtended ? Optional.empty() : Optional.of(new DerivedRuns(this, steps));
    this.freeSteps =
        Math.min(steps, CheckerLimits.FREE_STEPS)
            + CheckerLimits.FREE_STEPS_AN_EVENT * ((long) run.events() + run.messages());
  }

  /**
   * The checker for this run with the columns that the question adds.
   *
   * @throws QueryError if its derived variables make the question invalid
   * @throws OutOfSteps if they are too much work
   */
  Verifier on(Question question) {
    return derived.map(it -> it.of(question)).orElse(this);
  }

  /** Its view of the run, whose lookups others may share. */
  public Run run() {
    return run;
  }

  /** The steps that the checker may take on any question, beyond its budget. */
  public long freeSteps() {
    return freeSteps;
  }

  /** Whether a verdict with this status carries a proof, where proofs are asked for. */
  public static boolean needsProof(Query query, Status status) {
    return status == Status.NEVER_HELD
        || status == Status.AVOIDABLE && query.judgesSchedules()
        || status == Status.MEASURED && query.modality() != Modality.FINALLY
        || status == Status.HELD && query.modality() == Modality.DEFINITELY;
  }

  /**
   * Why this is no consistent cut at which the predicate is true. The query must fit the run.
   *
   * @param hints the members to try first; they may be none, or wrong
   * @throws OutOfSteps if the meter runs out first
   */
  public Optional<String> witnessFault(
      Question question, int[] cut, List<Binding> hints, Meter meter) {
    run.auditOrder();
    return new WitnessCheck(joins, question.skew(), hints, meter)
        .fault(UnsetKeys.resolved(question, run).query().predicate(), cut);
  }

  /** Why this is no schedule of the run that passes a consistent cut, if it is none. */
  public Optional<String> replayFault(
      Outcome.NamedSchedule schedule, int[] cut, ClockSkew skew, Meter meter) {
    return new ScheduleReader(run, groundUnder(skew), meter).replayFault(schedule, cut);
  }

  /**
   * The value of a peak's expression at a cut. The query must fit the run.
   *
   * @throws OutOfSteps if the meter runs out first
   */
  public long valueAt(Question peak, int[] cut, Meter meter) {
    Expr expr = UnsetKeys.resolved(peak, run).query().predicate();
    return joinedValues(peak.skew())
        .at(cut, expr, meter)
        .orElseGet(() -> new CutEvaluator(run, cut, peak.skew(), meter).value(expr, List.of()));
  }

  public JoinedValues joinedValues(ClockSkew skew) {
    return new JoinedValues(joins, skew);
  }

  /**
   * Checks an outcome that is about to be published, in as many steps as the meter has. The query
   * must fit the run. A proof that took more than {@link #STEPS} gets a gap too, since whoever
   * verifies it later need not allow so many.
   */
  public Certificate certify(Question question, Outcome outcome, Proof proof, Meter meter) {
    return certify(question, outcome, proof, List.of(), meter);
  }

  /** The same, with the members to try first at a witness. */
  public Certificate certify(
      Question question, Outcome outcome, Proof proof, List<Binding> hints, Meter meter) {
    Query query = question.query();
    long before = meter.used();
    Finding finding = check(question, outcome, proof, hints, meter);
    long used = meter.used() - before;
    boolean isLong = used > freeSteps + steps && !finding.isRefused();
    if (!(finding.isOpen() || isLong) || !needsProof(query, outcome.status())) {
      return new Certificate(finding, proof);
    }
    String trusted =
        finding.isOpen() ? finding.note() : "confirming it takes verify --budget " + used;
    return new Certificate(finding, proof.admitting(new Gap(digest(question), trusted)));
  }

  /**
   * Checks a published verdict, trusting nothing in it but that its query fits the run.
   *
   * @param withProofs whether its report was made with proofs, so that none may be missing
   */
  public Finding verify(Verdict verdict, boolean withProofs) {
    try {
      return verify(verdict, withProofs, DeclaredAbsences.in(verdict).unset());
    } catch (IOException e) {
      return Finding.refused(e.getMessage().lines().findFirst().orElse("unreadable"));
    }
  }

  /** The same, knowing what the verdict's suite declares unset. */
  Finding verify(Verdict verdict, boolean withProofs, Map<String, UnsetType> unset) {
    if (!verdict.status().isDecided() && !PeakCheck.hasBounds(verdict)) {
      return Finding.unconfirmed(
          "it is " + verdict.status().word() + ", so there is nothing to confirm");
    }
    if (!Queries.mayExpandTo(verdict.query(), verdict.expanded())) {
      return Finding.refused("no parameters and definitions make \"expanded\" of its query");
    }
    Query query;
    Optional<Proof> proof;
    List<Binding> hints;
    try {
      query = Queries.parse(verdict.expanded());
      MailAudit.require(query);
      Verifier extended = on(Question.of(verdict.name(), query).withUnset(unset));
      if (!extended.equals(this)) {
        return extended.verify(verdict, withProofs, unset);
      }
      proof = proofOf(verdict);
      hints =
          query.predicate() instanceof Tabular.ForEach form && verdict.status() == Status.AVOIDABLE
              ? PublishedBinding.read(verdict.details().get(BINDINGS), form, run)
              : hintsOf(verdict);
    } catch (OutOfSteps _) {
      return Finding.undecided("its derived variables are too much work for the checker");
    } catch (QueryError | IOException e) {
      return Finding.refused(e.getMessage().lines().findFirst().orElse("unreadable"));
    }
    if (withProofs && proof.isEmpty() && needsProof(query, verdict.status())) {
      return Finding.refused("its proof is missing");
    }
    if (withProofs
        && verdict.outcome() instanceof Outcome.Avoidable it
        && it.schedule().isEmpty()
        && proof.isEmpty()) {
      return Finding.refused("its schedule is missing");
    }
    boolean isOfPeak = verdict.status() == Status.MEASURED || !verdict.status().isDecided();
    if (query.modality().isMeasured() != isOfPeak) {
      return Finding.refused(
          "\"highest\", \"lowest\" and \"finally\" are measured, and no other query is");
    }
    var question = Question.of(verdict.name(), query).withUnset(unset).withSkew(verdict.skew());
    return isOfPeak
        ? new PeakCheck(this, question).of(verdict, proof, hints)
        : verify(question, verdict.outcome(), proof, hints);
  }

  Finding verify(Question question, Outcome outcome, Optional<Proof> given, List<Binding> hints) {
    Query query = question.query();
    Proof proof = given.orElse(Proof.UNAIDED);
    if (proof.gap() != null && !proof.gap().claim().equals(digest(question))) {
      return Finding.refused("its proof was made for another query or another run");
    }
    boolean hasEvidence =
        given.isPresent()
            || outcome instanceof Outcome.Held && query.modality() == Modality.POSSIBLY
            || outcome instanceof Outcome.Avoidable it && it.schedule().isPresent();
    long allowed =
        hasEvidence
            ? (freeSteps + steps) * (proof.gap() == null ? MARGIN : 1)
            : freeSteps + steps / UNAIDED_SHARE;
    Meter meter = Meter.of(allowed, SafePoint.ON_INTERRUPT);
    Finding finding = check(question, outcome, proof, hints, meter);
    if (finding.isOpen()
        && outcome instanceof Outcome.Held
        && needsProof(query, Status.HELD)
        && !query.judgesSchedules()) {
      // A gap may excuse the proof of a "definitely", but never its witness.
      Question atSomeCut = question.withQuery(query.asking(Modality.POSSIBLY, query.predicate()));
      Finding witness = verify(atSomeCut, outcome, Optional.empty(), hints);
      if (witness.level() != Finding.Level.IN_FULL) {
        return witness;
      }
    }
    if (!finding.isOpen() || given.isEmpty() || !needsProof(query, outcome.status())) {
      return finding;
    }
    if (proof.gap() == null) {
      if (meter.used() < allowed / 4 * 3) {
        // A search stops early if it looks too long for what is left, and check may have had more.
        Meter ample =
            Meter.of(
                allowed + CheckerLimits.SEARCH_FACTOR * (steps + steps / 4),
                SafePoint.ON_INTERRUPT);
        finding = check(question, outcome, proof, hints, ample);
      }
      return finding.isOpen()
          ? Finding.refused("its proof does not establish it: " + finding.note())
          : finding;
    }
    return finding.level() == Finding.Level.IN_PART
        ? finding
        : Finding.inPart("the rest is taken on trust, as its proof admits: " + finding.note());
  }

  /**
   * Whether the operations of a {@code not linearizable} that fits the run surely keep to that
   * form's rules, though this error denies it. That a model which calculates leaves 64 bits in some
   * order is taken on trust.
   */
  public boolean hasValidOperations(Question question, Outcome.Invalid error, Meter meter) {
    run.auditOrder();
    try {
      var form = (Tabular.NotLinearizable) UnsetKeys.resolved(question, run).query().predicate();
      boolean mayOverflow =
          error.message().startsWith(Model.OVERFLOW)
              && form.models().stream().anyMatch(Model::hasArithmetic);
      return !mayOverflow
          && new HistoryCheck(form, new CheckScope(joins, question.skew(), meter)).isValid();
    } catch (OutOfSteps | CheckerLimitReached | ArithmeticException _) {
      return false;
    }
  }

  private String digest(Question question) {
    return RunDigest.of(run, question.query().text() + " within " + question.skew());
  }

  private Finding check(
      Question question, Outcome outcome, Proof proof, List<Binding> hints, Meter meter) {
    run.auditOrder();
    if (proof.derivation() instanceof Derivation.TimestampOrders(int[] order)
        && passesByTimestamps(UnsetKeys.resolved(question, run), outcome, order, meter)) {
      return Finding.inFull("each key has a linearization that keeps to the timestamps");
    }
    return new VerdictCheck(
            run,
            joins,
            groundUnder(question.skew()),
            UnsetKeys.resolved(question, run),
            proof,
            hints,
            freeSteps + steps,
            meter)
        .of(outcome);
  }

  /** This needs no order of events, which under a skew takes longer to make than all the rest. */
  private boolean passesByTimestamps(Question question, Outcome outcome, int[] order, Meter meter) {
    boolean possibly = question.query().modality() == Modality.POSSIBLY;
    try {
      return question.query().predicate() instanceof Tabular.NotLinearizable form
          && (possibly
              ? outcome instanceof Outcome.NeverHeld
              : outcome instanceof Outcome.Avoidable it && it.schedule().isEmpty())
          && new TimestampCheck(
                  form,
                  operationsOf(form, question.skew(), meter),
                  possibly,
                  new CheckScope(joins, question.skew(), meter))
              .isShownToPass(order);
    } catch (OutOfSteps | CheckerLimitReached | ArithmeticException _) {
      return false;
    }
  }

  private OperationRows operationsOf(Tabular.NotLinearizable form, ClockSkew skew, Meter meter) {
    Function<Meter, OperationRows> list =
        own -> new OperationRows(form, new CheckScope(joins, skew, own));
    return OperationRows.areLocal(form, run)
        ? operations.get(form, meter, list)
        : list.apply(meter);
  }

  /**
   * Does what confirming a pass by the timestamps takes whatever the proof is, for a thread that
   * has nothing to do while the engine works. It changes no finding.
   */
  public void prepare(Question question, SafePoint safePoint) {
    run.auditOrder();
    try {
      if (UnsetKeys.resolved(question, run).query().predicate()
              instanceof Tabular.NotLinearizable form
          && OperationRows.areLocal(form, run)) {
        operationsOf(form, question.skew(), Meter.of(Long.MAX_VALUE, safePoint));
      }
    } catch (CheckerLimitReached _) {
      // The check itself meets that again.
    }
  }

  private GroundChecker groundUnder(ClockSkew skew) {
    return bySkew.get(
        skew,
        Meter.unlimited(),
        _ ->
            new GroundChecker(
                joins.clocks().order(skew), joins.columns(), CheckerLimits.SEARCH_FACTOR * steps));
  }

  private static List<Binding> hintsOf(Verdict verdict) throws IOException {
    Json json = verdict.details().get(BINDINGS);
    return json == null ? List.of() : Bindings.parse(json.toBytes()).members();
  }

  private static Optional<Proof> proofOf(Verdict verdict) throws IOException {
    Json json = verdict.details().get(PROOF);
    return json == null ? Optional.empty() : Optional.of(Proof.parse(json.toBytes()));
  }
}
