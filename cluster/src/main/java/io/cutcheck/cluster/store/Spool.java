package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Blob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A scratch file with its hash. Closing it removes it; what the disk was told to keep stays. */
public record Spool(Path file, Blob blob) implements AutoCloseable {
  /** The stream was longer than allowed. */
  public static final class TooLarge extends IOException {
    TooLarge(long limit) {
      super("more than " + limit + " bytes");
    }
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(file);
  }
}
