package io.cutcheck.check;

import io.cutcheck.detect.Decision;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.util.List;
import java.util.Optional;

/**
 * Adds a verdict's proof and its certification, where they are asked for. No proof is published
 * unexamined: what the checker can't finish is written into it, so that whoever verifies it later
 * may refuse any other shortfall.
 */
record Certifier(Trace trace, Verifier verifier) {
  /** The meter for all that the checker does on one question, given what is left of its budget. */
  Meter meter(long budget, SafePoint safePoint) {
    long free = verifier.freeSteps();
    return Meter.of(free + Math.min(budget, Long.MAX_VALUE - free), safePoint);
  }

  /** The verdict's witness, if it has one, has been confirmed. */
  Verdict complete(
      Verdict verdict, Question question, Decision decision, Meter meter, CheckOptions options) {
    boolean hasProof = Verifier.needsProof(question.query(), verdict.status());
    boolean showsProof = options.proofs() && hasProof;
    if (!showsProof && !(options.certify() && verdict.status().isDecided())) {
      return verdict;
    }
    if (decision instanceof Decision.Held it
        && (!hasProof || !showsProof && verifier.run().isAnEnd(it.witness()))) {
      return Certification.add(verdict, new Finding(Finding.Level.IN_FULL, "by its witness"));
    }
    Verifier.Certificate certificate =
        verifier.certify(
            question,
            withSchedule(verdict.outcome(), decision),
            decision.derivation().map(Proof::of).orElse(Proof.UNAIDED),
            decision instanceof Decision.Held held && question.query().predicate().hasTabularForm()
                ? held.tuple()
                : List.of(),
            meter);
    Finding finding = certificate.finding();
    if (finding.isRefused()) {
      throw new Unconfirmed(question, decision.method(), finding.note());
    }
    Verdict said = options.certify() ? Certification.add(verdict, finding) : verdict;
    return showsProof ? said.withDetail(Verifier.PROOF, certificate.proof()) : said;
  }

  /** A refutation shows that every schedule avoids the predicate, so it needs none. */
  private Outcome withSchedule(Outcome outcome, Decision decision) {
    if (outcome instanceof Outcome.Avoidable bare
        && bare.schedule().isEmpty()
        && decision instanceof Decision.Avoidable avoidable
        && avoidable.derivation().isEmpty()) {
      var schedule = new Outcome.NamedSchedule(trace.processNames(), avoidable.schedule().get());
      return new Outcome.Avoidable(bare.method(), Optional.of(schedule));
    }
    return outcome;
  }
}
