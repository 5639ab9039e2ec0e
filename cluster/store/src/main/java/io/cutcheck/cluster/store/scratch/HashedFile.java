package io.cutcheck.cluster.store.scratch;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A scratch file with its SHA-256. Closing it deletes it; a copy that the store has taken stays.
 */
public final class HashedFile extends ScratchFile {
  private final Path file;
  private final Blob blob;

  /**
   * Taken from the same buffers as the hash, so that reading the file back needs no second hash.
   */
  private final long checksum;

  /** Shared by all names of one file. */
  private final AtomicBoolean syncHasFailed;

  HashedFile(Path file, Blob blob, long checksum) {
    this(file, blob, checksum, new AtomicBoolean());
  }

  HashedFile(Path file, Blob blob, long checksum, AtomicBoolean syncHasFailed) {
    this.checksum = checksum;
    this.file = file;
    this.blob = blob;
    this.syncHasFailed = syncHasFailed;
  }

  /** The file as the disk returns it now. The caller holds that against what it should be. */
  public static HashedFile of(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      var checked = new ChecksumOutputStream(OutputStream.nullOutputStream());
      return new HashedFile(file, Sha256.copy(in, checked, Long.MAX_VALUE), checked.checksum());
    }
  }

  public Blob blob() {
    return blob;
  }

  /** A small one's bytes, if they are still those that were hashed. */
  public byte[] content() throws IOException {
    byte[] content = Files.readAllBytes(file);
    if (!matches(new ByteArrayInputStream(content))) {
      throw damaged();
    }
    return content;
  }

  HashedFile linkAs(Path name) throws IOException {
    DurableFiles.link(file, name);
    return at(name);
  }

  /** Another name that it has been given. */
  public HashedFile at(Path name) {
    return new HashedFile(name, blob, checksum, syncHasFailed);
  }

  /** Returns once it may count as a copy: it is synced, and has been read back. */
  public void makeDurable() throws IOException {
    try {
      DurableFiles.sync(file);
    } catch (IOException e) {
      syncHasFailed.set(true);
      throw e;
    }
    // After a failed sync the kernel may drop the pages and report success the next time.
    if (syncHasFailed.get()) {
      throw new Unavailable("this node's disk has failed to sync a file; send the call again");
    }
    requireSound();
  }

  @Override
  public Path unchecked() {
    return file;
  }

  @Override
  public boolean isSound() throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return matches(in);
    }
  }

  private boolean matches(InputStream in) throws IOException {
    var checked = new ChecksumOutputStream(OutputStream.nullOutputStream());
    return Sha256.copyUnhashed(in, checked, Long.MAX_VALUE) == blob.bytes()
        && checked.checksum() == checksum;
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(file);
  }
}
