package io.cutcheck.previous.upload;

import io.cutcheck.previous.scheduling.Permit;
import io.cutcheck.previous.scheduling.Scheduler;
import io.cutcheck.previous.store.HashedFile;
import io.cutcheck.previous.store.ScratchFolder;
import io.cutcheck.trace.TarCompression;
import java.io.IOException;

/** Compresses an upload of plain logs before it is stored, since they take six times the space. */
public record UploadCompressor(ScratchFolder scratch, Scheduler scheduler) {
  /** The file to store, which the caller closes as well as the tar. Computes under this permit. */
  HashedFile storedForm(HashedFile tar, Permit permit) throws IOException, InterruptedException {
    return TarCompression.isWorthwhile(tar.file()) ? compress(tar, permit) : scratch.duplicate(tar);
  }

  /** The same, for a caller that has no permit. */
  HashedFile storedForm(HashedFile tar) throws IOException, InterruptedException {
    if (!TarCompression.isWorthwhile(tar.file())) {
      return scratch.duplicate(tar);
    }
    try (Permit permit =
        scheduler.requestToAcknowledge(0, scheduler.cost(tar.blob().bytes() / 4))) {
      return compress(tar, permit);
    }
  }

  private HashedFile compress(HashedFile tar, Permit permit)
      throws IOException, InterruptedException {
    return WaitingClient.compute(
        permit,
        () ->
            scratch.write(
                out -> {
                  TarCompression.compress(tar.file(), out, permit::reach);
                  // The result gets a hash of its own, so no replica could notice damage to its
                  // source.
                  tar.requireSound();
                }));
  }
}
