package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.peer.PeerEndpoint;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A client's tar, not hashed yet: that is left to the node which keeps it. Until then a checksum,
 * taken as the bytes came in, guards them. It is in the scratch folder, or else in memory until its
 * file is first asked for. Closing it removes the file.
 */
public final class ReceivedUpload extends ScratchFile {
  private final long bytes;
  private final long checksum;
  private final byte[] held;
  private final ScratchFolder scratch;
  private final AtomicBoolean syncHasFailed = new AtomicBoolean();
  private Path file;

  ReceivedUpload(Path file, long bytes, long checksum) {
    this.file = file;
    this.bytes = bytes;
    this.checksum = checksum;
    held = null;
    scratch = null;
  }

  /** A small one, which mostly goes into a {@link Pack} and never needs a file of its own. */
  public ReceivedUpload(byte[] tar, ScratchFolder scratch) {
    this.scratch = scratch;
    held = tar;
    bytes = tar.length;
    checksum = ChecksumInputStream.of(tar);
  }

  @Override
  Path unchecked() throws IOException {
    if (file == null) {
      file = scratch.upload(out -> out.write(held)).file;
    }
    return file;
  }

  public long bytes() {
    return bytes;
  }

  public long checksum() {
    return checksum;
  }

  /** Fails unless it still is what the client sent. */
  public Blob blob() throws IOException {
    return held != null ? Sha256.of(held) : hashed().blob();
  }

  /**
   * A figure that may be wrong without harm, such as a guess at the memory that the run needs. The
   * file is checked only if the reader fails, so that the client is not blamed for the disk.
   */
  public <A extends Exception, B extends Exception> long guess(PathReader<Path, Long, A, B> reader)
      throws IOException, A, B {
    try {
      return reader.read(unchecked());
    } catch (Exception failure) {
      requireSound();
      throw failure;
    }
  }

  /** The same file, with its hash. */
  public HashedFile hashed() throws IOException {
    try (InputStream in = Files.newInputStream(unchecked())) {
      var checked = new ChecksumInputStream(in);
      Blob blob = Sha256.copy(checked, OutputStream.nullOutputStream(), Long.MAX_VALUE);
      checked.require(bytes, checksum);
      return new HashedFile(file, blob, checksum, syncHasFailed);
    }
  }

  /** For a peer, which holds it against the {@link #checksum} in {@link ScratchFolder#passedOn}. */
  public PeerEndpoint.Download download() throws IOException {
    return new PeerEndpoint.Download(unchecked(), in -> in);
  }

  @Override
  boolean isSound() throws IOException {
    return ChecksumInputStream.matches(unchecked(), bytes, checksum);
  }

  /** A small one's bytes, if they are still what the client sent. */
  public byte[] content() throws IOException {
    if (held != null) {
      return held;
    }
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
    if (file != null) {
      Files.deleteIfExists(file);
    }
  }
}
