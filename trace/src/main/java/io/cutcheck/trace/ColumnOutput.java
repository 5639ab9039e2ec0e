package io.cutcheck.trace;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;

/**
 * Writes the numbers, texts and arrays of a {@link TraceFile}, for {@link ColumnInput} to read in
 * the same order. An array is its length, or -1 for null, and then blocks that are each compressed.
 */
final class ColumnOutput implements AutoCloseable {
  static final int BLOCK_VALUES = 1 << 15;
  static final int BLOCK_BYTES = Long.BYTES * BLOCK_VALUES;
  static final int PACKED_BYTES = (int) Zstd.compressBound(BLOCK_BYTES);
  static final int NULL = -1;

  /** Puts some of an array's values in the block. */
  private interface BlockFiller {
    void fill(int from, int count);
  }

  private final DataOutputStream out;
  private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1);
  private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final byte[] packed = new byte[PACKED_BYTES];

  ColumnOutput(DataOutputStream out) {
    this.out = out;
  }

  void number(long value) throws IOException {
    out.writeLong(value);
  }

  void text(String text) throws IOException {
    out.writeInt(text.length());
    out.writeChars(text);
  }

  void texts(Collection<String> texts) throws IOException {
    out.writeInt(texts.size());
    for (String text : texts) {
      text(text);
    }
  }

  void bytes(byte[] values) throws IOException {
    array(values == null ? NULL : values.length, 1, (from, n) -> block.put(0, values, from, n));
  }

  void chars(char[] values) throws IOException {
    int length = values == null ? NULL : values.length;
    array(length, Character.BYTES, (from, n) -> block.asCharBuffer().put(values, from, n));
  }

  void ints(int[] values) throws IOException {
    array(
        values == null ? NULL : values.length, Integer.BYTES, (from, n) -> split(values, from, n));
  }

  void longs(long[] values) throws IOException {
    int length = values == null ? NULL : values.length;
    array(length, Long.BYTES, (from, n) -> block.asLongBuffer().put(values, from, n));
  }

  /** Most ints nearly ascend, so they become zigzagged differences, in four planes of bytes. */
  private void split(int[] values, int from, int count) {
    byte[] planes = block.array();
    int last = 0;
    for (int i = 0; i < count; i++) {
      int difference = values[from + i] - last;
      int zigzag = difference << 1 ^ difference >> 31;
      last = values[from + i];
      planes[i] = (byte) zigzag;
      planes[count + i] = (byte) (zigzag >> 8);
      planes[2 * count + i] = (byte) (zigzag >> 16);
      planes[3 * count + i] = (byte) (zigzag >> 24);
    }
  }

  private void array(int length, int width, BlockFiller filler) throws IOException {
    out.writeInt(length);
    for (int from = 0; from < length; from += BLOCK_VALUES) {
      int count = Math.min(BLOCK_VALUES, length - from);
      filler.fill(from, count);
      int size = zstd.compressByteArray(packed, 0, packed.length, block.array(), 0, width * count);
      out.writeInt(size);
      out.write(packed, 0, size);
    }
  }

  @Override
  public void close() {
    zstd.close();
  }
}
