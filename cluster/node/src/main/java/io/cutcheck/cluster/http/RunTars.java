package io.cutcheck.cluster.http;

import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import io.cutcheck.trace.discovery.TarOfRuns;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * The tar of each run of one call: a pack's worth in memory, and the rest in the scratch folder.
 * Closing it removes them.
 */
final class RunTars implements Closeable {
  private static final int MOST_BYTES_IN_MEMORY = Pack.ENOUGH_BYTES + Pack.MOST_BYTES_A_PART;
  private static final int END_BYTES = 1024;

  private final Map<String, ReceivedUpload> tars = new HashMap<>();

  /** Removes the body afterwards. Fails if this disk has changed that at any time. */
  void cutOut(TarOfRuns runs, ReceivedUpload body, ScratchFolder scratch, long mostBytesARun)
      throws IOException {
    // The index has the body open, so this too is a reading of it. Each tar has its own checksum.
    body.read(
        _ -> {
          cutOut(runs, scratch, mostBytesARun);
          return null;
        });
    body.close();
  }

  private void cutOut(TarOfRuns runs, ScratchFolder scratch, long mostBytesARun)
      throws IOException {
    long room = Math.min(MOST_BYTES_IN_MEMORY, mostBytesARun);
    for (String run : runs.names()) {
      if (runs.bytes(run) <= Math.min(room, Pack.MOST_BYTES_A_PART)) {
        var tar = new ByteArrayOutputStream((int) runs.bytes(run) + END_BYTES);
        runs.writeTar(run, tar);
        tars.put(run, new ReceivedUpload(tar.toByteArray(), scratch));
        room -= tar.size();
      } else if (runs.bytes(run) <= mostBytesARun) {
        tars.put(run, scratch.upload(out -> runs.writeTar(run, out)));
      }
    }
  }

  /** Null if the run is too large. */
  ReceivedUpload get(String run) {
    return tars.get(run);
  }

  @Override
  public void close() throws IOException {
    for (ReceivedUpload tar : tars.values()) {
      tar.close();
    }
  }
}
