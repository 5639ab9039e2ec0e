package io.cutcheck.trace;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * A log's bytes, decompressed. Damage is a {@link Fault}. A failure of the disk passes through the
 * decompressor as an {@link UncheckedIOException}, so that it is never mistaken for damage.
 */
final class LogInput implements Closeable {
  private final RunFiles.Log log;
  private final InputStream stored;
  private InputStream decompressed;

  LogInput(RunFiles.Log log) throws IOException {
    this.log = log;
    this.stored = log.entry().content().open();
  }

  /** Reads as many bytes as asked for, or fewer at the end of the log. */
  int read(byte[] into, int from, int length) {
    try {
      if (decompressed == null) {
        decompressed = decompress();
      }
      return decompressed.readNBytes(into, from, length);
    } catch (ZstdIOException e) {
      if (e.getErrorCode() == Zstd.errMemoryAllocation()) {
        throw new OutOfMemoryError("no native memory for zstd");
      }
      if (e.getErrorCode() == Zstd.errFrameParameterWindowTooLarge()) {
        throw new Fault(
            Problem.Code.TOO_LARGE, "needs a zstd window over 128 MiB; compress it without --long");
      }
      throw damaged(e.getMessage());
    } catch (IOException e) {
      throw damaged(e.getMessage() == null ? "it is cut off" : e.getMessage());
    }
  }

  private InputStream decompress() throws IOException {
    if (log.compression() != Compression.NONE && log.entry().size() == 0) {
      throw damaged("the file is empty");
    }
    return switch (log.compression()) {
      case NONE -> new Disk();
      case ZSTD -> new ZstdInputStreamNoFinalizer(new Disk(), RecyclingBufferPool.INSTANCE);
      case GZIP -> gunzip(new Disk());
    };
  }

  /** The JDK's own reader ignores whatever follows a member, even a member that is cut off. */
  private static InputStream gunzip(InputStream in) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(new BufferedInputStream(in, 1 << 16))
        .setDecompressConcatenated(true)
        .get();
  }

  private static Fault damaged(String why) {
    return Fault.malformed("the compressed data is damaged: " + why);
  }

  @Override
  public void close() throws IOException {
    try (stored) {
      if (decompressed != null) {
        decompressed.close();
      }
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
      try {
        return stored.read(into, from, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
