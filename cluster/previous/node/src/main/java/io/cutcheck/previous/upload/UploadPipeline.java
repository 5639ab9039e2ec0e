package io.cutcheck.previous.upload;

import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.previous.jobs.JobDispatcher;
import io.cutcheck.previous.jobs.JobDispatcher.Reservation;
import io.cutcheck.previous.jobs.TraceLoader;
import io.cutcheck.previous.scheduling.StageTimes;
import io.cutcheck.previous.scheduling.StageTimes.Stage;
import io.cutcheck.previous.store.HashedFile;
import io.cutcheck.previous.upload.UploadValidator.ValidatedRun;
import io.cutcheck.trace.RejectedRun;
import java.io.IOException;
import java.util.Optional;

/**
 * Validates a new run and records it. Its first check is then a job like any other, but for the
 * trace, which is handed over in memory.
 *
 * <p>No client repeats an upload that was rejected or in conflict, so those answers are given only
 * if the file still has the bytes that the client sent.
 */
public record UploadPipeline(
    UploadValidator validator,
    UploadCompressor compressor,
    UploadRecorder recorder,
    JobDispatcher dispatcher,
    StageTimes stages) {
  /**
   * Returns once the run is durable. The caller may delete the tar then.
   *
   * @param queued is called once the scheduler's backlog counts this upload
   * @return empty if another upload has taken the name meanwhile
   */
  Optional<UploadReceipt> create(
      UploadRequest upload, HashedFile tar, long estimate, Runnable queued)
      throws RejectedRun, IOException, InterruptedException {
    try (ValidatedRun valid =
            validator.validate(TraceLoader.logs(upload.run(), tar.file()), estimate, queued);
        Reservation job = upload.check().flatMap(check -> dispatcher.reserve(check)).orElse(null)) {
      CrashPoint.UPLOAD_VALIDATED.reach();
      long validatedAt = stages.now();
      RunEntry run = record(upload, tar, valid).orElse(null);
      if (run == null) {
        return Optional.empty();
      }
      CrashPoint.UPLOAD_RECORDED.reach();
      ProtocolLog.acknowledged(run.name(), run.record().trace());
      stages.end(Stage.STORING, validatedAt);
      if (job != null) {
        job.recorded(run.record(), valid.trace());
      }
      String stored = run.record().trace().hash();
      return Optional.of(new UploadReceipt(UploadReceipt.Kind.CREATED, null, null, stored));
    } catch (RejectedRun rejected) {
      tar.requireSound();
      throw rejected;
    }
  }

  private Optional<RunEntry> record(UploadRequest upload, HashedFile tar, ValidatedRun valid)
      throws RejectedRun, IOException, InterruptedException {
    try (HashedFile stored = compressor.storedForm(tar, valid.permit())) {
      return recorder.create(upload, stored, valid.trace());
    }
  }

  /** Answers an upload whose name is taken. */
  UploadReceipt repeat(UploadRequest upload, HashedFile tar)
      throws RejectedRun, IOException, InterruptedException {
    try (HashedFile stored = compressor.storedForm(tar)) {
      UploadReceipt receipt = recorder.repeat(upload, stored);
      if (receipt.kind() == UploadReceipt.Kind.CONFLICT) {
        stored.requireSound();
      }
      return receipt;
    } catch (RejectedRun rejected) {
      tar.requireSound();
      throw rejected;
    }
  }
}
