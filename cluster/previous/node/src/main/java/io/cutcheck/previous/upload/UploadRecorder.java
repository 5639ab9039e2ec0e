package io.cutcheck.previous.upload;

import io.cutcheck.previous.catalog.CallArrival;
import io.cutcheck.previous.catalog.CallIntent;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.JobClaim;
import io.cutcheck.previous.catalog.JobOrigin;
import io.cutcheck.previous.catalog.RunAnnotations;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.RunTransaction;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.jobs.JobSubmitter;
import io.cutcheck.previous.jobs.SuiteVersion;
import io.cutcheck.previous.jobs.TraceLoader;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.store.HashedFile;
import io.cutcheck.previous.store.RunStore;
import io.cutcheck.previous.upload.UploadReceipt.Kind;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.RunTags;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Makes uploads durable. A first upload and a repeated one keep the same order: read the run's
 * entry, have the store confirm the trace, then commit run, batch and job at once.
 */
public record UploadRecorder(
    Catalog catalog,
    Peers peers,
    RunStore store,
    UploadValidator validator,
    JobSubmitter submitter,
    Clock clock) {
  private static final int MOST_BATCHES_A_RUN = 100;
  private static final int MOST_TAGS_A_RUN = 100;

  /** As they are stored. One transaction writes them twice. */
  private static final int MOST_TAG_BYTES = 128 << 10;

  /** Records a new run, with its job claimed by this node. Empty if another upload has the name. */
  Optional<RunEntry> create(UploadRequest upload, HashedFile tar, Trace trace)
      throws RejectedRun, IOException, InterruptedException {
    try {
      return storeAndRecord(upload, tar, trace);
    } catch (IOException failure) {
      // Its files may have been stored, and a rebuild would make a run of them.
      if (upload.batch() != null && upload.arrival().orElse(null) instanceof CallArrival arrival) {
        catalog.marks().noteIfDeletedWithBatch(arrival, upload.run(), upload.batch());
      }
      throw failure;
    }
  }

  private Optional<RunEntry> storeAndRecord(UploadRequest upload, HashedFile tar, Trace trace)
      throws RejectedRun, IOException, InterruptedException {
    RunAnnotations tags =
        RunAnnotations.NONE
            .withTags(RunTags.of(RunSource.of(tar.file()), TraceLoader.ADMITTED))
            .withTags(upload.tags());
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      RunEntry run = catalog.runs().read(upload.run());
      if (run.exists()) {
        // The commit of an earlier attempt may have succeeded, and only its reply been lost.
        return attempt > 0 && run.record().nonce() == upload.nonce()
            ? Optional.of(run)
            : Optional.empty();
      }
      List<Long> lost = catalog.missing().requireNoOtherLogs(upload.run(), tar.blob().hash());
      List<String> replicas =
          store.storeTrace(upload.run(), tar, Optional.ofNullable(upload.hasBytes()));
      CrashPoint.UPLOAD_REPLICATED.reach();
      if (upload.found() != null) {
        upload.found().requireNoDeletionSince(catalog, upload.run());
      }
      RunRecord record = recordOf(upload, tar, replicas, trace).with(tags).following(lost);
      RunTransaction change = catalog.change(run).put(record);
      var claim = new JobClaim(peers.self().id(), JobOrigin.UPLOAD, 0, null);
      if (upload.check().orElse(null) instanceof CheckId check) {
        submitter.addNew(change, check, claim);
      }
      if (commit(change, upload, CallIntent.upload(upload.run(), upload.batch()))) {
        return Optional.of(
            new RunEntry(run.name(), record, 0, run.fence(), upload.check().isEmpty() ? 0 : 1));
      }
    }
    throw Catalog.contended(upload.run());
  }

  private RunRecord recordOf(
      UploadRequest upload, HashedFile tar, List<String> replicas, Trace trace) throws Unavailable {
    return new RunRecord(
        tar.blob(),
        replicas,
        upload.batch() == null ? List.of() : List.of(upload.batch()),
        trace.processNames().size(),
        trace.events().count(),
        trace.memoryBytes(),
        trace.sealed(),
        clock.now().truncatedTo(ChronoUnit.SECONDS).toString(),
        catalog.clock().now(),
        upload.nonce());
  }

  /**
   * Answers an upload whose name is taken. If it has the same logs, adds its batch, tags and check.
   */
  UploadReceipt repeat(UploadRequest upload, HashedFile tar)
      throws RejectedRun, IOException, InterruptedException {
    Blob sameLogs = tar.blob();
    List<String> warnings = List.of();
    var tags = new TreeMap<>(upload.tags());
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      catalog.catchUp();
      RunEntry run = catalog.runs().read(upload.run());
      if (!run.exists()) {
        throw new Unavailable(upload.run() + " was deleted during the upload");
      }
      if (!run.record().trace().equals(sameLogs)) {
        RunSource logs = TraceLoader.logs(upload.run(), tar.file());
        if (!validator.sameLogs(logs, run)) {
          return UploadReceipt.of(Kind.CONFLICT);
        }
        warnings = validator.validateRepeat(logs, run);
        RunTags.of(RunSource.of(tar.file()), TraceLoader.ADMITTED)
            .forEach(
                (key, value) -> {
                  // The one that it has may be a parameter's, which wins.
                  if (!run.record().annotations().tags().containsKey(key)) {
                    tags.putIfAbsent(key, value);
                  }
                });
        sameLogs = run.record().trace();
      }
      RunRecord confirmed = store.confirmTrace(run, tar);
      if (upload.found() != null) {
        upload.found().requireNoDeletionSince(catalog, upload.run());
      }
      if (renew(run, confirmed, upload, tags)) {
        ProtocolLog.acknowledged(upload.run(), run.record().trace());
        Kind kind = run.record().nonce() == upload.nonce() ? Kind.CREATED : Kind.SAME;
        return new UploadReceipt(kind, null, warnings, run.record().trace().hash());
      }
    }
    throw Catalog.contended(upload.run());
  }

  private boolean renew(
      RunEntry run, RunRecord confirmed, UploadRequest upload, Map<String, String> tags)
      throws IOException {
    long millis = clock.now().toEpochMilli();
    RunRecord record =
        catalog.missing().uploadedAgain(run.name(), confirmed, millis, upload.batch(), tags);
    if (limitPassed(run, record).orElse(null) instanceof String why) {
      tellBatch(upload, why);
      throw new Unavailable(why);
    }
    var intent = CallIntent.upload(upload.run(), upload.batch());
    if (!record
        .annotations()
        .tags()
        .entrySet()
        .containsAll(run.record().annotations().tags().entrySet())) {
      intent = intent.replacingTag(upload.run());
    }
    RunTransaction change = catalog.change(run).put(record, upload.batch(), upload.suite());
    if (upload.suite() != null
        && submitter.addCheck(
            change,
            run,
            upload.suite(),
            check -> upload.found() == null || upload.found().hasSeen(check))) {
      intent = intent.resuming(SuiteVersion.bareName(upload.suite()));
    }
    return commit(change, upload, intent);
  }

  private static Optional<String> limitPassed(RunEntry run, RunRecord record) {
    if (record.annotations().tags().size() > MOST_TAGS_A_RUN) {
      return Optional.of(run.name() + " has " + MOST_TAGS_A_RUN + " tags already");
    }
    if (record.annotations().tagBytes()
        > Math.max(MOST_TAG_BYTES, run.record().annotations().tagBytes())) {
      return Optional.of(
          "the tags of %s would take more than %d bytes; send fewer or shorter ones"
              .formatted(run.name(), MOST_TAG_BYTES));
    }
    return record.batches().size() > MOST_BATCHES_A_RUN
        ? Optional.of(run.name() + " is in " + MOST_BATCHES_A_RUN + " batches already")
        : Optional.empty();
  }

  /** No repetition gets past a run's limits, and the batch must not pass without that run. */
  private void tellBatch(UploadRequest upload, String why) throws IOException {
    String run = upload.run();
    String batch = upload.batch();
    if (batch == null
        || catalog.batches().has(batch, run)
        || !catalog.batches().rejectionVersions(batch, List.of(run)).isEmpty()) {
      return;
    }
    var problem = new Problem(Problem.Code.TOO_LARGE, why, null, 0);
    UploadReceipt receipt = UploadReceipt.rejected(run, new RejectedRun(List.of(problem)));
    catalog
        .marks()
        .guarded(
            arrivalOf(upload),
            CallIntent.refusal(run, batch, true).rejecting(batch, run),
            () -> {
              new BatchRefusals(catalog).rejected(run, batch, receipt);
              return null;
            });
  }

  private boolean commit(RunTransaction change, UploadRequest upload, CallIntent intent)
      throws IOException {
    return catalog.marks().guarded(arrivalOf(upload), intent, change::commit);
  }

  /** An upload from an older node counts as arriving now. It still leaves its marks. */
  private CallArrival arrivalOf(UploadRequest upload) throws IOException {
    if (upload.arrival().orElse(null) instanceof CallArrival arrival) {
      return arrival;
    }
    catalog.catchUp();
    return catalog.marks().arrival(upload.nonce());
  }
}
