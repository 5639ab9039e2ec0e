package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.UploadOutcome;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.JobDispatcher;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.scheduling.StageTimes.Stage;
import io.cutcheck.cluster.store.HashedFile;
import io.cutcheck.cluster.upload.UploadReceipt.Kind;
import io.cutcheck.cluster.upload.UploadRecorder.Content;
import io.cutcheck.cluster.upload.UploadRecorder.Logs;
import io.cutcheck.cluster.upload.UploadValidator.ValidatedRun;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.RunTags;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Validates a run and records it. Its first check is then a job like any other, but for the trace,
 * which is handed over in memory.
 */
public record UploadPipeline(
    UploadValidator validator,
    UploadCompressor compressor,
    UploadRecorder recorder,
    JobDispatcher dispatcher,
    StageTimes stages) {
  /** All that is made of a new run's tar, so that one check of the file covers it. */
  private record Prepared(ValidatedRun valid, long validatedAt, HashedFile stored)
      implements AutoCloseable {
    @Override
    public void close() throws IOException {
      try (valid) {
        stored.close();
      }
    }
  }

  /**
   * Returns once the run is durable. The caller may delete the tar then.
   *
   * @param found the run that had the name at some time during the client's call, or null
   * @param queued is called once the scheduler's backlog counts this upload
   */
  UploadReceipt take(
      UploadRequest upload, HashedFile tar, RunRow found, long estimate, Runnable queued)
      throws RejectedRun, IOException, InterruptedException {
    if (found != null && !found.isLost()) {
      return repeat(upload, tar, found);
    }
    UploadOutcome outcome = create(upload, tar, found, estimate, queued).orElse(null);
    if (outcome == null) {
      return UploadReceipt.of(Kind.CONFLICT);
    }
    return outcome.kind() == UploadOutcome.Kind.NAME_TAKEN && !outcome.run().isLost()
        ? repeat(upload, tar, outcome.run())
        : acknowledge(outcome, List.of());
  }

  /**
   * Empty if the name is that of a run which has lost other logs. Those can be compared only by
   * their hash, and the run's verdicts must not pass for those of any others.
   */
  private Optional<UploadOutcome> create(
      UploadRequest upload, HashedFile tar, RunRow lost, long estimate, Runnable queued)
      throws RejectedRun, IOException, InterruptedException {
    try (Prepared prepared =
        tar.<Prepared, RejectedRun, InterruptedException>read(
            file -> prepare(upload, tar, file, lost != null, estimate, queued))) {
      CrashPoint.UPLOAD_VALIDATED.reach();
      ValidatedRun valid = prepared.valid();
      if (lost != null && !lost.facts().tar().equals(prepared.stored().blob())) {
        return Optional.empty();
      }
      String digest = valid.trace().digest().orElse(null);
      var content = new Content(tar.blob().hash(), valid.manifestTags(), List.of(), digest);
      UploadOutcome outcome =
          recorder.create(
              upload,
              new Logs(prepared.stored(), content),
              valid.trace(),
              lost == null ? 0 : lost.id());
      if (outcome.kind() != UploadOutcome.Kind.NAME_TAKEN) {
        CrashPoint.UPLOAD_RECORDED.reach();
        stages.end(Stage.STORING, prepared.validatedAt());
      }

      return Optional.of(outcome);
    }
  }

  private Prepared prepare(
      UploadRequest upload,
      HashedFile tar,
      Path file,
      boolean isRepeat,
      long estimate,
      Runnable queued)
      throws RejectedRun, IOException, InterruptedException {
    RunSource logs =
        upload.withDigestIfNeeded(upload.reading(TraceLoader.logs(upload.run(), file)));
    ValidatedRun valid = validator.validate(isRepeat ? logs.asRepeated() : logs, estimate, queued);
    long validatedAt = stages.now();
    HashedFile stored = null;
    try {
      stored = compressor.storedForm(tar, file, valid.permit());
      return new Prepared(valid, validatedAt, stored);
    } finally {
      if (stored == null) {
        valid.close();
      }
    }
  }

  private UploadReceipt repeat(UploadRequest upload, HashedFile tar, RunRow run)
      throws RejectedRun, IOException, InterruptedException {
    try (HashedFile stored = compressor.storedForm(tar)) {
      Content content =
          stored
              .<Optional<Content>, RejectedRun, InterruptedException>read(
                  file ->
                      contentIfSame(
                          upload,
                          upload.reading(TraceLoader.logs(upload.run(), file)),
                          tar.blob(),
                          stored.blob(),
                          run))
              .orElse(null);
      return content == null
          ? UploadReceipt.of(Kind.CONFLICT)
          : acknowledge(
              recorder.repeat(upload, new Logs(stored, content), run), content.warnings());
    }
  }

  /** Empty unless these are the run's logs. */
  private Optional<Content> contentIfSame(
      UploadRequest upload, RunSource logs, Blob received, Blob stored, RunRow run)
      throws RejectedRun, IOException, InterruptedException {
    List<String> warnings = List.of();
    if (!run.facts().tar().equals(stored)) {
      if (!validator.sameLogs(logs, run)) {
        return Optional.empty();
      }
      warnings = validator.validateRepeat(logs.asRepeated(), run);
    }
    String digest =
        upload.batch() == null
            ? null
            : validator.digest(logs, TraceLoader.ADMITTED, run.facts().memoryBytes());
    return Optional.of(
        new Content(received.hash(), RunTags.of(logs, TraceLoader.ADMITTED), warnings, digest));
  }

  static UploadReceipt acknowledge(UploadOutcome outcome, List<String> warnings)
      throws Unavailable {
    RunRow run = outcome.run();
    if (outcome.kind() == UploadOutcome.Kind.NAME_TAKEN) {
      throw new Unavailable(run.name() + " has passed to another run during the upload");
    }

    return new UploadReceipt(
        outcome.kind() == UploadOutcome.Kind.CREATED ? Kind.CREATED : Kind.SAME,
        null,
        warnings,
        run.facts().tar().hash(),
        outcome.check() == null ? null : outcome.check().id().name());
  }
}
