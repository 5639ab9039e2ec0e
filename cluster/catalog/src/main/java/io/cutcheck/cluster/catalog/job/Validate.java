package io.cutcheck.cluster.catalog.job;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.UnvalidatedMembers;
import io.cutcheck.cluster.catalog.check.Alarms;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.lifecycle.RunRemoval;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.queue.ValidationJob;
import io.cutcheck.cluster.catalog.run.RejectedRuns;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.run.Unvalidated;
import java.util.Comparator;
import java.util.List;

/**
 * Records what a job has found of an unvalidated run. The first word is final: the run gets its
 * facts, or goes, and leaves a rejection in each of its batches. Only a reading that has met a
 * limit is repeated, as long as some node, here or away, has higher limits.
 */
public record Validate(Validation validation) implements Command<Void>, JobRequest {
  @Override
  public boolean isAbout(CheckId granted) {
    return job().equals(granted);
  }

  public CheckId job() {
    return validation.job();
  }

  @Override
  public Void apply(Transaction tx) {
    RunRow run = RunTable.find(tx, job().run(), job().runId()).orElse(null);
    if (run == null || run.isLost() || !validation.isOf(run)) {
      return null;
    }
    JsonNode problems = validation.problems();
    if (run.isValidated()) {
      if (problems != null && !Validation.isTooLarge(problems)) {
        Alarms.raise(tx, job(), job() + ": a second reading rejects logs that were found valid");
      }
    } else if (validation.isValid()) {
      accept(tx, run);
    } else if (problems == null) {
      readAgain(tx, run, run.facts().unvalidated());
    } else if (Validation.hasMetALimit(problems)) {
      appeal(tx, run);
    } else {
      reject(tx, run);
    }
    return null;
  }

  private void accept(Transaction tx, RunRow old) {
    RunFacts facts = validation.facts();
    if (!facts.isValidated() || !facts.tar().equals(old.facts().tar())) {
      throw new IllegalArgumentException("those are not the facts of " + old.name());
    }
    RunRow run = RunTable.put(tx, old, old.withLogs(old.logs(), facts));
    ValidationJob.end(tx, run);
    run.batches().forEach(batch -> UnvalidatedMembers.accept(tx, batch, run, validation.digest()));
    // The others may need a larger machine than was guessed.
    jobsOf(tx, run).stream()
        .filter(check -> !check.id().equals(job()))
        .forEach(check -> CheckTable.put(tx, run, check));
  }

  private void appeal(Transaction tx, RunRow run) {
    var exceeded =
        new Unvalidated.Exceeded(
            validation.limits(), Validation.lacksMemory(validation.problems()));
    Unvalidated reading = run.facts().unvalidated().having(exceeded);
    NodeLimits.ofWorkers(tx).values().stream()
        .filter(reading::mayFit)
        .max(Comparator.comparingLong(NodeLimits::memoryBytes))
        .ifPresentOrElse(
            larger -> readAgain(tx, run, reading.within(larger)), () -> reject(tx, run));
  }

  /**
   * With all the memory that a run may have. The attempt that has found that out does not count.
   */
  private static void readAgain(Transaction tx, RunRow old, Unvalidated reading) {
    var facts = RunFacts.guess(old.facts().tar(), reading.limits().memoryBytes(), reading);
    if (!facts.equals(old.facts())) {
      RunRow run = RunTable.put(tx, old, old.withLogs(old.logs(), facts));
      jobsOf(tx, run)
          .forEach(
              check -> CheckTable.put(tx, run, check.with(check.claim().withAttempts(0, null))));
    }
  }

  private void reject(Transaction tx, RunRow run) {
    run.batches()
        .forEach(batch -> UnvalidatedMembers.reject(tx, batch, run.name(), validation.problems()));
    RunRemoval.erase(tx, run);
    RejectedRuns.add(tx, run, validation.problems());
  }

  private static List<CheckRow> jobsOf(Rows rows, RunRow run) {
    return CheckTable.of(rows, run.id()).filter(CheckRow::hasJob).toList();
  }
}
