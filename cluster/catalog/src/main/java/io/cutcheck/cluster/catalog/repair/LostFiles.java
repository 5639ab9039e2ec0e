package io.cutcheck.cluster.catalog.repair;

import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.FileUse;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.queue.Checkpoints;
import io.cutcheck.cluster.catalog.queue.ValidationJob;
import io.cutcheck.cluster.catalog.run.LostLogs;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;

/** What follows once no copy of a file is left. Whatever can be computed again is. */
public final class LostFiles {
  private LostFiles() {}

  /** Ends all its uses. No copy gets a removal row, since one may yet turn up. */
  public static void lose(Transaction tx, String name) {
    FileRow file = FileTable.FILES.get(tx, name).orElse(null);
    if (file == null) {
      return;
    }
    for (FileUse use : FileTable.USES.values(tx, name).toList()) {
      RunRow run = RunTable.find(tx, use.run(), use.runId()).orElseThrow();
      switch (use.kind()) {
        case LOGS -> loseLogs(tx, run, file);
        case REPORT -> loseReport(tx, run, use.name());
        case CHECKPOINT -> Checkpoints.remove(tx, run.id(), use.name());
      }
    }
    FileTable.spare(tx, file);
  }

  /** Nobody can finish its checks, so what is open has failed. */
  private static void loseLogs(Transaction tx, RunRow old, FileRow file) {
    LostLogs.note(tx, new LostLogs.Place(old.name(), old.id(), old.logs(), file.blob()));
    RunRow run = RunTable.put(tx, old, old.withLogs(null, old.facts()));
    for (CheckRow check : CheckTable.of(tx, run.id()).filter(CheckRow::hasJob).toList()) {
      CheckTable.put(tx, run, check.with(check.results().failed()).with((JobClaim) null));
    }
    run.batches().forEach(batch -> Rejections.lost(tx, batch, run));
  }

  private static void loseReport(Transaction tx, RunRow run, String name) {
    CheckRow check = CheckTable.CHECKS.get(tx, run.id(), name).orElseThrow().withoutReport();
    CheckTable.put(tx, run, run.isLost() ? check : retried(check));
  }

  /** The run has its logs again. */
  public static void recovered(Transaction tx, RunRow run) {
    LostLogs.forget(tx, run);
    run.batches().forEach(batch -> Rejections.forgetLoss(tx, batch, run.name()));
    for (CheckRow check : CheckTable.of(tx, run.id()).toList()) {
      CheckTable.put(tx, run, retried(check));
    }
    ValidationJob.ensure(tx, run);
  }

  private static CheckRow retried(CheckRow old) {
    CheckRow check = old.with(old.results().retried());
    return check.needsJob() && !check.hasJob()
        ? check.with(JobClaim.of(JobOrigin.BACKGROUND))
        : check;
  }
}
