package io.cutcheck.cluster.store.scratch;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.store.Pack;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A client's tar, hashed as its bytes came in. It is in the scratch folder, or else in memory until
 * its file is first asked for. Closing it removes the file.
 */
public final class ReceivedUpload extends ScratchFile {
  private final Blob blob;
  private final byte[] held;
  private final ScratchFolder scratch;
  private HashedFile file;

  ReceivedUpload(HashedFile file) {
    this.file = file;
    blob = file.blob();
    held = null;
    scratch = null;
  }

  /** A small one, which mostly goes into a {@link Pack} and never needs a file of its own. */
  public ReceivedUpload(byte[] tar, ScratchFolder scratch) {
    this.scratch = scratch;
    held = tar;
    blob = Sha256.of(tar);
  }

  public long bytes() {
    return blob.bytes();
  }

  /** That of what the client sent. */
  public Blob blob() {
    return blob;
  }

  /**
   * For a look whose result may be wrong without harm, or counts only once the file is stored,
   * which checks it. It is checked here only if the reader fails, so that the client is not blamed
   * for the disk.
   */
  public <T, A extends Exception, B extends Exception> T peek(PathReader<Path, T, A, B> reader)
      throws IOException, A, B {
    try {
      return reader.read(unchecked());
    } catch (Exception failure) {
      requireSound();
      throw failure;
    }
  }

  /** Its file, which goes when this is closed. */
  public HashedFile hashed() throws IOException {
    if (file == null) {
      file = scratch.upload(out -> out.write(held)).file;
    }
    return file;
  }

  /** A small one's bytes, if they are still what the client sent. */
  public byte[] content() throws IOException {
    return held != null ? held : file.content();
  }

  @Override
  Path unchecked() throws IOException {
    return hashed().unchecked();
  }

  @Override
  boolean isSound() throws IOException {
    return hashed().isSound();
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
