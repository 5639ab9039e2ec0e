package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import io.cutcheck.trace.files.TarCompression;
import java.io.IOException;

/** Compresses an upload of plain logs before it is stored, since they take six times the space. */
public record UploadCompressor(ScratchFolder scratch, Scheduler scheduler) {
  /** The file to store, which the caller closes as well as the tar. */
  HashedFile storedForm(ReceivedUpload tar) throws IOException, InterruptedException {
    HashedFile hashed = tar.hashed();
    if (!tar.peek(TarCompression::isWorthwhile)) {
      return scratch.duplicate(hashed);
    }
    try (Permit permit = scheduler.requestToAcknowledge(0, scheduler.cost(tar.bytes() / 4))) {
      return hashed.read(
          file ->
              WaitingClient.compute(
                  permit,
                  () -> scratch.write(out -> TarCompression.compress(file, out, permit::reach))));
    }
  }
}
