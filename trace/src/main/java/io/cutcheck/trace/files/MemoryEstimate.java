package io.cutcheck.trace.files;

import com.github.luben.zstd.Zstd;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.compression.Compression;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * Guesses a run's need of memory from the sizes of its files. The need is a little under the length
 * of the text, and about six times its compressed size. The latter is the better guide for logs
 * that repeat themselves, since what does not change is not kept. Column logs of three workloads
 * needed 8 to 9 times their length, and 18 to 22 times their compressed size.
 */
public final class MemoryEstimate {
  private static final long BUFFERS = 4 << 20;
  private static final int BYTES_PER_COMPRESSED_BYTE = 7;
  private static final int BYTES_PER_COLUMN_BYTE = 9;
  private static final int BYTES_PER_COMPRESSED_COLUMN_BYTE = 22;
  private static final int LONGEST_ZSTD_HEADER = 18;

  private MemoryEstimate() {}

  public static long of(List<RunFiles.Log> logs, Limits limits) throws IOException {
    long bytes = 0;
    for (RunFiles.Log log : logs) {
      bytes += Math.min(bytesFor(log), limits.memoryBytes());
    }
    return BUFFERS + Math.min(bytes, limits.memoryBytes());
  }

  private static long bytesFor(RunFiles.Log log) throws IOException {
    long stored = log.entry().size();
    if (log.isColumns()) {
      boolean isPlain = log.compression() == Compression.NONE;
      return stored * (isPlain ? BYTES_PER_COLUMN_BYTE : BYTES_PER_COMPRESSED_COLUMN_BYTE);
    }
    if (log.compression() == Compression.ZSTD && stored > LONGEST_ZSTD_HEADER) {
      try (InputStream in = log.entry().content().open()) {
        long firstFrame = Zstd.getFrameContentSize(in.readNBytes(LONGEST_ZSTD_HEADER));
        if (firstFrame > stored) {
          return Math.min(firstFrame, stored * BYTES_PER_COMPRESSED_BYTE);
        }
      }
    }
    return log.compression() == Compression.NONE ? stored : stored * BYTES_PER_COMPRESSED_BYTE;
  }
}
