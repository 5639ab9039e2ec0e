package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.Blob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A scratch file with its SHA-256. Closing it deletes it; a copy that the store has taken stays.
 */
public record HashedFile(Path file, Blob blob) implements AutoCloseable {
  @Override
  public void close() throws IOException {
    Files.deleteIfExists(file);
  }
}
