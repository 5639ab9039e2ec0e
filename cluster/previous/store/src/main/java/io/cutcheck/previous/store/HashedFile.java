package io.cutcheck.previous.store;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A scratch file with its SHA-256. Closing it deletes it; a copy that the store has taken stays.
 */
public record HashedFile(Path file, Blob blob) implements Closeable {
  /** Whether the file still has the bytes that were hashed. */
  public boolean isSound() throws IOException {
    return Sha256.of(file).equals(blob);
  }

  /** Call it after reading the file, before relying on what was read. */
  public void requireSound() throws IOException {
    if (!isSound()) {
      throw new Unavailable("this node's disk has damaged the upload; send it again");
    }
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(file);
  }
}
