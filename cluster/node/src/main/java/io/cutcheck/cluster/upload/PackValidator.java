package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.WorkerThread;
import io.cutcheck.cluster.store.HashedFile;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.RunTags;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads small uploads one after another, under one permit. It only ever accepts: whatever is
 * faulty, or larger than it looks, is left for the {@link UploadValidator}, and holds up no other.
 */
public record PackValidator(Scheduler scheduler, UploadValidator alone) {
  /** Usual logs take half of that, or less, for each byte of a tar. */
  private static final int MEMORY_A_BYTE = 14;

  private static final int TEXT_A_BYTE = 64;
  private static final long SPARE_BYTES = 8 << 20;

  /**
   * An upload that may be recorded.
   *
   * @param trace null if it is the very tar that is stored under its name
   * @param digest null unless it joins a batch
   */
  record Accepted(
      ArrivedUpload upload,
      byte[] tar,
      Blob blob,
      Map<String, String> manifestTags,
      Trace trace,
      String digest) {
    HashedFile file() throws IOException {
      return upload.tar().hashed();
    }
  }

  /** The memory for them all, which is needed until they are recorded. */
  Permit request(List<ArrivedUpload> uploads) {
    return scheduler.requestToAcknowledgeSmall(
        UploadValidator.SLACK_BYTES + memory(uploads), uploads.size());
  }

  List<Accepted> validate(List<ArrivedUpload> uploads, Permit permit)
      throws IOException, InterruptedException {
    return WaitingClient.compute(
        permit,
        () -> {
          var accepted = new ArrayList<Accepted>();
          long room = memory(uploads);
          for (ArrivedUpload upload : uploads) {
            if (room > 0 && read(upload).orElse(null) instanceof Accepted run) {
              accepted.add(run);
              room -= run.trace == null ? 0 : run.trace.memoryBytes();
            }
          }
          return accepted;
        });
  }

  private static long memory(List<ArrivedUpload> uploads) {
    return SPARE_BYTES + MEMORY_A_BYTE * uploads.stream().mapToLong(it -> it.tar().bytes()).sum();
  }

  private Optional<Accepted> read(ArrivedUpload upload) {
    RunRow found = upload.found();
    try {
      byte[] tar = upload.tar().content();
      RunSource logs =
          RunSource.ofTar(upload.request().run(), tar)
              .withProgressHook(WorkerThread.SAFE_POINT::reach);
      Limits limits = limits(upload.tar().bytes());
      Trace trace =
          found == null ? Traces.read(upload.request().withDigestIfNeeded(logs), limits) : null;
      Map<String, String> tags = RunTags.of(logs, limits);
      Blob blob = Sha256.of(tar);
      String digest = upload.request().batch() == null ? null : digestOf(logs, trace, limits);
      boolean takes = found == null || !found.isLost() && found.facts().tar().equals(blob);
      return takes
          ? Optional.of(new Accepted(upload, tar, blob, tags, trace, digest))
          : Optional.empty();
    } catch (RejectedRun | IOException e) {
      return Optional.empty();
    }
  }

  /**
   * @param trace null if the logs were not parsed
   */
  private static String digestOf(RunSource logs, Trace trace, Limits limits)
      throws RejectedRun, IOException {
    return trace == null ? Traces.digest(logs, limits) : trace.digest().orElseThrow();
  }

  private Limits limits(long tarBytes) {
    Limits most = alone.limits();
    return new Limits(
        most.lineBytes(),
        most.processes(),
        most.events(),
        Math.clamp(TEXT_A_BYTE * tarBytes, 1, most.logBytes()),
        Math.min(most.memoryBytes(), UploadValidator.SLACK_BYTES));
  }
}
