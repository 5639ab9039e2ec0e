package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.Blob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A scratch file with its hash. Closing it removes it; what the disk was told to keep stays. */
public record HashedFile(Path file, Blob blob) implements AutoCloseable {
  @Override
  public void close() throws IOException {
    Files.deleteIfExists(file);
  }
}
