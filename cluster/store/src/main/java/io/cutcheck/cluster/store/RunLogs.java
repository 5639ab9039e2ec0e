package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.file.FileSlice;
import java.io.IOException;

/** Where jobs get their runs' logs: from the store, or on a worker from the nodes. */
public interface RunLogs {
  /**
   * Reads a sound copy. If the copy turns out bad afterwards, the reader is called again or the
   * call fails.
   */
  <T> T read(FileSlice slice, RunStore.CopyReader<T> reader) throws IOException;

  /** The bytes of a small slice. Needs no room on the disk. */
  byte[] bytes(FileSlice slice) throws IOException;
}
