package io.cutcheck.cluster.http;

import io.cutcheck.cluster.store.ReceivedUpload;
import io.cutcheck.cluster.store.ScratchFolder;
import io.cutcheck.trace.TarOfRuns;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** The tar of each run of one call, in the scratch folder. Closing it removes them. */
final class RunTars implements Closeable {
  private final Map<String, ReceivedUpload> tars = new HashMap<>();

  /** Removes the body afterwards. Fails if this disk has changed that at any time. */
  void cutOut(TarOfRuns runs, ReceivedUpload body, ScratchFolder scratch, long mostBytesARun)
      throws IOException {
    for (String run : runs.names()) {
      if (runs.bytes(run) <= mostBytesARun) {
        tars.put(run, scratch.upload(out -> runs.writeTar(run, out)));
      }
    }
    // Only now, so that it vouches for all that was read of it. Each tar has its own checksum.
    body.requireSound();
    body.close();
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
