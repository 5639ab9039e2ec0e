package io.cutcheck.trace.compression;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Problem;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Decompresses one zstd file after another, with one native context. The library's own stream is
 * not used: it takes a second frame that is cut off for a clean end.
 */
public final class ZstdDecoder implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 16;

  private final ZstdDecompressCtx context = new ZstdDecompressCtx();
  private final ByteBuffer input = ByteBuffer.allocate(BUFFER_BYTES);
  private InputStream source;
  private boolean betweenFrames;

  public void start(InputStream compressed) {
    context.reset();
    source = compressed;
    input.limit(0);
    betweenFrames = false;
  }

  /** Reads as many bytes as asked for, or fewer at the end. An exception means damage. */
  public int read(byte[] into, int from, int length) throws IOException {
    ByteBuffer output = ByteBuffer.wrap(into, from, length);
    for (boolean more = true; more && output.hasRemaining(); ) {
      more = decode(output);
    }
    return output.position() - from;
  }

  /** False at a clean end. */
  private boolean decode(ByteBuffer output) throws IOException {
    if (!input.hasRemaining()) {
      input.clear().limit(source.readNBytes(input.array(), 0, BUFFER_BYTES));
    }
    boolean starved = !input.hasRemaining();
    if (starved && betweenFrames) {
      return false;
    }
    int before = output.position();
    try {
      betweenFrames = context.decompressByteBufferStream(output, input);
    } catch (ZstdException e) {
      throw explain(Math.abs(e.getErrorCode()));
    }
    if (output.position() == before && starved && !betweenFrames) {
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
