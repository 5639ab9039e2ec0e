package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A client's tar in the scratch folder, not hashed yet: that is left to the node which keeps it.
 * Until then a checksum, taken as the bytes came in, guards them. Closing it removes the file.
 */
public record ReceivedUpload(Path file, long bytes, long checksum) implements Closeable {
  /** The same file, with its hash. */
  public HashedFile hashed() throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      var checked = new ChecksumInputStream(in);
      Blob blob = Sha256.copy(checked, OutputStream.nullOutputStream(), Long.MAX_VALUE);
      checked.require(bytes, checksum);
      return new HashedFile(file, blob);
    }
  }

  /** Fails unless the file still has what the client sent. */
  public void requireSound() throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      var checked = new ChecksumInputStream(in);
      Sha256.copyUnhashed(checked, OutputStream.nullOutputStream(), Long.MAX_VALUE);
      checked.require(bytes, checksum);
    }
  }

  /** A small one's bytes, if they are still what the client sent. */
  public byte[] content() throws IOException {
    var content = new byte[Math.toIntExact(bytes)];
    try (InputStream in = Files.newInputStream(file)) {
      var checked = new ChecksumInputStream(in);
      checked.readNBytes(content, 0, content.length);
      checked.require(bytes, checksum);
      return content;
    }
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(file);
  }
}
