package io.cutcheck.trace;

import static io.cutcheck.trace.ColumnWriter.BLOCK;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads what {@link ColumnWriter} wrote, from bytes whose checksum is known to be right. */
final class ColumnReader implements AutoCloseable {
  private final ByteBuffer in;
  private final ZstdDecompressCtx zstd = new ZstdDecompressCtx();
  private final long[] numbers = new long[BLOCK];
  private final byte[] planes = new byte[8 * BLOCK];

  ColumnReader(ByteBuffer in) {
    this.in = in;
  }

  int number() {
    return in.getInt();
  }

  String text() {
    char[] chars = new char[in.getInt()];
    in.asCharBuffer().get(chars);
    in.position(in.position() + 2 * chars.length);
    return new String(chars);
  }

  int[] ints() {
    int[] values = new int[in.getInt()];
    long keep = -in.get();
    for (int from = 0; from < values.length; from += BLOCK) {
      narrow(values, from, block(values.length - from, keep));
    }
    return values;
  }

  long[] longs() {
    long[] values = new long[in.getInt()];
    long keep = -in.get();
    for (int from = 0; from < values.length; from += BLOCK) {
      System.arraycopy(numbers, 0, values, from, block(values.length - from, keep));
    }
    return values;
  }

  private int block(int left, long keep) {
    int count = Math.min(BLOCK, left);
    int length = in.getInt();
    int width =
        zstd.decompressByteArray(planes, 0, planes.length, in.array(), in.position(), length)
            / count;
    in.position(in.position() + length);
    Arrays.fill(numbers, 0, count, 0);
    for (int plane = 0; plane < width; plane++) {
      join(plane, count);
    }
    unzigzag(count, keep);
    return count;
  }

  private void join(int plane, int count) {
    for (int i = 0; i < count; i++) {
      numbers[i] |= (planes[plane * count + i] & 0xffL) << 8 * plane;
    }
  }

  private void unzigzag(int count, long keep) {
    long previous = 0;
    for (int i = 0; i < count; i++) {
      numbers[i] = previous + (numbers[i] >>> 1 ^ -(numbers[i] & 1));
      previous = numbers[i] & keep;
    }
  }

  private void narrow(int[] values, int from, int count) {
    for (int i = 0; i < count; i++) {
      values[from + i] = (int) numbers[i];
    }
  }

  @Override
  public void close() {
    zstd.close();
  }
}
