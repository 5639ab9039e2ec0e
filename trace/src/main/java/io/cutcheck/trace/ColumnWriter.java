package io.cutcheck.trace;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * Writes columns of numbers in blocks. A block is its numbers, or their differences, zigzagged and
 * split into as many planes of bytes as the largest needs, under zstd.
 */
final class ColumnWriter implements AutoCloseable {
  static final int BLOCK = 1 << 14;

  interface Source {
    void copy(int from, long[] into, int count);
  }

  private final DataOutputStream out;
  private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1);
  private final long[] numbers = new long[BLOCK];
  private final byte[] planes = new byte[8 * BLOCK];
  private final byte[] packed = new byte[9 * BLOCK];

  ColumnWriter(OutputStream out) {
    this.out = new DataOutputStream(out);
  }

  void number(int value) throws IOException {
    out.writeInt(value);
  }

  void text(String text) throws IOException {
    var bytes = ByteBuffer.allocate(2 * text.length());
    bytes.asCharBuffer().put(text);
    out.writeInt(text.length());
    out.write(bytes.array());
  }

  void ints(int[] values, boolean differences) throws IOException {
    column(
        values.length,
        differences,
        (from, into, count) -> {
          for (int i = 0; i < count; i++) {
            into[i] = values[from + i];
          }
        });
  }

  void longs(long[] values, boolean differences) throws IOException {
    column(
        values.length,
        differences,
        (from, into, count) -> System.arraycopy(values, from, into, 0, count));
  }

  private void column(int size, boolean differences, Source source) throws IOException {
    out.writeInt(size);
    out.writeBoolean(differences);
    for (int from = 0; from < size; from += BLOCK) {
      int count = Math.min(BLOCK, size - from);
      source.copy(from, numbers, count);
      int width = (71 - Long.numberOfLeadingZeros(zigzag(count, differences ? -1 : 0))) / 8;
      for (int plane = 0; plane < width; plane++) {
        split(plane, count);
      }
      int length = zstd.compressByteArray(packed, 0, packed.length, planes, 0, width * count);
      out.writeInt(length);
      out.write(packed, 0, length);
    }
  }

  private long zigzag(int count, long keep) {
    long all = 0;
    long previous = 0;
    for (int i = 0; i < count; i++) {
      long value = numbers[i] - previous;
      previous = numbers[i] & keep;
      numbers[i] = value << 1 ^ value >> 63;
      all |= numbers[i];
    }
    return all;
  }

  private void split(int plane, int count) {
    for (int i = 0; i < count; i++) {
      planes[plane * count + i] = (byte) (numbers[i] >>> 8 * plane);
    }
  }

  @Override
  public void close() {
    zstd.close();
  }
}
