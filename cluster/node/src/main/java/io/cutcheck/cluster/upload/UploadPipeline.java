package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.cluster.store.scratch.ScratchFile;
import io.cutcheck.cluster.upload.UploadInspector.Outline;
import io.cutcheck.cluster.upload.UploadRecorder.Entry;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.RunTags;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Stores and records one upload by itself. Mostly that is one step. Where the outcome depends on
 * whether some logs are valid, these or those that have their name, it waits until that is known.
 */
public record UploadPipeline(
    UploadInspector inspector,
    UploadCompressor compressor,
    LogComparer comparer,
    UploadRecorder recorder,
    ValidationWaits waits) {
  /** Each step learns something for good, unless the name keeps passing to other runs. */
  private static final int MOST_STEPS = 8;

  /** Returns once the run is durable, validated or not. The caller may delete the tar then. */
  UploadReceipt take(ArrivedUpload upload) throws IOException, InterruptedException {
    try (HashedFile stored = compressor.storedForm(upload.tar())) {
      var attempt = new Attempt(this, upload, stored);
      for (int step = 0; step < MOST_STEPS; step++) {
        if (attempt.step().orElse(null) instanceof UploadReceipt receipt) {
          return receipt;
        }
      }
      throw new Unavailable(
          upload.request().run() + " has passed to another run during the upload");
    } catch (RejectedRun e) {
      return UploadReceipt.rejected(upload.request().run(), e);
    }
  }

  /** A batch gets the digest from the job of a run that is new. It keeps that of a member. */
  static boolean needsDigest(UploadRequest request, RunRow found) {
    return request.batch() != null && found != null && !found.batches().contains(request.batch());
  }

  /** What is known of one upload so far. */
  private static final class Attempt {
    private final UploadPipeline parts;
    private final UploadRequest request;
    private final ReceivedUpload tar;
    private final HashedFile stored;
    private RunRow found;
    private String digest;
    private boolean mustBeValidated;

    Attempt(UploadPipeline parts, ArrivedUpload upload, HashedFile stored) {
      this.parts = parts;
      this.stored = stored;
      request = upload.request();
      tar = upload.tar();
      found = upload.found();
      digest = upload.digest();
    }

    /** Empty if another is needed. */
    Optional<UploadReceipt> step() throws RejectedRun, IOException, InterruptedException {
      boolean isSameTar = found != null && found.facts().tar().equals(stored.blob());
      if (found != null && found.isLost()) {
        // Lost logs can be compared only by their hash, and their verdicts must pass for no others.
        return isSameTar ? create() : Optional.of(UploadReceipt.CONFLICT);
      }
      if (found != null && !found.isValidated() && (mustBeValidated || !isSameTar)) {
        ValidationWaits.State state = parts.waits.await(found);
        found = state.run();
        return Optional.ofNullable(state.problems())
            .filter(_ -> isSameTar)
            .map(UploadReceipt::rejected);
      }
      return found == null ? create() : isSameTar ? repeat(List.of()) : repeatInAnotherTar();
    }

    private Optional<UploadReceipt> create() throws RejectedRun, IOException, InterruptedException {
      if (needsDigest(request, found)) {
        learnDigest();
      }
      Outline outline =
          tar.<Outline, RejectedRun, InterruptedException>peek(
              file -> {
                RunSource logs = RunSource.of(request.run(), file);
                return parts.inspector.inspect(request, found == null ? logs : logs.asRepeated());
              });
      if (!mustBeValidated || found != null && found.isValidated()) {
        return after(parts.recorder.create(entry(request, outline, List.of()), stored), List.of());
      }
      // It joins its batch later, as a repeat.
      UploadOutcome outcome =
          parts.recorder.create(entry(request.bare(), outline, List.of()), stored);
      found = outcome.run();
      return outcome.acknowledges() ? Optional.empty() : after(outcome, List.of());
    }

    private Optional<UploadReceipt> repeatInAnotherTar()
        throws RejectedRun, IOException, InterruptedException {

      if (!read(logs -> parts.comparer.hasLogsOf(logs, found))) {
        return Optional.of(UploadReceipt.CONFLICT);
      }
      return repeat(read(logs -> parts.comparer.validateRepeat(logs.asRepeated(), found)));
    }

    private Optional<UploadReceipt> repeat(List<String> warnings)
        throws RejectedRun, IOException, InterruptedException {
      if (needsDigest(request, found) && !learnDigest()) {
        return Optional.empty();
      }
      // An unvalidated manifest may be hostile, so it is read as a new one is.
      Outline outline =
          read(
              logs ->
                  found.isValidated()
                      ? new Outline(0, RunTags.of(logs, TraceLoader.ADMITTED))
                      : parts.inspector.inspect(request, logs));
      return after(parts.recorder.repeat(entry(request, outline, warnings), stored), warnings);
    }

    private Optional<UploadReceipt> after(UploadOutcome outcome, List<String> warnings)
        throws RejectedRun, IOException, InterruptedException {
      return switch (outcome.kind()) {
        case CREATED, SAME -> Optional.of(UploadReceipt.of(outcome, warnings));
        case NAME_TAKEN, NEEDS_LOGS -> {
          found = outcome.run();
          yield Optional.empty();
        }
        case NEEDS_DIGEST -> {
          learnDigest();
          yield Optional.empty();
        }
        case NEEDS_VALIDATION -> {
          mustBeValidated = true;
          yield Optional.empty();
        }
        case NO_SUITE ->
            throw new Unavailable(request.suite().name() + " was deleted during the upload");
        case REFUSED -> throw new Unavailable(outcome.why());
      };
    }

    /** False if the logs are faulty. Only their job tells all that is wrong with them. */
    private boolean learnDigest() throws RejectedRun, IOException, InterruptedException {
      if (digest == null) {
        RunRow known = found != null && found.isValidated() ? found : null;
        try {
          digest =
              read(
                  logs ->
                      parts.comparer.digest(request.batch(), request.call().origin(), logs, known));
        } catch (RejectedRun e) {
          if (known != null) {
            throw e;
          }
          mustBeValidated = true;
        }
      }
      return digest != null;
    }

    private Entry entry(UploadRequest asked, Outline outline, List<String> warnings) {
      return new Entry(asked, found, tar.blob().hash(), outline, warnings, digest);
    }

    private <T> T read(
        ScratchFile.PathReader<RunSource, T, RejectedRun, InterruptedException> reader)
        throws RejectedRun, IOException, InterruptedException {
      return stored.<T, RejectedRun, InterruptedException>read(
          file -> reader.read(request.reading(TraceLoader.logs(request.run(), file))));
    }
  }
}
