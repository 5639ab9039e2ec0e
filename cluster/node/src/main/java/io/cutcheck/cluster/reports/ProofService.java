package io.cutcheck.cluster.reports;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.jobs.AmpleBudget;
import io.cutcheck.cluster.jobs.SuiteCache;
import io.cutcheck.cluster.jobs.VerdictPublisher;
import io.cutcheck.query.Json;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.verify.Verifier;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Adds proofs to a report. They are large and deterministic, so they are made again and not stored.
 */
public record ProofService(SuiteCache suites, VerdictPublisher publisher, OnDemandWork work) {
  /** The key that says why a verdict has none. Its report then does not claim to have proofs. */
  private static final String NO_PROOF = "no_proof";

  Report withProofs(RunRow run, CheckRow check, Report report, BooleanSupplier clientGone)
      throws IOException, InterruptedException {
    var verdicts = new ArrayList<>(report.verdicts());
    var unproved =
        new ArrayDeque<>(
            IntStream.range(0, verdicts.size())
                .filter(at -> verdicts.get(at).status().isDecided())
                .boxed()
                .toList());
    if (unproved.isEmpty()) {
      return report.withProofs(true);
    }

    List<Question> asked = suites.of(check).questions();
    return work.call(
        run,
        unproved.stream().map(asked::get).toList(),
        clientGone,
        trace -> {
          Checker checker = work.checker(run, trace);
          for (; !unproved.isEmpty(); unproved.remove()) {
            int at = unproved.element();
            String engine = check.findings().engine();
            Verdict proved = prove(checker, asked.get(at), engine, work.options());
            verdicts.set(at, withEvidence(check.id(), engine, verdicts.get(at), proved));
          }
          return report
              .withVerdicts(verdicts)
              .withProofs(verdicts.stream().noneMatch(it -> it.details().containsKey(NO_PROOF)));
        });
  }

  /** Asks again what that engine has decided. */
  static Verdict prove(Checker checker, Question asked, String engine, CheckOptions options) {
    Question question = asked.asDecidedEarlier();
    Verdict proved = checker.check(question, options.withProofs(true));
    return !Report.ENGINE.equals(engine)
            && proved.outcome() instanceof Outcome.Incomplete open
            && open.suggestedBudget() > 0
        ? checker.check(AmpleBudget.appliedTo(question), options.withProofs(true))
        : proved;
  }

  /**
   * Evidence states facts about the run, so this engine's serves for another's verdict too.
   *
   * @param engine that which gave all the final verdicts, or null if several did
   */
  Verdict withEvidence(CheckId id, String engine, Verdict stored, Verdict proved)
      throws IOException {
    boolean isOwn = Report.ENGINE.equals(engine);
    if (isOwn ? !isSame(stored, proved) : !claimsTheSame(stored, proved)) {
      // Another engine may have decided what this one leaves open, but never the other way.
      if (isOwn || proved.status().isDecided()) {
        publisher.alarm(id, stored.status(), proved);
      }
      String why = "asked again, engine %s says %s";
      return stored.withDetail(
          NO_PROOF, Json.string(why.formatted(Report.ENGINE, proved.status().word())));
    }
    Verdict verdict = stored.withOutcome(stored.outcome().withScheduleOf(proved.outcome()));
    for (String key : List.of(Verifier.PROOF, Verifier.BINDINGS)) {
      if (proved.details().get(key) instanceof Json evidence) {
        verdict = verdict.withDetail(key, evidence);
      }
    }
    return verdict;
  }

  private static boolean isSame(Verdict stored, Verdict proved) {
    boolean hasWitness = stored.status() == Status.HELD || stored.status() == Status.MEASURED;
    return hasWitness
        ? proved.outcome().withReplay(Optional.empty()).equals(stored.outcome())
        : claimsTheSame(stored, proved);
  }

  private static boolean claimsTheSame(Verdict stored, Verdict proved) {
    return stored.outcome() instanceof Outcome.Measured peak
        ? proved.outcome() instanceof Outcome.Measured again && again.value() == peak.value()
        : proved.status() == stored.status();
  }
}
