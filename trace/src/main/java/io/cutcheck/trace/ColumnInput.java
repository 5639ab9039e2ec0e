package io.cutcheck.trace;

import static io.cutcheck.trace.ColumnOutput.BLOCK_BYTES;
import static io.cutcheck.trace.ColumnOutput.BLOCK_VALUES;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Reads what {@link ColumnOutput} wrote, from bytes whose checksum has been verified. */
final class ColumnInput implements AutoCloseable {
  /** Takes some of an array's values from the block. */
  private interface BlockTaker<T> {
    void take(T array, int from, int count);
  }

  private final ByteBuffer in;
  private final ZstdDecompressCtx zstd = new ZstdDecompressCtx();
  private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);

  ColumnInput(ByteBuffer in) {
    this.in = in;
  }

  long number() {
    return in.getLong();
  }

  String text() {
    char[] text = new char[in.getInt()];
    for (int i = 0; i < text.length; i++) {
      text[i] = in.getChar();
    }
    return new String(text);
  }

  List<String> texts() {
    var texts = new ArrayList<String>();
    for (int left = in.getInt(); left > 0; left--) {
      texts.add(text());
    }
    return texts;
  }

  byte[] bytes() {
    return array(byte[]::new, (values, from, n) -> block.get(0, values, from, n));
  }

  char[] chars() {
    return array(char[]::new, (values, from, n) -> block.asCharBuffer().get(values, from, n));
  }

  int[] ints() {
    return array(int[]::new, this::join);
  }

  long[] longs() {
    return array(long[]::new, (values, from, n) -> block.asLongBuffer().get(values, from, n));
  }

  private void join(int[] values, int from, int count) {
    byte[] planes = block.array();
    int last = 0;
    for (int i = 0; i < count; i++) {
      int zigzag =
          planes[i] & 0xff
              | (planes[count + i] & 0xff) << 8
              | (planes[2 * count + i] & 0xff) << 16
              | planes[3 * count + i] << 24;
      last += zigzag >>> 1 ^ -(zigzag & 1);
      values[from + i] = last;
    }
  }

  private <T> T array(IntFunction<T> allocate, BlockTaker<T> taker) {
    int length = in.getInt();
    T values = length == ColumnOutput.NULL ? null : allocate.apply(length);
    for (int from = 0; from < length; from += BLOCK_VALUES) {
      int size = in.getInt();
      zstd.decompressByteArray(block.array(), 0, BLOCK_BYTES, in.array(), in.position(), size);
      in.position(in.position() + size);
      taker.take(values, from, Math.min(BLOCK_VALUES, length - from));
    }
    return values;
  }

  @Override
  public void close() {
    zstd.close();
  }
}
