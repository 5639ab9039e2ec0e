package io.cutcheck.trace.files;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.compression.Compression;
import io.cutcheck.trace.compression.Gzip;
import io.cutcheck.trace.compression.ZstdDecoder;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/**
 * The bytes of one log after another, decompressed. Damage is a {@link BadLogException}. A failure
 * of the disk passes through the decompressor as an {@link UncheckedIOException}, so that it is
 * never mistaken for damage.
 */
public final class LogInput implements Closeable {
  /** A gzip member for each byte of text would take less. */
  private static final long MOST_BYTES_A_BYTE = 32;

  private final Runnable progressHook;
  private final long mostPadding;

  /** How many more stored bytes the read that is under way may take. */
  private long allowance;

  private Compression compression;
  private InputStream stored;
  private InputStream gzip;
  private ZstdDecoder zstd;

  public LogInput(Runnable progressHook, Limits limits) {
    // The gzip reader keeps a member's name and comment in memory, however long they are.
    this.mostPadding = limits.packingBytes(0) / 8;
    this.progressHook = progressHook;
  }

  public void start(RunFiles.Log log) throws IOException {
    closeLog();

    compression = log.compression();
    stored = log.entry().content().open();
    if (compression == Compression.ZSTD) {
      zstd = zstd == null ? new ZstdDecoder() : zstd;
      zstd.start(new Disk());
    }
  }

  /** Reads as many bytes as asked for, or fewer at the end of the log. */
  public int read(byte[] into, int from, int length) {

    allowance = mostPadding + MOST_BYTES_A_BYTE * length;
    try {
      return switch (compression) {
        case NONE -> new Disk().readNBytes(into, from, length);
        case ZSTD -> zstd.read(into, from, length);
        case GZIP -> gzip().readNBytes(into, from, length);
      };
    } catch (IOException e) {
      String why = e.getMessage() == null ? "it is cut off" : e.getMessage();
      throw BadLogException.malformed("the compressed data is damaged: " + why);
    }
  }

  private InputStream gzip() throws IOException {
    if (gzip == null) {
      gzip = Gzip.open(new BufferedInputStream(new Disk(), 1 << 16));
    }
    return gzip;
  }

  private void closeLog() throws IOException {
    try (var _ = stored;
        var _ = gzip) {
      stored = null;
      gzip = null;
    }
  }

  @Override
  public void close() throws IOException {
    try (var _ = zstd) {
      closeLog();
    }
  }

  private final class Disk extends InputStream {
    @Override
    public int read() {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int from, int length) {
      progressHook.run();
      try {
        int count = stored.read(into, from, length);
        allowance -= count;
        if (allowance < 0) {
          throw BadLogException.tooLarge(
              "too much compressed data has no text",
              "on that, which grows with the one on decompressed bytes,",
              mostPadding);
        }
        return count;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
