package io.cutcheck.cluster.reports;

import io.cutcheck.check.Checker;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.jobs.SuiteCache;
import io.cutcheck.cluster.jobs.VerdictPublisher;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Adds proofs to a report. They are large and deterministic, so they are made again and not stored.
 */
public record ProofService(SuiteCache suites, VerdictPublisher publisher, OnDemandWork work) {
  Report withProofs(RunEntry run, CheckEntry check, Report report, BooleanSupplier clientGone)
      throws IOException, InterruptedException {
    if (!report.engine().equals(Report.ENGINE)) {
      return report;
    }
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
        clientGone,
        trace -> {
          var checker = new Checker(trace);
          for (; !unproved.isEmpty(); unproved.remove()) {
            int at = unproved.element();
            Verdict proved = checker.check(asked.get(at), work.options().withProofs(true));
            verdicts.set(at, agreed(check.id(), verdicts.get(at), proved));
          }
          return report.withVerdicts(verdicts).withProofs(true);
        });
  }

  private Verdict agreed(CheckId id, Verdict stored, Verdict proved) throws IOException {
    boolean hasWitness = stored.status() == Status.HELD || stored.status() == Status.MEASURED;
    if (proved.status() == stored.status()
        && (!hasWitness || proved.outcome().equals(stored.outcome()))) {
      return proved.withStats(stored.stats());
    }
    publisher.alarm(id, stored.status(), proved);
    return stored;
  }
}
