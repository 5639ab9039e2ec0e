package io.cutcheck.cluster.client;

import io.cutcheck.convert.Conversions;
import io.cutcheck.trace.IgnoredFiles;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.files.TarCompression;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * A run as one file, ready to send: a tar, compressed if its logs are plain. A folder's plain JSON
 * is converted to column logs, which a node reads several times as fast.
 *
 * @param checksum the CRC-32C of a temporary one, taken as it was written
 */
record PackedRun(Path file, boolean temporary, long checksum) implements Closeable {
  /** Packing takes a core, and for a moment the plain logs' size on the disk. */
  private static final Semaphore PACKING =
      new Semaphore(Runtime.getRuntime().availableProcessors());

  private interface Writer {
    void write(OutputStream out) throws IOException, RejectedRun;
  }

  static PackedRun of(Path folderOrTar, IgnoredFiles ignored)
      throws IOException, RejectedRun, InterruptedException {
    if (Files.exists(folderOrTar)
        && !Files.isDirectory(folderOrTar)
        && !Files.isRegularFile(folderOrTar)) {
      throw new IOException(folderOrTar + " is a pipe or a device; save the tar to a file first");
    }
    PACKING.acquire();
    try {
      return compressed(
          Files.isDirectory(folderOrTar) || !ignored.isEmpty()
              ? write(out -> Traces.writeTar(converted(folderOrTar, ignored), out))
              : new PackedRun(folderOrTar, false, 0));
    } finally {
      PACKING.release();
    }
  }

  /** A tar stays as it is, since a cluster gives that back byte for byte. */
  private static RunSource converted(Path folderOrTar, IgnoredFiles ignored) throws IOException {
    RunSource run = RunSource.of(folderOrTar).ignoring(ignored);
    return Files.isDirectory(folderOrTar)
        ? Conversions.forUpload(run, 1 + PACKING.availablePermits())
        : run;
  }

  private static PackedRun compressed(PackedRun tar) throws IOException, RejectedRun {
    if (!TarCompression.isWorthwhile(tar.file())) {
      tar.requireSound();
      return tar;
    }
    try (tar) {
      return write(
          out -> {
            TarCompression.compress(tar.file(), out, () -> {});
            tar.requireSound();
          });
    }
  }

  private static PackedRun write(Writer writer) throws IOException, RejectedRun {
    Path file = Files.createTempFile("cutcheck-", ".tar");
    var crc = new CRC32C();
    try (var out =
        new BufferedOutputStream(
            new CheckedOutputStream(Files.newOutputStream(file), crc), 1 << 16)) {
      writer.write(out);
    } catch (IOException | RejectedRun | RuntimeException | Error e) {
      Files.deleteIfExists(file);
      throw e;
    }
    return new PackedRun(file, true, crc.getValue());
  }

  /** It breaks off before its end if the disk has changed the tar, so that no node takes that. */
  BodyPublisher body() throws IOException {
    if (!temporary) {
      return BodyPublishers.ofFile(file);
    }
    return BodyPublishers.fromPublisher(
        BodyPublishers.ofInputStream(
            () -> {
              try {
                return open();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            }),
        Math.max(1, Files.size(file)));
  }

  private void requireSound() throws IOException {
    if (temporary) {
      try (InputStream in = open()) {
        in.transferTo(OutputStream.nullOutputStream());
      }
    }
  }

  private InputStream open() throws IOException {
    long size = Files.size(file);
    return new CheckedInputStream(Files.newInputStream(file), new CRC32C()) {
      private long left = size;

      @Override
      public int read(byte[] buffer, int from, int length) throws IOException {
        int count = super.read(buffer, from, length);
        left -= Math.max(0, count);
        if ((count < 0 || left <= 0) && getChecksum().getValue() != checksum) {
          throw new IOException("this machine's disk has damaged " + file + "; send the run again");
        }
        return count;
      }
    };
  }

  @Override
  public void close() throws IOException {
    if (temporary) {
      Files.deleteIfExists(file);
    }
  }
}
