package io.cutcheck.cluster.client;

import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.TarCompression;
import io.cutcheck.trace.Traces;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/** A run as one file, ready to send: a tar, compressed if its logs are plain. */
record PackedRun(Path file, boolean temporary) implements Closeable {
  /** Packing takes a core, and for a moment the plain logs' size on the disk. */
  private static final Semaphore PACKING =
      new Semaphore(Runtime.getRuntime().availableProcessors());

  private interface Writer {
    void write(OutputStream out) throws IOException, RejectedRun;
  }

  static PackedRun of(Path folderOrTar) throws IOException, RejectedRun, InterruptedException {
    if (Files.exists(folderOrTar)
        && !Files.isDirectory(folderOrTar)
        && !Files.isRegularFile(folderOrTar)) {
      throw new IOException(folderOrTar + " is a pipe or a device; save the tar to a file first");
    }
    PACKING.acquire();
    try {
      return compressed(
          Files.isDirectory(folderOrTar)
              ? write(out -> Traces.writeTar(RunSource.of(folderOrTar), out))
              : new PackedRun(folderOrTar, false));
    } finally {
      PACKING.release();
    }
  }

  private static PackedRun compressed(PackedRun tar) throws IOException, RejectedRun {
    if (!TarCompression.isWorthwhile(tar.file())) {
      return tar;
    }
    try (tar) {
      return write(out -> TarCompression.compress(tar.file(), out, () -> {}));
    }
  }

  private static PackedRun write(Writer writer) throws IOException, RejectedRun {
    var packed = new PackedRun(Files.createTempFile("cutcheck-", ".tar"), true);
    try (var out = new BufferedOutputStream(Files.newOutputStream(packed.file()), 1 << 16)) {
      writer.write(out);
    } catch (IOException | RejectedRun | RuntimeException e) {
      packed.close();
      throw e;
    }
    return packed;
  }

  @Override
  public void close() throws IOException {
    if (temporary) {
      Files.deleteIfExists(file);
    }
  }
}
