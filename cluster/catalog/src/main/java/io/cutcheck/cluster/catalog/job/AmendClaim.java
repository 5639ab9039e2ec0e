package io.cutcheck.cluster.catalog.job;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;

/**
 * Notes an attempt at a job, its failure or its loss, by compare-and-set. It neither begins nor
 * ends a job, so at worst it costs time. Answers false if the claim was not the one seen.
 *
 * @param memoryBytes what a run may take on the machine that has tried it
 */
public record AmendClaim(CheckId job, JobClaim seen, JobClaim wanted, long memoryBytes)
    implements Command<Boolean>, JobRequest {
  public AmendClaim {
    if (!wanted.equals(
        seen.withAttempts(wanted.attempts(), wanted.failure()).havingLost(wanted.lostSeconds()))) {
      throw new IllegalArgumentException("a job keeps its place in the queue");
    }
  }

  @Override
  public boolean isAbout(CheckId granted) {
    return job.equals(granted);
  }

  @Override
  public Boolean apply(Transaction tx) {
    CheckRow check = CheckTable.get(tx, job).filter(CheckRow::hasJob).orElse(null);
    if (check == null || !check.claim().equals(seen)) {
      return check != null && check.claim().equals(wanted);
    }
    RunRow run = RunTable.find(tx, job.run(), job.runId()).orElseThrow();
    if (wanted.isSetAside() && wanted.lackedMemory()) {
      RunFacts learnt = run.facts().havingFailedWithin(memoryBytes);
      if (!learnt.equals(run.facts())) {
        run = RunTable.put(tx, run, run.withLogs(run.logs(), learnt));
      }
    }
    // What has failed on a machine that is too small does not count, if another is not.
    long needed = run.facts().leastMemoryBytes();
    boolean needsLarger = needed > memoryBytes && needed <= NodeLimits.mostMemoryBytes(tx);
    CheckTable.put(tx, run, check.with(needsLarger ? wanted.withAttempts(0, null) : wanted));
    return true;
  }
}
