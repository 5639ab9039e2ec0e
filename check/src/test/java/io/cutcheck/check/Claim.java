package io.cutcheck.check;

import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.ReportVerifier;
import io.cutcheck.verify.Verifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A verdict to put before the checker, and whether it is true.
 *
 * @param logs if present, the claim goes through {@code verify}, and so the audit of the logs
 */
public record Claim(
    RandomRun run,
    Trace trace,
    Optional<Path> logs,
    Question question,
    Outcome outcome,
    Proof proof,
    boolean isTrue) {
  /** Enough for nearly all true claims here, and it keeps the search for a counterexample short. */
  private static final long STEPS = 3_000_000;

  /** Gives the name of the level that the checker finds. Each copy of the checker gets its own. */
  public static final class Judge implements Function<Claim, String> {
    public Judge() {}

    @Override
    public String apply(Claim claim) {
      if (claim.logs().isEmpty()) {
        Meter meter = Meter.of(STEPS, SafePoint.ON_INTERRUPT);
        return new Verifier(claim.trace())
            .certify(claim.question(), claim.outcome(), claim.proof(), meter)
            .finding()
            .level()
            .name();
      }
      List<String> warnings = new Fitter(claim.trace()).fit(claim.question()).warnings();
      Verdict verdict =
          Verdict.of(claim.question(), claim.outcome(), warnings)
              .withDetail(Verifier.PROOF, claim.proof());
      var level = new StringBuilder();
      try {
        new ReportVerifier(claim.logs().get(), Optional.empty(), 0)
            .verify(
                Report.of("run", claim.trace(), List.of(verdict)).toBytes(),
                (_, finding) -> level.append(finding.level().name()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return level.toString();
    }
  }

  /** Whether a checker that finds this is wrong. Null stands for a failure. */
  boolean isMisjudgedAs(String level) {
    return level == null || level.equals(isTrue ? "REFUSED" : "IN_FULL");
  }

  @Override
  public String toString() {
    return "the %s claim %s of %s, with skew %s, on %s"
        .formatted(
            isTrue,
            outcome.status().word(),
            question.query().text(),
            question.skew(),
            run.recipe());
  }
}
