package io.cutcheck.trace;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Decompresses one zstd file after another, with one native context. The library's own stream is
 * not used: it takes a second frame that is cut off for a clean end.
 */
final class ZstdDecoder implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 17;

  private final ZstdDecompressCtx context = new ZstdDecompressCtx();
  private final byte[] staging = new byte[BUFFER_BYTES];
  private final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private InputStream source;
  private boolean betweenFrames;

  void start(InputStream compressed) {
    context.reset();
    source = compressed;
    input.limit(0);
    output.limit(0);
    betweenFrames = false;
  }

  /** Reads as many bytes as asked for, or fewer at the end. An exception means damage. */
  int read(byte[] into, int from, int length) throws IOException {
    int done = 0;
    while (done < length && (output.hasRemaining() || decode())) {
      int count = Math.min(length - done, output.remaining());
      output.get(into, from + done, count);
      done += count;
    }
    return done;
  }

  /** False at a clean end. */
  private boolean decode() throws IOException {
    if (!input.hasRemaining()) {
      input.clear().put(staging, 0, source.readNBytes(staging, 0, BUFFER_BYTES)).flip();
    }
    boolean starved = !input.hasRemaining();
    if (starved && betweenFrames) {
      return false;
    }
    try {
      betweenFrames = context.decompressDirectByteBufferStream(output.clear(), input);
    } catch (ZstdException e) {
      throw explain(Math.abs(e.getErrorCode()));
    }
    if (!output.flip().hasRemaining() && starved && !betweenFrames) {
      throw new IOException("it is cut off");
    }
    return true;
  }

  private static IOException explain(long code) {
    if (code == Zstd.errMemoryAllocation()) {
      throw new OutOfMemoryError("no native memory for zstd");
    }
    if (code == Zstd.errFrameParameterWindowTooLarge()) {
      throw new BadLogException(
          Problem.Code.TOO_LARGE, "needs a zstd window over 128 MiB; compress it without --long");
    }
    return new IOException(Zstd.getErrorName(-code));
  }

  @Override
  public void close() {
    context.close();
  }
}
