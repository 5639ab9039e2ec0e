package io.cutcheck.trace.files;

import io.cutcheck.trace.compression.Compression;
import io.cutcheck.trace.primitives.ByteWords;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The SHA-256 of the JSON from which a log was converted for its upload. It stands for the log in
 * the run's digest, so that a batch knows a folder and its tar for one run, even after that has
 * expired. It lies in a first frame that zstd's decoders skip. It is only the sender's word.
 */
public final class SourceHash {
  private static final int SKIPPABLE_MAGIC = 0x184D2A5C;
  private static final int HASH_BYTES = 32;
  private static final int FRAME_BYTES = 2 * Integer.BYTES + HASH_BYTES;

  private SourceHash() {}

  public static byte[] before(byte[] compressedLog, byte[] hash) {
    return ByteBuffer.allocate(FRAME_BYTES + compressedLog.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(SKIPPABLE_MAGIC)
        .putInt(HASH_BYTES)
        .put(hash)
        .put(compressedLog)
        .array();
  }

  /** Null if the log has none. */
  public static byte[] of(RunFiles.Log log) throws IOException {
    if (!log.isColumns() || log.compression() != Compression.ZSTD) {
      return null;
    }
    try (InputStream in = log.entry().content().open()) {
      byte[] frame = in.readNBytes(FRAME_BYTES);
      boolean hasOne =
          frame.length == FRAME_BYTES
              && ByteWords.word(frame, 0) == ((long) HASH_BYTES << Integer.SIZE | SKIPPABLE_MAGIC);
      return hasOne ? Arrays.copyOfRange(frame, FRAME_BYTES - HASH_BYTES, FRAME_BYTES) : null;
    }
  }
}
