package io.cutcheck.trace;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Guesses a run's need of memory from the length of its text, which is about the same. */
final class MemoryEstimate {
  private static final long BUFFERS = 4 << 20;
  private static final int USUAL_RATIO = 8;
  private static final int LONGEST_ZSTD_HEADER = 18;

  private MemoryEstimate() {}

  static long of(List<RunFiles.Log> logs, Limits limits) throws IOException {
    long text = 0;
    for (RunFiles.Log log : logs) {
      text += Math.min(textBytes(log), limits.memoryBytes());
    }
    return BUFFERS + Math.min(text + text / 4, limits.memoryBytes());
  }

  private static long textBytes(RunFiles.Log log) throws IOException {
    long stored = log.entry().size();
    if (log.compression() == Compression.ZSTD && stored > LONGEST_ZSTD_HEADER) {
      try (InputStream in = log.entry().content().open()) {
        long firstFrame = Zstd.getFrameContentSize(in.readNBytes(LONGEST_ZSTD_HEADER));
        if (firstFrame > stored) {
          return firstFrame;
        }
      }
    }
    return log.compression() == Compression.NONE ? stored : stored * USUAL_RATIO;
  }
}
