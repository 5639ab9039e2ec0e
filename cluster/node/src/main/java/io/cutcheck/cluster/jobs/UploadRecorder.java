package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.Lane;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunRecord;
import io.cutcheck.cluster.catalog.RunTransaction;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.UploadReceipt.Kind;
import io.cutcheck.cluster.jobs.UploadValidator.Valid;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.HashedFile;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;

/**
 * Acknowledges uploads. A first upload and a repeated one keep the same order: read the run's
 * entry, have a majority of its holders confirm the trace, then commit run, batch and job at once.
 */
final class UploadRecorder {
  private static final int MOST_BATCHES_A_RUN = 100;

  private final Catalog catalog;
  private final Peers peers;
  private final RunStore store;
  private final UploadValidator validator;
  private final SuiteCache questions;
  private final JobDispatcher runner;

  UploadRecorder(
      Catalog catalog,
      Peers peers,
      RunStore store,
      UploadValidator validator,
      SuiteCache questions,
      JobDispatcher runner) {
    this.catalog = catalog;
    this.peers = peers;
    this.store = store;
    this.validator = validator;
    this.questions = questions;
    this.runner = runner;
  }

  /**
   * @param valid null if the upload was not read because its name seemed taken. Otherwise this
   *     takes over its ticket
   */
  UploadReceipt record(UploadRequest upload, HashedFile spool, Valid valid)
      throws RejectedRun, IOException, InterruptedException {
    CheckId check = upload.suite() == null ? null : new CheckId(upload.run(), upload.suite());
    boolean reserved = valid != null && check != null && runner.reserve(check);
    boolean adopted = false;
    try {
      Suite suite = reserved ? questions.suite(upload.suite()).orElseThrow() : null;
      boolean kept = false;
      for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
        RunEntry run = catalog.runs().read(upload.run());
        if (run.exists() && !(kept && run.record().nonce() == upload.nonce())) {
          if (valid != null) {
            valid.ticket().close();
          }
          return repeat(upload, spool);
        }
        if (valid == null) {
          var source = RunSource.of(upload.run(), spool.file());
          return record(
              upload, spool, validator.read(source, validator.estimate(source), () -> {}));
        }
        kept = true;

        RunEntry created = run.exists() ? run : create(run, upload, spool, valid.trace(), check);
        if (created != null) {
          CrashPoint.UPLOAD_RECORDED.reach();
          if (reserved) {
            runner.adopt(check, created, suite, valid.trace(), valid.ticket());
            adopted = true;
          }
          return UploadReceipt.of(Kind.CREATED);
        }
      }
      throw Catalog.contended(upload.run());
    } finally {
      if (valid != null && !adopted) {
        valid.ticket().close();
      }
      if (reserved && !adopted) {
        runner.unreserve(check);
      }
    }
  }

  /** Null if the catalog has changed since the entry was read. */
  private RunEntry create(
      RunEntry run, UploadRequest upload, HashedFile spool, Trace trace, CheckId check)
      throws IOException, InterruptedException {
    List<String> holders = store.storeTrace(upload.run(), spool);
    CrashPoint.UPLOAD_REPLICATED.reach();
    var record =
        new RunRecord(
            spool.blob(),
            holders,
            upload.batch() == null ? List.of() : List.of(upload.batch()),
            trace.processNames().size(),
            trace.events().count(),
            trace.memoryBytes(),
            trace.sealed(),
            Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(),
            catalog.clock().now(),
            upload.nonce());
    RunTransaction change = catalog.change(run).put(record);
    if (check != null) {
      change.add(check, CheckRecord.pending(null, new JobClaim(self(), Lane.UPLOAD, 1, null)));
    }
    return change.commit()
        ? new RunEntry(run.name(), record, 0, run.fence(), check == null ? 0 : 1)
        : null;
  }

  private UploadReceipt repeat(UploadRequest upload, HashedFile spool)
      throws RejectedRun, IOException, InterruptedException {
    RunRecord compared = null;
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      catalog.catchUp();
      RunEntry run = catalog.runs().read(upload.run());
      if (!run.exists()) {
        throw new Unavailable(upload.run() + " was deleted during the upload");
      }
      RunRecord stored = run.record();
      boolean identical = stored.trace().equals(spool.blob());
      if (!identical && (compared == null || !compared.trace().equals(stored.trace()))) {
        if (!validator.sameLogs(RunSource.of(upload.run(), spool.file()), run)) {
          return UploadReceipt.of(Kind.CONFLICT);
        }
        compared = stored;
      }
      store.confirmTrace(run, spool);
      if (renew(run, upload)) {
        return UploadReceipt.of(stored.nonce() == upload.nonce() ? Kind.CREATED : Kind.SAME);
      }
    }
    throw Catalog.contended(upload.run());
  }

  private boolean renew(RunEntry run, UploadRequest upload) throws IOException {
    RunRecord record = run.record().renewed(catalog.clock().now(), upload.batch());
    if (record.batches().size() > MOST_BATCHES_A_RUN) {
      throw new Unavailable(run.name() + " is in " + MOST_BATCHES_A_RUN + " batches already");
    }
    RunTransaction change = catalog.change(run).put(record);
    if (upload.suite() != null) {
      var check = new CheckId(run.name(), upload.suite());
      if (catalog.checks().read(check).isEmpty()) {
        String owner = new OwnerSelector(peers).leastUsed(run, new HashMap<>());
        change.add(check, CheckRecord.pending(null, new JobClaim(owner, Lane.BACKGROUND, 0, null)));
      }
    }
    return change.commit();
  }

  private String self() {
    return peers.self().id();
  }
}
