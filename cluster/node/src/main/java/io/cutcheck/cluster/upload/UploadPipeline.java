package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.JobDispatcher;
import io.cutcheck.cluster.jobs.JobDispatcher.Reservation;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.store.HashedFile;
import io.cutcheck.cluster.upload.UploadValidator.ValidatedRun;
import io.cutcheck.trace.RejectedRun;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.slf4j.LoggerFactory;

/**
 * Validates a new run, records it, and checks the trace that is still in memory. One background
 * task does all three and owns the memory throughout. The client is answered after the second step.
 *
 * <p>No client repeats an upload that was rejected or in conflict, so those answers are given only
 * if the file still has the bytes that the client sent.
 */
public record UploadPipeline(
    UploadValidator validator,
    UploadCompressor compressor,
    UploadRecorder recorder,
    JobDispatcher dispatcher,
    BackgroundTasks tasks) {
  /**
   * Returns once the run is durable. The caller may delete the tar then.
   *
   * @param queued is called once the scheduler's backlog counts this upload
   * @return false if another upload has taken the name meanwhile
   */
  boolean create(UploadRequest upload, HashedFile tar, long estimate, Runnable queued)
      throws RejectedRun, IOException, InterruptedException {
    var created = new CompletableFuture<Boolean>();
    tasks.once("an upload", () -> run(upload, tar, estimate, queued, created));
    if (tasks.isClosed()) {
      throw new Unavailable("this node is stopping");
    }
    try {
      return created.get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case RejectedRun rejected -> {
          tar.requireSound();
          throw rejected;
        }
        case IOException failure -> throw failure;
        case InterruptedException _, OutOfMemoryError _ ->
            throw new Unavailable("this node is stopping, or short of memory", e);
        default -> throw new IllegalStateException(e.getCause());
      }
    }
  }

  private void run(
      UploadRequest upload,
      HashedFile tar,
      long estimate,
      Runnable queued,
      CompletableFuture<Boolean> created) {
    try (Reservation job =
        upload.check().flatMap(check -> dispatcher.reserve(check)).orElse(null)) {
      try (ValidatedRun valid =
          validator.validate(TraceLoader.logs(upload.run(), tar.file()), estimate, queued)) {
        CrashPoint.UPLOAD_VALIDATED.reach();
        Optional<RunEntry> run = record(upload, tar, valid);
        run.ifPresent(_ -> CrashPoint.UPLOAD_RECORDED.reach());
        run.ifPresent(entry -> ProtocolLog.acknowledged(entry.name(), entry.record().trace()));
        created.complete(run.isPresent());
        if (run.isPresent() && job != null) {
          job.compute(run.get(), valid.trace(), valid.permit());
        }
      }
    } catch (RejectedRun | IOException | InterruptedException | RuntimeException | Error e) {
      if (!created.completeExceptionally(e) && !tasks.isClosed()) {
        LoggerFactory.getLogger(UploadPipeline.class)
            .warn("the first check of {} is put off", upload.run(), e);
      }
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
