package io.cutcheck.verify;

import com.fasterxml.jackson.core.JsonParser;
import io.cutcheck.query.Json;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.query.proof.Gap;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.plain.Witness;
import io.cutcheck.verify.rules.HappenedBefore;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.TraceRun;
import java.io.IOException;
import java.util.Optional;

/** The independent checker, for one run. Safe to share between threads. */
public final class Verifier {
  /** The key of a verdict's proof. */
  public static final String PROOF = "proof";

  /** The work that one verdict may take before it is published: five to fifteen seconds. */
  public static final long STEPS = 600_000_000;

  /**
   * A proof without a gap gets this much more later, as the two readers code strings differently.
   */
  private static final int MARGIN = 2;

  /** A schedule gets this much more, since its replay is sure to end. */
  private static final int REPLAY_FACTOR = 4;

  /** A verdict without a proof gets this much less, since more rarely helps. */
  private static final int UNAIDED_SHARE = 4;

  private static final long FREE_STEPS = 20_000_000;
  private static final long FREE_STEPS_AN_EVENT = 150;

  private final Run run;
  private final HappenedBefore order;
  private final long steps;

  /** What the checker found before publishing, and the proof with any gap written into it. */
  public record Certificate(Finding finding, Proof proof) {}

  public Verifier(Trace trace) {
    this(new TraceRun(trace), STEPS);
  }

  Verifier(Run run, long steps) {
    this.run = run;
    this.order = new HappenedBefore(run);
    this.steps = Math.min(steps, Long.MAX_VALUE / REPLAY_FACTOR);
  }

  /** The steps that the checker may take on any question, beyond its budget. */
  public long freeSteps() {
    return FREE_STEPS + FREE_STEPS_AN_EVENT * ((long) run.events() + run.messages());
  }

  /** Whether a verdict with this status carries a proof, where proofs are asked for. */
  public static boolean needsProof(Query query, Status status) {
    return status == Status.NEVER_HELD
        || status == Status.HELD && query.modality() == Modality.DEFINITELY;
  }

  /** Why this is no consistent cut at which the predicate is true. The query must fit the run. */
  public Optional<String> witnessFault(Query query, int[] cut) {
    return Witness.fault(query.predicate(), run, cut);
  }

  /** Checks an outcome that is about to be published. The query must fit the run. */
  public Certificate certify(Question question, Outcome outcome, Proof proof, Meter meter) {
    Query query = question.query();
    Finding finding = new VerdictCheck(run, order, query, proof, meter).of(outcome);
    return finding.isOpen() && needsProof(query, outcome.status())
        ? new Certificate(
            finding, proof.admitting(new Gap(ClaimDigest.digest(run, query), finding.note())))
        : new Certificate(finding, proof);
  }

  /**
   * Checks a published verdict, trusting nothing in it but that its query fits the run.
   *
   * @param withProofs whether its report was made with proofs, so that none may be missing
   */
  public Finding verify(Verdict verdict, boolean withProofs) {
    if (!verdict.status().isDecided()) {
      return Finding.unconfirmed(
          "it is " + verdict.status().word() + ", so there is nothing to confirm");
    }
    Query query;
    Optional<Proof> proof;
    try {
      query = Queries.parse(verdict.query());
      proof = proofOf(verdict);
    } catch (QueryError | IOException e) {
      return Finding.refused(e.getMessage().lines().findFirst().orElse("unreadable"));
    }
    if (withProofs && proof.isEmpty() && needsProof(query, verdict.status())) {
      return Finding.refused("its proof is missing");
    }
    if (withProofs
        && verdict.outcome() instanceof Outcome.Avoidable it
        && it.schedule().isEmpty()) {
      return Finding.refused("its schedule is missing");
    }
    return verify(query, verdict.outcome(), proof);
  }

  private Finding verify(Query query, Outcome outcome, Optional<Proof> given) {
    Proof proof = given.orElse(Proof.UNAIDED);
    if (proof.gap() != null && !proof.gap().claim().equals(ClaimDigest.digest(run, query))) {
      return Finding.refused("its proof was made for another query or another run");
    }
    long allowed = steps / UNAIDED_SHARE;
    if (outcome instanceof Outcome.Avoidable it && it.schedule().isPresent()) {
      allowed = steps * REPLAY_FACTOR;
    } else if (given.isPresent()) {
      allowed = proof.gap() == null ? steps * MARGIN : steps;
    }
    Meter meter = Meter.of(allowed, SafePoint.ON_INTERRUPT);
    Finding finding = new VerdictCheck(run, order, query, proof, meter).of(outcome);
    if (!finding.isOpen() || given.isEmpty() || !needsProof(query, outcome.status())) {
      return finding;
    }
    if (proof.gap() == null) {
      return Finding.refused("its proof does not establish it: " + finding.note());
    }
    return finding.level() == Finding.Level.IN_PART
        ? finding
        : Finding.inPart("the rest is taken on trust, as its proof admits: " + finding.note());
  }

  private static Optional<Proof> proofOf(Verdict verdict) throws IOException {
    Json json = verdict.details().get(PROOF);
    if (json == null) {
      return Optional.empty();
    }
    try (JsonParser parser = Json.FACTORY.createParser(json.toBytes())) {
      parser.nextToken();
      return Optional.of(Proof.read(parser));
    }
  }
}
