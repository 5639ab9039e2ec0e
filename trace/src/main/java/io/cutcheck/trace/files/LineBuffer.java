package io.cutcheck.trace.files;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.primitives.ByteWords;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Cuts logs into chunks of whole lines. Every line in a chunk ends in {@code \n}, and {@link
 * ByteWords#SLACK} more bytes can be read after it, so parsers need no test for the end of their
 * input.
 */
public final class LineBuffer {
  private static final int CHUNK_BYTES = 1 << 17;

  private final Limits limits;
  private final AtomicLong totalBytes;
  private byte[] bytes = new byte[ByteWords.SLACK];
  private LogInput input;
  private boolean exhausted;
  private int end;
  private int filled;

  /** The total counts the bytes of all buffers that read one run. */
  public LineBuffer(Limits limits, AtomicLong totalBytes) {
    this.totalBytes = totalBytes;
    this.limits = limits;
  }

  public void start(LogInput log) {
    input = log;
    exhausted = false;
    end = 0;
    filled = 0;
  }

  public byte[] bytes() {
    return bytes;
  }

  /** The chunk runs from 0 to here. */
  public int end() {
    return end;
  }

  /** Moves to the next chunk; false at the end of the log. */
  public boolean next() {
    filled -= end;
    System.arraycopy(bytes, end, bytes, 0, filled);
    end = 0;
    while (end == 0 && !exhausted) {
      int searched = filled;
      fill();
      end = afterLastBreak(searched);
      checkFirstLine(searched);
    }
    return end > 0;
  }

  /** Reads the rest of the log, only to see whether it is damaged. */
  public void drain() {
    while (!exhausted) {
      filled = 0;
      fill();
    }
  }

  /** Reads no more than a line's limit, so that only a chunk's first line can exceed it. */
  private void fill() {
    int wanted = Math.min(Math.clamp(totalBytes.get(), 1 << 12, CHUNK_BYTES), limits.lineBytes());
    int needed = filled + wanted + 1 + ByteWords.SLACK;
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, needed + needed / 2);
    }
    exhausted = true; // and so it stays, should the read fail
    int count = input.read(bytes, filled, wanted);
    filled += count;
    checkTotal(totalBytes.addAndGet(count), limits);
    exhausted = count < wanted;
    if (exhausted && filled > 0 && bytes[filled - 1] != '\n') {
      bytes[filled++] = '\n';
    }
  }

  private int afterLastBreak(int searched) {
    for (int at = filled; at > searched; at--) {
      if (bytes[at - 1] == '\n') {
        return at;
      }
    }
    return 0;
  }

  private void checkFirstLine(int searched) {
    int length = end == 0 ? filled : searched;
    while (length < filled && bytes[length] != '\n') {
      length++;
    }
    if (length > limits.lineBytes()
        && length - (bytes[length - 1] == '\r' ? 1 : 0) > limits.lineBytes()) {
      exhausted = true;
      throw tooLong(limits);
    }
  }

  public static BadLogException tooLong(Limits limits) {
    return BadLogException.tooLarge(
        "the line is too long", "on a line's bytes", limits.lineBytes());
  }

  public static void checkTotal(long totalBytes, Limits limits) {
    if (totalBytes > limits.logBytes()) {
      throw BadLogException.tooLarge(
          "the logs are too long", "on decompressed bytes", limits.logBytes());
    }
  }
}
