package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.store.RunStore;
import java.io.IOException;

/** Where jobs get their runs' logs: from the store, or on a worker from the nodes. */
public interface RunLogs {
  /** Reads a copy that has the slice's hash. */
  <T> T read(FileSlice logs, RunStore.CopyReader<T> reader) throws IOException;

  /** The same for a small one, which needs no file. */
  byte[] bytes(FileSlice logs) throws IOException;

  static RunLogs in(RunStore store) {
    return new RunLogs() {
      @Override
      public <T> T read(FileSlice logs, RunStore.CopyReader<T> reader) throws IOException {
        return store.read(logs, reader);
      }

      @Override
      public byte[] bytes(FileSlice logs) throws IOException {
        return store.bytes(logs);
      }
    };
  }
}
