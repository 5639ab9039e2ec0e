package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.run.Upload;
import io.cutcheck.cluster.catalog.run.UploadOutcome;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.HashedFile;
import io.cutcheck.cluster.store.Repacker;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Makes uploads durable. A first upload and a repeated one keep the same order: the store confirms
 * the logs, and then one command records run, batch and job.
 */
public record UploadRecorder(Catalog catalog, Peers peers, RunStore store, Clock clock) {
  /** Clean-up overtakes a writer only if that has stood still. */
  private static final int ATTEMPTS = 3;

  /**
   * What an upload's tar has shown.
   *
   * @param stored the form in which it is kept
   */
  record Logs(HashedFile stored, Content content) {}

  /**
   * What the catalog is told of a tar, whether or not it is stored.
   *
   * @param receivedHash that of the tar as the client sent it
   * @param warnings those that no report of the run will have
   * @param digest that of the logs. Null unless they join a batch, since it costs a tenth of a
   *     check
   */
  record Content(
      String receivedHash,
      Map<String, String> manifestTags,
      List<String> warnings,
      String digest) {}

  /**
   * Stores the logs, and records a run whose job this node claims.
   *
   * @param sameAs the id of the run that has lost these very logs, or zero
   */
  UploadOutcome create(UploadRequest upload, Logs logs, Trace trace, long sameAs)
      throws RejectedRun, IOException, InterruptedException {
    RunFacts facts = facts(logs.stored().blob(), trace);
    Content content = logs.content();
    for (int attempt = 1; ; attempt++) {
      StoredFile file =
          store.storeTrace(upload.run(), logs.stored(), Optional.ofNullable(upload.hasBytes()));
      CrashPoint.UPLOAD_REPLICATED.reach();
      try {
        return commit(file, entry(upload, sameAs, file.whole(), facts, content), file.whole());
      } catch (Unavailable e) {
        store.discard(file);
        if (attempt == ATTEMPTS || !Refusal.is(Refusal.Kind.STALE_FILE, e)) {
          throw e;
        }
      }
    }
  }

  /** Adds the upload's batch, tags and check to a run that has the same logs. */
  UploadOutcome repeat(UploadRequest upload, Logs logs, RunRow run)
      throws RejectedRun, IOException, InterruptedException {
    FileSlice confirmed = run.logs();
    try {
      store.confirmTrace(confirmed, logs.stored());
    } catch (Unavailable e) {
      confirmed = Repacker.rescue(catalog, store, run, logs.stored()).orElseThrow(() -> e);
    }
    Content content = logs.content();
    return commit(null, entry(upload, run.id(), null, null, content), confirmed);
  }

  static RunFacts facts(Blob tar, Trace trace) {
    return new RunFacts(
        tar,
        trace.processNames().size(),
        trace.events().count(),
        trace.memoryBytes(),
        trace.sealed(),
        trace.readingBytes());
  }

  RunUpload entry(
      UploadRequest upload, long sameAs, FileSlice slice, RunFacts facts, Content content) {
    return new RunUpload(
        upload.call(),
        upload.run(),
        upload.nonce(),
        sameAs,
        slice,
        facts,
        content.receivedHash,
        BatchRefusals.timeOfDay(clock),
        upload.batch(),
        upload.suite(),
        upload.tags(),
        content.manifestTags,
        content.warnings,
        content.digest,
        false);
  }

  /** That log knows files by folder and hash, and only those that this node has had confirmed. */
  static void logAcknowledgement(UploadOutcome outcome, FileSlice confirmed) {
    if (ProtocolLog.address() != null && outcome.acknowledges()) {
      FileName own = FileName.parse(confirmed.file());
      FileName named = FileName.parse(outcome.run().logs().file());
      if (own.run().equals(named.run()) && own.hash().equals(named.hash())) {
        ProtocolLog.acknowledged(own.run(), new Blob(own.hash(), 0));
      }
    }
  }

  /** An acknowledgement, or word that another run has the name. */
  private UploadOutcome commit(StoredFile file, RunUpload upload, FileSlice confirmed)
      throws Unavailable {
    UploadOutcome outcome = catalog.execute(new Upload(file, List.of(upload))).getFirst();
    logAcknowledgement(outcome, confirmed);
    return switch (outcome.kind()) {
      case CREATED, SAME, NAME_TAKEN -> outcome;
      case NEEDS_LOGS, NEEDS_DIGEST, NEEDS_VALIDATION ->
          throw new Unavailable(upload.run() + " has lost its logs or gone during the upload");
      case NO_SUITE ->
          throw new Unavailable(upload.suite().name() + " was deleted during the upload");
      case REFUSED -> throw new Unavailable(outcome.why());
    };
  }
}
