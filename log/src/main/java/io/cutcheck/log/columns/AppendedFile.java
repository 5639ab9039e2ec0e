package io.cutcheck.log.columns;

import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * A file to append to, which tells its size and takes one descriptor. Only a channel can tell the
 * size of a stream's file, and that closes it if the calling thread is interrupted. So the size is
 * asked by path, for as long as that leads to this file.
 */
public final class AppendedFile implements Closeable {
  private final Path path;
  private final FileOutputStream out;

  /** No other file can get it while this one is open. */
  private final Object identity;

  /** The file must exist. */
  public AppendedFile(Path path) throws IOException {
    this.path = path;
    identity = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    out = new FileOutputStream(path.toFile(), true);
  }

  /** With one system call. */
  public void append(byte[] bytes, int length) throws IOException {
    out.write(bytes, 0, length);
  }

  /** With what others have appended, though it may have been deleted or moved since. */
  public long size() throws IOException {
    BasicFileAttributes found;
    try {
      found = Files.readAttributes(path, BasicFileAttributes.class);
    } catch (IOException outOfReach) {
      return sizeOnAnotherThread();
    }
    return Objects.equals(identity, found.fileKey()) ? found.size() : sizeOnAnotherThread();
  }

  private long sizeOnAnotherThread() throws IOException {
    try {
      return CompletableFuture.supplyAsync(this::sizeByChannel, task -> new Thread(task).start())
          .join();
    } catch (CompletionException e) {
      throw new IOException("the size of " + path + " can't be read", e);
    }
  }

  private long sizeByChannel() {
    try {
      return out.getChannel().size();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
