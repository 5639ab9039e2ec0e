package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.store.HashedFile;
import io.cutcheck.cluster.store.ScratchFolder;
import io.cutcheck.trace.TarCompression;
import java.io.IOException;
import java.nio.file.Path;

/** Compresses an upload of plain logs before it is stored, since they take six times the space. */
public record UploadCompressor(ScratchFolder scratch, Scheduler scheduler) {
  /**
   * The file to store, which the caller closes as well as the tar. Computes under this permit.
   *
   * @param file the tar's path, so the caller is within {@link HashedFile#read}
   */
  HashedFile storedForm(HashedFile tar, Path file, Permit permit)
      throws IOException, InterruptedException {
    return TarCompression.isWorthwhile(file) ? compress(file, permit) : scratch.duplicate(tar);
  }

  /** The same, for a caller that has no permit and is not reading the tar. */
  HashedFile storedForm(HashedFile tar) throws IOException, InterruptedException {
    return tar.read(
        file -> {
          if (!TarCompression.isWorthwhile(file)) {
            return scratch.duplicate(tar);
          }
          try (Permit permit =
              scheduler.requestToAcknowledge(0, scheduler.cost(tar.blob().bytes() / 4))) {
            return compress(file, permit);
          }
        });
  }

  private HashedFile compress(Path tar, Permit permit) throws IOException, InterruptedException {
    return WaitingClient.compute(
        permit, () -> scratch.write(out -> TarCompression.compress(tar, out, permit::reach)));
  }
}
